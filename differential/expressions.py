"""Random scalar expressions and predicates. `{kind}` in a template stands for an expression of that kind."""

import re
from collections.abc import Sequence
from datetime import date, timedelta
from random import Random

import pyarrow as pa

from differential.relations import EXACT_KINDS, NUMBER_KINDS, Relation, Value
from differential.tables import NANOSECONDS_PER_DAY, NANOSECONDS_PER_UNIT, SYMBOLS, VENUES, Domain
from harness.reference import quote_literal

COMPARISONS = ("=", "<>", "<", "<=", ">", ">=")
# `{a|b}` picks one of its alternatives.
PLACEHOLDER_PATTERN = re.compile(r"\{([^{}]+)\}")

TEMPLATES_OF_EVERY_KIND = (
    "coalesce({same}, {same})",
    "nullif({same}, {same})",
    "{greatest|least}({same}, {same})",
    "CASE WHEN {predicate} THEN {same} ELSE {same} END",
    "CASE WHEN {predicate} THEN {same} WHEN {predicate} THEN {same} END",
)
TEMPLATES = {
    "integer": (
        "({integer} {+|-|*} {integer})",
        "({integer} {+|-|*} {integer})",
        "({integer} {//|%} {2|3|7|-4|100})",
        "({integer} {//|%} nullif({integer}, 0))",
        "({wide} % {2|7|1000})",
        "{abs|sign|-}({integer})",
        "xor({integer}, {integer})",
        "({integer} & {1|6|255})",
        "{length|strlen|ascii}({string})",
        "strpos({string}, {string})",
        "CAST({decimal} AS {INTEGER|BIGINT})",
        "CAST({boolean} AS INTEGER)",
        "CAST(hash({string}) % 100 AS INTEGER)",
        "TRY_CAST({float} AS {SMALLINT|BIGINT})",
        "TRY_CAST({integer} AS {TINYINT|UTINYINT})",
        "extract({hour|minute|second|day|dow|doy|millisecond|microsecond|year|week} FROM {timestamp})",
        "{year|month|day|dayofweek|isodow|quarter}({date})",
        "{day|dayofweek|hour|minute|second|microsecond|nanosecond}({timestamp})",
        "date_sub('{second|hour|day}', {timestamp}, {timestamp})",
        "TRY_CAST(right({string}, 2) AS INTEGER)",
        "({integer} >> {1|3})",
        "CASE {integer} WHEN 0 THEN {integer} WHEN 1 THEN 7 ELSE {integer} END",
        "date_diff('{second|minute|hour|day}', {timestamp}, {timestamp})",
        "({date} - {date})",
        "({array})[{1|2|-1}]",
        "len({array})",
        "list_{min|max|count}({array})",
        "list_position({array}, {integer})",
        "struct_extract({struct}, 'n')",
    ),
    "wide": (
        "{epoch_ns|epoch_ns|epoch_us|epoch_ms}({timestamp})",
        "({wide} // {2|1000|-7})",
        "CAST({integer} AS BIGINT)",
    ),
    "decimal": (
        "({decimal} {+|-} {decimal})",
        "({decimal} {+|-|*} {integer})",
        "({decimal} * {0.5|1.25|-2.0})",
        "({decimal} % {0.3|2|1.25})",
        "{abs|floor|ceil|trunc|-}({decimal})",
        "round({decimal}, {0|1|2|-1})",
        "CAST({decimal} AS DECIMAL({18, 2|14, 0|25, 8|15, 5}))",
        "CAST({integer} AS DECIMAL(18, 3))",
        "TRY_CAST({decimal} AS DECIMAL(4, 2))",
    ),
    "float": (
        "(CAST({float} AS DOUBLE) {+|-} {float})",
        "(CAST({float} AS DOUBLE) {*|/} {2|4|-2})",
        "({integer} / {2|8})",
        "{abs|floor|ceil|round|trunc|-}({float})",
        "CAST({integer} AS DOUBLE)",
        # Doubles that print as a tie, but are slightly above or below it.
        "round(round({decimal} / {2|4|1000}, {2|3|4}) * 10000)",
    ),
    "approximate": (
        "({number} / nullif({number}, 0))",
        "sqrt(abs({number}))",
        "ln(abs({number}) + 1)",
        "(CAST({float} AS DOUBLE) * {decimal})",
        "CAST({decimal} AS DOUBLE)",
        "epoch({timestamp})",
    ),
    "string": (
        "({string} || {string})",
        "concat({string}, {integer})",
        "concat_ws('-', {string}, {string})",
        "{lower|upper|trim|rtrim|reverse}({string})",
        "{left|right}({string}, {0|1|3|8|13|-2})",
        "substring({string}, {1|2|5|-3|0}, {1|4|12})",
        "replace({string}, 'A', '{xy|é}')",
        "{lpad|rpad}({string}, {3|9|14}, '*')",
        "split_part({string}, '{.|B| }', {1|2})",
        "regexp_replace({string}, '[A-C]+', 'x')",
        "CAST({integer} AS VARCHAR)",
        "CAST({decimal} AS VARCHAR)",
        "CAST({date} AS VARCHAR)",
        "CAST({timestamp} AS VARCHAR)",
        "CAST({array} AS VARCHAR)",
        "CAST({struct} AS VARCHAR)",
        "struct_extract({struct}, 's')",
        "strftime({timestamp}, '{%H:%M|%Y-%m-%d %H|%S.%f}')",
    ),
    "timestamp": (
        "({timestamp} {+|-} {interval})",
        "({timestamp} {+|-} {interval})",
        "({timestamp} {+|-} INTERVAL {1 DAY|2 DAY|1 MONTH})",
        "time_bucket({interval}, {timestamp})",
        "({timestamp} + {interval} * ({integer} % 5))",
        "CAST({timestamp} AS {TIMESTAMP|TIMESTAMPTZ|TIMESTAMP_NS|TIMESTAMPTZ_NS})",
        "CAST({date} AS {TIMESTAMP|TIMESTAMPTZ})",
        "({timestamp} AT TIME ZONE '{America/New_York|Asia/Tokyo}')",
        "date_trunc('{millisecond|second|minute|hour|day|week}', {timestamp})",
    ),
    "date": ("CAST({timestamp} AS DATE)", "({date} {+|-} {1|2|30})", "last_day({date})"),
    "boolean": ("({predicate})",),
    "array": (
        "[{integer}, {integer}]",
        "list_concat({array}, {array})",
        "{list_append|array_push_front}({array}, {integer})",
        "list_{sort|reverse}({array})",
        "list_slice({array}, {1|2|-2}, {1|2|-1})",
        "list_transform({array}, lambda e: e + {integer})",
        "list_filter({array}, lambda e: e > {integer})",
    ),
    "struct": ("struct_pack(n := {integer}, s := {string})", "struct_update({struct}, n := {integer})"),
}
PREDICATE_TEMPLATES = (
    "({predicate} {AND|OR|OR} {predicate})",
    "({predicate} {AND|OR|OR} {predicate})",
    "NOT ({predicate})",
    "({predicate}) IS {TRUE|NOT TRUE|FALSE|NULL}",
    "{string} {LIKE|LIKE|NOT LIKE|ILIKE} '{A%|ABCDEFGH%|%A|%B%|_|A_%|S0%|SPY %|é%|%}'",
    "{starts_with|contains|ends_with}({string}, {string})",
    "{number} {=|<>|<|<=|>|>=} {number}",
    "{isnan|isfinite}({float})",
    "{timestamp} {<|<=|>|>=} {date}",
    "{timestamp} - {timestamp} {<|<=|>|>=} {interval}",
    "CAST({timestamp} AS TIME) {<|>=} TIME '{00:00:01|14:30:00.5|23:59:59}'",
    "regexp_matches({string}, '{^A|^ABCDEFGH|B$|^AA$|.*|^$}')",
    "({integer}, {string}) {=|<>|<|<=|>|>=} ({integer}, {string})",
    "[{integer}, {integer}] {=|<>|<|>=} [{integer}]",
    "{integer} {IN|NOT IN} ({integer}, {integer}, 1)",
    "{integer} {+|-|*} {1|-2} {=|<|>=} {4|-6}",
    "CAST({number} AS {BIGINT|DOUBLE|DECIMAL(20, 1)}) {=|<|>=|<>} {0|1|0.5|2.25}",
    "list_contains({array}, {integer})",
    "{boolean}",
)


