"""Random joins of given relations: equi, band, inequality and ASOF."""

from collections.abc import Sequence
from dataclasses import replace

from differential.expressions import ExpressionGenerator
from differential.relations import NUMBER_KINDS, Relation, Value, join_sql, mark_reference_sql

MAX_JOIN_ROW_COUNT = 20_000
MAX_NESTED_LOOP_PAIR_COUNT = 200_000
KEY_ORIGINS = ("symbol",) * 6 + (
    "ts",
    "ts",
    "id",
    "venue",
    "account",
    "account",
    "date",
    "note",
    "token",
    "ratio",
    "",
    "",
)
JOIN_TYPES = ("JOIN",) * 4 + ("LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "SEMI JOIN", "ANTI JOIN")
# Functions that keep the order of a key, so that the join can still run in cells.
BUCKET_TEMPLATES = {
    "ts": ("(epoch_ns({}) // 1000)", "date_trunc('millisecond', {})", "time_bucket(INTERVAL 7 MICROSECOND, {})"),
    "id": ("({} // 2)", "CAST({} AS BIGINT)"),
}
FLIPPED_COMPARISONS = {">=": "<=", ">": "<", "<=": ">=", "<": ">"}


def combine_scopes(left: Relation, right: Relation) -> Relation:
    unique_key = None if left.unique_key is None or right.unique_key is None else [*left.unique_key, *right.unique_key]
    row_order = None if left.row_order is None or right.row_order is None else [*left.row_order, *right.row_order]
    columns = [*left.columns, *right.columns]
    return Relation("", columns, left.row_count * right.row_count, unique_key, row_order=row_order)


def draw_pair(generator: ExpressionGenerator, left: Relation, right: Relation, origin: str) -> tuple[Value, Value]:
    """Returns the column `origin` of both sides, or else two comparable values."""
    left_key, right_key = left.find_column(origin), right.find_column(origin)
    if left_key and right_key:
        return left_key, right_key
    right_kinds = {column.kind for column in right.list_exact_columns()}
    kinds = [column.kind for column in left.columns if column.kind in right_kinds]
    left_key = generator.draw_value(left, kinds or ("integer",))
    mixes_types = left_key.kind in NUMBER_KINDS and generator.draw_flag(0.2)
    return left_key, generator.draw_value(right, NUMBER_KINDS if mixes_types else (left_key.kind,))


def _draw_equality(generator: ExpressionGenerator, pair: tuple[Value, Value]) -> str:
    first, second = generator.random.sample(pair, 2)
    return f"({first.sql} {'IS NOT DISTINCT FROM' if generator.draw_flag(0.08) else '='} {second.sql})"


def _draw_variable_bound(generator: ExpressionGenerator, base: Value, left: Relation, right: Relation) -> str:
    """Returns `base` plus an offset that differs from row to row."""
    offset = generator.draw_column(left if base in left.columns else right, ("integer",)).sql
    if base.kind == "timestamp":
        return f"{base.sql} + {generator.draw_interval()} * ({offset} % 3)"
    return f"{base.sql} + {offset} % 3" if base.kind in NUMBER_KINDS else base.sql


def draw_band(generator: ExpressionGenerator, left: Relation, right: Relation) -> str:
    random = generator.random
    point, base = random.sample(draw_pair(generator, left, right, random.choice(("ts",) * 5 + ("id", "price"))), 2)

    def draw_bound(signs: str) -> str:
        if generator.draw_flag(0.25) or base.kind not in ("timestamp", "date", *NUMBER_KINDS):
            return base.sql
        offset = generator.draw_interval() if base.kind == "timestamp" else random.choice((1, 3))
        return f"{base.sql} {random.choice(signs)} {offset}"

    lower, upper = draw_bound("----+"), draw_bound("++++-")
    if generator.draw_flag(0.1):
        return f"{lower} <= {point.sql} AND {point.sql} < {_draw_variable_bound(generator, base, left, right)}"
    if generator.draw_flag(0.06):
        end = f"CASE WHEN {generator.draw_predicate(left if base in left.columns else right, 0)} THEN {upper} END"
        return f"{point.sql} >= {lower} AND ({point.sql} < {end} OR {end} IS NULL)"
    if generator.draw_flag(0.5):
        return f"{point.sql} BETWEEN {lower} AND {upper}"
    return f"{point.sql} {random.choice(('>', '>='))} {lower} AND {upper} {random.choice(('>', '>='))} {point.sql}"


def draw_join_condition(generator: ExpressionGenerator, left: Relation, right: Relation) -> tuple[str, float]:
    """Returns a condition and its estimated number of matches, which is about `MAX_JOIN_ROW_COUNT` at most."""
    random, domain = generator.random, generator.domain
    pair_count = match_count = left.row_count * right.row_count
    weights = domain.symbol_weights
    selectivities = {
        "symbol": sum(weight**2 for weight in weights) / sum(weights) ** 2,
        "ts": 1 / (domain.step_count * len(domain.days)),
        "id": 1 / max(left.row_count, right.row_count, 1),
        "date": 1 / len(domain.days),
        "account": 0.15,
        "note": 0.03,
        "token": 0.03,
    }
    conditions = []
    if generator.draw_flag(0.3):
        conditions.append(draw_band(generator, left, right))
        match_count *= 0.15
    key_count = random.choice(
        (0, 1, 1, 1, 2, 3) if conditions or pair_count < MAX_NESTED_LOOP_PAIR_COUNT else (1, 1, 2)
    )
    origins = random.choices(KEY_ORIGINS, k=key_count)
    if generator.is_plain and generator.draw_flag(0.5):
        origins = ["symbol"] if conditions else ["symbol", random.choice(("ts", "ts", "id"))]
    for origin in dict.fromkeys([*origins, "symbol", "ts", "id", "account", "note", "size"]):
        if origin in origins or match_count > MAX_JOIN_ROW_COUNT:
            pair = draw_pair(generator, left, right, origin)
            is_bucketed = pair[0].origin == pair[1].origin == origin and generator.draw_flag(0.25)
            template = random.choice(BUCKET_TEMPLATES.get(origin, ("{}",))) if is_bucketed else "{}"
            first, second = (replace(key, sql=template.format(key.sql)) for key in pair)
            conditions.append(_draw_equality(generator, (first, second)))
            is_same_column = pair[0].origin == pair[1].origin == origin
            match_count *= selectivities.get(origin, 0.5) if is_same_column else 0.5
    if not conditions or generator.draw_flag(0.15):
        first, second = draw_pair(generator, left, right, random.choice(("ts", "price", "size", "")))
        inequality = f"{first.sql} {random.choice(('<', '<=', '>', '<>'))} {second.sql}"
        alternative = f" OR {generator.draw_predicate(combine_scopes(left, right))}" * generator.draw_flag(0.3)
        conditions.append(f"({inequality}{alternative})")
    conditions += [generator.draw_predicate(side) for side in (left, right) if generator.draw_flag(0.12)]
    random.shuffle(conditions)
    return " AND ".join(conditions), match_count


def draw_join(generator: ExpressionGenerator, left: Relation, right: Relation) -> Relation:
    scope = combine_scopes(left, right)
    if scope.row_count < MAX_JOIN_ROW_COUNT and generator.draw_flag(0.04):
        return replace(scope, sql=f"{left.sql} CROSS JOIN {right.sql}")
    join_type = generator.random.choice(JOIN_TYPES)
    condition, match_count = draw_join_condition(generator, left, right)
    sql = f"{left.sql} {join_type} {right.sql} ON {condition}"
    if left.table_name and right.table_name and generator.draw_flag(0.08):
        names = dict.fromkeys((generator.random.choice(("id", "ts")), generator.random.choice(("symbol", "id"))))
        sql = f"{left.sql} {join_type} {right.sql} USING ({', '.join(names)})"
    if join_type in ("SEMI JOIN", "ANTI JOIN"):
        return replace(left, sql=sql, table_name=None)
    row_count = max(match_count, left.row_count, right.row_count)
    # An unmatched row's NULLs may equal the NULLs in a key.
    is_key_valid = join_type != "FULL JOIN" or all(column.origin == "id" for column in scope.unique_key or ())
    # Unmatched right rows follow a table's rows. Their position among the rows of an ORDER BY is unspecified.
    row_order = scope.row_order if left.table_name or join_type in ("JOIN", "LEFT JOIN") else None
    return Relation(sql, scope.columns, row_count, scope.unique_key if is_key_valid else None, row_order=row_order)


def draw_asof_join(
    generator: ExpressionGenerator, left: Relation, rights: Sequence[Relation], is_chained: bool = False
) -> Relation:
    """Joins each of `rights` on the same keys. Several aliases of one table with shifted times are markouts.

    With `is_chained`, the join is on the symbol and the time."""
    random = generator.random
    key_origins = random.choice(
        ((), *(("symbol",),) * 6, ("symbol", "date"), ("symbol", "venue"), ("account",), ("note", "account"), ("",))
    )
    time_origin = random.choice(("ts",) * 12 + ("id", "size", "price", "ratio", "date"))
    comparison = random.choice((">=", ">=", ">=", ">", "<=", "<"))
    # Cells come from a sample if statistics say nothing about the time, and keys are too few to divide the rows.
    is_sampled = generator.draw_flag(0.12)
    if is_sampled:
        key_origins = random.choice(((), (), ("is_buy",), key_origins))
    if is_chained:
        key_origins = random.choice((("symbol",), ("symbol",), ("symbol", "venue")))
        time_origin, is_sampled = "ts", False
    joined = left
    for right in rights:
        keys = [draw_pair(generator, left, right, origin) for origin in key_origins]
        left_time, right_time = draw_pair(generator, left, right, time_origin)
        if left_time.kind == "timestamp" and generator.draw_flag(0.7 if len(rights) > 1 else 0.2):
            left_time = Value(f"{left_time.sql} {random.choice('+-')} {generator.draw_interval()}", "timestamp")
        if right_time.kind == "timestamp" and generator.draw_flag(0.08):
            right_time = Value(f"{right_time.sql} {random.choice('+-')} {generator.draw_interval()}", "timestamp")
        if left_time.kind == "timestamp" and is_sampled:
            left_time, right_time = (Value(f"epoch_ns({time.sql}) // 3", "wide") for time in (left_time, right_time))
        inequality = f"{left_time.sql} {comparison} {right_time.sql}"
        if generator.draw_flag(0.2):
            inequality = f"{right_time.sql} {FLIPPED_COMPARISONS[comparison]} {left_time.sql}"
        conditions = [*(_draw_equality(generator, pair) for pair in keys), inequality]
        # The nearest row is within a tolerance if any is, and a condition on the left row holds for all or none.
        if left_time.kind == "timestamp" and generator.draw_flag(0.08):
            later, earlier = (left_time, right_time) if ">" in comparison else (right_time, left_time)
            conditions.append(f"({later.sql}) - ({earlier.sql}) <= {generator.draw_interval()}")
        conditions += [generator.draw_predicate(left, 0)] * generator.draw_flag(0.05)
        clause = f"ON {' AND '.join(random.sample(conditions, len(conditions)))}"
        pairs = [*keys, (left_time, right_time)]
        has_equal_names = all(first.sql.endswith(f".{second.origin}") and right.table_name for first, second in pairs)
        has_equal_names &= time_origin not in key_origins and len(set(pairs)) == len(pairs)
        if joined.table_name and has_equal_names and comparison == ">=" and generator.draw_flag(0.3):
            clause = f"USING ({', '.join(str(second.origin) for _, second in pairs)})"
        right_filter = generator.draw_predicate(right) if generator.draw_flag(0.2) else None
        tie_columns = join_sql([second for _, second in pairs])
        right_sql = _mark_right_input(right, tie_columns, right_filter, is_backward=">" in comparison)
        sql = f"{joined.sql} ASOF {random.choice(('', 'LEFT '))}JOIN {right_sql} {clause}"
        # Where the right input has no row order, any tied row is valid, so only what ties agree on is read.
        matched_columns = [second for _, second in pairs if second in right.columns]
        has_no_ties = right.unique_key is not None and set(right.unique_key) <= set(matched_columns)
        right_columns = right.columns if right.row_order or has_no_ties else matched_columns
        joined = Relation(
            sql, [*joined.columns, *right_columns], left.row_count, left.unique_key, row_order=left.row_order
        )
    return joined


def _mark_right_input(right: Relation, tie_columns: str, condition: str | None, is_backward: bool) -> str:
    """Returns the right input, filtered by `condition`. The reference keeps one of the rows that tie."""
    alias = right.sql.rpartition(" ")[2]
    select = f"SELECT *{', rowid' * bool(right.table_name)} FROM"
    source = right.sql if condition is None else f"({select} {right.sql} WHERE {condition}) {alias}"
    if right.row_order is None:
        return source
    kept_number = f"count(*) OVER (PARTITION BY {tie_columns})" if is_backward else "1"
    number = f"row_number() OVER (PARTITION BY {tie_columns} ORDER BY {', '.join(right.row_order)})"
    return mark_reference_sql(f"({select}") + source + mark_reference_sql(f"QUALIFY {number} = {kept_number}) {alias}")