class ExpressionGenerator:
    def __init__(self, random: Random, domain: Domain) -> None:
        self.random = random
        self.domain = domain
        self.is_plain = self.draw_flag(0.45)
        """The specialized plans need columns as keys, and common functions. A plain query has little else."""

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_interval(self) -> str:
        """Returns a duration from one time step to a large part of a day's ticks."""
        steps = self.random.choice((1, 2, 5, self.domain.step_count // 50 + 1, self.domain.step_count // 5))
        if self.domain.step_nanoseconds * self.domain.step_count == NANOSECONDS_PER_DAY and self.draw_flag(0.3):
            return "INTERVAL '1 DAY'"
        microseconds = max(1, steps * self.domain.step_nanoseconds // 1000)
        units = (("HOUR", 3_600 * 10**6), ("SECOND", 10**6), ("MILLISECOND", 10**3), ("MICROSECOND", 1))
        unit, unit_microseconds = next(unit for unit in units if microseconds % unit[1] == 0)
        return f"INTERVAL '{microseconds // unit_microseconds} {unit}'"

    def draw_literal(self, kind: str, origin: str | None = None) -> str:
        """Returns a constant that is likely to occur in the column `origin`."""
        random, domain = self.random, self.domain
        match kind:
            case "integer":
                limit = 400 if origin == "id" else random.choice((3, 10, 100))
                return f"({random.randint(-1, limit)})"
            case "wide":
                return f"({random.choice((0, -1, 2**31, 2**53, 2**53 + 1, 2**61, 2**63 - 1))})"
            case "decimal":
                return (
                    f"({random.choice(('0.0', '0.001', '0.0005', '0.15', '0.5', '1.00005', '12.5', '-0.1', '50.0'))})"
                )
            case "float":
                return f"'{random.choice((random.randint(-8, 160) / 8,) * 12 + ('nan', 'inf'))}'::DOUBLE"
            case "string":
                choices = {"symbol": domain.symbols, "venue": VENUES}.get(origin or "", SYMBOLS)
                return quote_literal(random.choice(choices))
            case "date":
                return f"DATE '{date(1970, 1, 1) + timedelta(random.choice(domain.days))}'"
            case "timestamp":
                nanoseconds = domain.draw_time(random, random.choice(domain.days))
                text = pa.scalar(nanoseconds, pa.timestamp("ns")).cast(pa.string())
                if self.draw_flag(domain.infinite_time_share):
                    text = random.choice(("infinity", "-infinity"))
                type_name = "TIMESTAMPTZ" if domain.time_type.tz else "TIMESTAMP"
                has_nanoseconds = NANOSECONDS_PER_UNIT[domain.time_type.unit] == 1 and self.draw_flag(0.7)
                return f"'{text}'::{type_name}{'_NS' * has_nanoseconds}"
            case "array":
                return f"{random.choice(('[]', '[NULL]', '[0]', '[1]', '[1, 2]', '[2, NULL]'))}::INTEGER[]"
            case "struct":
                return f"struct_pack(n := {random.randrange(3)}, s := {quote_literal(random.choice(VENUES))})"
            case _:
                return random.choice(("true", "false"))

    def draw_column(self, scope: Relation, kinds: Sequence[str] = EXACT_KINDS) -> Value:
        """Returns a column of one of `kinds`, or a constant if `scope` has none."""
        columns = [column for column in scope.columns if column.kind in kinds]
        if columns:
            return self.random.choice(columns)
        kind = self.random.choice(kinds)
        return Value(f"coalesce({self.draw_literal(kind)})", kind)

    def draw_value(self, scope: Relation, kinds: Sequence[str] = EXACT_KINDS, depth: int = 1) -> Value:
        """Returns a column, or an expression of up to `depth` levels."""
        if depth <= 0 or self.draw_flag(0.9 if self.is_plain else 0.5):
            return self.draw_column(scope, kinds)
        return self.draw_expression(scope, self.draw_column(scope, kinds).kind, depth)

    def draw_expression(self, scope: Relation, kind: str, depth: int) -> Value:
        is_generic = kind in EXACT_KINDS and self.draw_flag(0.25)
        template = self.random.choice(TEMPLATES_OF_EVERY_KIND if is_generic else TEMPLATES[kind])
        return Value(self.expand_template(template.replace("{same}", f"{{{kind}}}"), scope, depth - 1), kind)

    def expand_template(self, template: str, scope: Relation, depth: int) -> str:
        has_operand = False

        def expand_placeholder(match: re.Match[str]) -> str:
            nonlocal has_operand
            name = match[1]
            if "|" in name:
                return self.random.choice(name.split("|"))
            if name == "interval":
                return self.draw_interval()
            if name == "predicate":
                return self.draw_predicate(scope, depth)
            kinds = {"number": NUMBER_KINDS, "any": EXACT_KINDS}.get(name, (name,))
            if has_operand and self.draw_flag(0.25):
                return self.draw_literal(self.random.choice(kinds))
            has_operand = True
            return self.draw_value(scope, kinds, depth).sql

        return PLACEHOLDER_PATTERN.sub(expand_placeholder, template)

    def draw_predicate(self, scope: Relation, depth: int = 1) -> str:
        """Most predicates compare a column with constants, which is the form that prunes files and pages."""
        random = self.random
        if depth > 0 and self.draw_flag(0.35):
            return self.expand_template(random.choice(PREDICATE_TEMPLATES), scope, depth - 1)
        value = self.draw_value(scope, depth=depth)
        if self.draw_flag(0.3):
            value = scope.find_column(random.choice(("ts", "ts", "symbol", "date"))) or value
        literals = [self.draw_literal(value.kind, value.origin) for _ in range(random.choice((2, 3, 6)))]
        other = self.draw_value(scope, (value.kind,), depth - 1).sql
        conditions = {
            f"{random.choice(COMPARISONS)} {literals[0]}": 8,
            f"{random.choice(COMPARISONS)} {other}": 2,
            f"{random.choice(('', '', 'NOT '))}BETWEEN {min(literals)} AND {max(literals)}": 2,
            f"{random.choice(('', '', 'NOT '))}IN ({', '.join(literals + ['NULL'] * self.draw_flag(0.1))})": 2,
            f"IS {random.choice(('', 'NOT ', 'NOT '))}NULL": 2,
            f"IS {random.choice(('', 'NOT '))}DISTINCT FROM {random.choice((literals[0], other))}": 1,
        }
        return f"({value.sql} {random.choices(list(conditions), list(conditions.values()))[0]})"

    def draw_ordering(self, keys: Sequence[Value]) -> str:
        suffixes = ("", "", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS FIRST")
        return ", ".join(key.sql + self.random.choice(suffixes) for key in keys)

    def draw_keys(self, scope: Relation, count: int) -> list[Value]:
        """Returns up to `count` distinct values for grouping or partitioning, mostly ones with many duplicates."""
        if count == 1 and self.is_plain and (symbol := scope.find_column("symbol")) and self.draw_flag(0.6):
            return [symbol]
        origins = self.random.choices(
            ("symbol", "symbol", "symbol", "venue", "account", "date", "note", "ratio", "", ""), k=count
        )
        return list(dict.fromkeys(scope.find_column(origin) or self.draw_value(scope) for origin in origins))
