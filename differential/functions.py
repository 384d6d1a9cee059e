"""Random aggregate and window function calls. Each has one right answer: a key or the row order breaks ties."""

from collections.abc import Sequence
from dataclasses import replace

from differential.expressions import ExpressionGenerator
from differential.relations import NUMBER_KINDS, Relation, Value, join_sql
from differential.running_windows import draw_running_call

FINITE_KINDS = ("integer", "decimal")
FRACTIONS = (0, 0.001, 0.1, 0.25, 0.5, 0.9, 0.99, 1)


def draw_aggregate(generator: ExpressionGenerator, scope: Relation, is_window: bool = False) -> Value:
    """With `is_window`, it avoids calls whose result is as large as their frame."""
    random = generator.random
    value, number = generator.draw_value(scope), generator.draw_value(scope, NUMBER_KINDS)
    first, second = (generator.draw_value(scope, FINITE_KINDS).sql for _ in range(2))
    distinct = "DISTINCT " * generator.draw_flag(0.02 if generator.is_plain and is_window else 0.15)
    fraction = random.choice(FRACTIONS)
    ordering = generator.draw_ordering([generator.draw_value(scope), value])

    def create_call(template: str, kind: str) -> Value:
        return Value(generator.expand_template(template, scope, 0), kind)

    calls = {
        Value("count(*)", "integer"): 4,
        Value(f"count({value.sql})", "integer"): 2,
        Value(f"count(DISTINCT {value.sql})", "integer"): 1 if is_window else 3,
        Value(f"sum({distinct}{number.sql})", number.kind): 7,
        Value(f"{random.choice(('min', 'max'))}({value.sql})", value.kind, value.origin): 6,
        Value(f"avg({distinct}{number.sql})", "approximate"): 3,
        Value(f"avg(sqrt(abs({first})))", "approximate"): 0.5,
        create_call("sum({wide})", "wide"): 0.5,
        create_call("{bool_and|bool_or}({boolean})", "boolean"): 0.5,
        create_call("count_if({predicate})", "integer"): 0.5,
        create_call("{bit_and|bit_or|bit_xor}({integer})", "integer"): 0.5,
        create_call(f"{{stddev|stddev_pop|var_samp|var_pop}}({first})", "approximate"): 1,
        create_call(f"{{covar_pop|covar_samp|regr_avgx|regr_sxx}}({first}, {second})", "approximate"): 0.5,
        Value(f"quantile_disc({number.sql}, {fraction})", number.kind): 1,
        Value(f"quantile_cont({first}, {fraction})", "approximate"): 1,
        Value(f"median({first})", "approximate"): 0.5,
        Value(f"quantile_disc({value.sql}, {fraction})", value.kind): 0.5,
    }
    if scope.unique_key is not None and len(scope.unique_key) == 1:
        name = random.choice(("arg_min", "arg_max", "arg_min_null", "arg_max_null"))
        calls[Value(f"{name}({value.sql}, {scope.unique_key[0].sql})", value.kind, value.origin)] = 2
    if not is_window:
        name = random.choice(("first", "last", "any_value"))
        calls[Value(f"{name}({value.sql} ORDER BY {ordering})", value.kind, value.origin)] = 3
        text = generator.draw_value(scope, ("string",))
        text_ordering = generator.draw_ordering([text] if distinct else [value, text])
        calls[Value(f"string_agg({distinct}{text.sql}, ',' ORDER BY {text_ordering})", "list")] = 1
        calls[Value(f"{random.choice(('min', 'max'))}({first}, {random.choice((1, 3))})", "list")] = 0.5
        calls[Value(f"list({first} ORDER BY {ordering}, {first})", "list")] = 0.5
        if scope.row_order is not None:
            calls[draw_order_dependent_aggregate(generator, scope)] = 9
    if generator.is_plain and is_window:
        calls = {call: weight for call, weight in calls.items() if weight >= 2 and "arg_" not in call.sql}
    call = random.choices(list(calls), list(calls.values()))[0]
    condition = f" FILTER ({generator.draw_predicate(scope, 0)})" * generator.draw_flag(0.15)
    return Value(call.sql + condition, call.kind, call.origin)


def draw_order_dependent_aggregate(generator: ExpressionGenerator, scope: Relation) -> Value:
    """Returns a call whose result depends on the row order of `scope`."""
    random = generator.random
    value, [key] = generator.draw_value(scope), generator.draw_keys(scope, 1)
    row_order = scope.format_order_clause()
    order = scope.format_order_clause(generator.draw_ordering([key])) if generator.draw_flag(0.4) else row_order
    extreme_name = random.choice(("arg_min", "arg_max", "arg_min_null", "arg_max_null"))
    calls = {
        replace(value, sql=f"{random.choice(('first', 'last', 'any_value'))}({value.sql} {order})"): 5,
        replace(value, sql=f"{extreme_name}({value.sql}, {key.sql} {row_order})"): 3,
        replace(value, sql=f"mode({value.sql} {row_order})"): value.kind != "float",
        Value(f"list({generator.draw_value(scope, FINITE_KINDS).sql} {order})", "list"): 1,
        Value(f"string_agg({generator.draw_value(scope, ('string',)).sql}, ',' {order})", "list"): 1,
    }
    return random.choices(list(calls), list(calls.values()))[0]


def draw_holistic_aggregate(generator: ExpressionGenerator, scope: Relation) -> Value:
    """Returns a quantile or a distinct count."""
    value = generator.draw_value(scope)
    fractions = ", ".join(map(str, generator.random.sample(FRACTIONS, 3)))
    fraction = generator.random.choice(FRACTIONS)
    condition = f" FILTER ({generator.draw_predicate(scope, 0)})" * generator.draw_flag(0.15)
    calls = [Value(f"quantile_disc({value.sql}, {fraction}){condition}", value.kind)]
    calls.append(Value(f"count(DISTINCT {value.sql}){condition}", "integer"))
    if generator.draw_flag(0.2):
        calls.append(Value(f"count(DISTINCT ({value.sql}, {generator.draw_value(scope).sql})){condition}", "integer"))
    if value.kind in FINITE_KINDS:
        calls.append(Value(f"quantile_cont({value.sql}, {fraction}){condition}", "approximate"))
        calls.append(Value(f"median({value.sql}){condition}", "approximate"))
        calls.append(Value(f"quantile_disc({value.sql}, [{fractions}]){condition}", "list"))
    return generator.random.choice(calls)


def _draw_frame(generator: ExpressionGenerator, unit: str, offsets: Sequence[str]) -> str:
    """`offsets` are in ascending order."""
    bounds = [f"{offset} PRECEDING" for offset in reversed(offsets)]
    bounds += ["CURRENT ROW", *(f"{offset} FOLLOWING" for offset in offsets)]
    start, end = sorted(generator.random.choices(range(len(bounds)), k=2))
    first = "UNBOUNDED PRECEDING" if generator.draw_flag(0.2) else bounds[start]
    last = "UNBOUNDED FOLLOWING" if generator.draw_flag(0.08) else bounds[end]
    if generator.draw_flag(0.4) and start <= len(offsets):
        last = "CURRENT ROW"
    return f" {unit} BETWEEN {first} AND {last}"


def _draw_positional_call(generator: ExpressionGenerator, scope: Relation, window: str, has_peers: bool) -> Value:
    """Returns a call that tells peers apart, so `window` must order the reference's rows totally."""
    random = generator.random
    value = generator.draw_value(scope)
    nulls = " IGNORE NULLS" * generator.draw_flag(0.2)
    offset = random.choice(("", "", ", 2", ", 0", ", 40", f", 3, {generator.draw_literal(value.kind)}"))
    if not nulls and generator.draw_flag(0.08):
        offset = f", {generator.draw_column(scope, ('integer',)).sql} % 4"
    frame = _draw_frame(generator, "ROWS", random.choice((("1", "2"), ("0", "5"), ("3", "60"))))
    exclusion = " EXCLUDE CURRENT ROW" * generator.draw_flag(0.06)
    aggregate = draw_aggregate(generator, scope, is_window=True)
    edge_call = random.choice((f"first_value({value.sql}", f"last_value({value.sql}", f"nth_value({value.sql}, 3"))
    edge_frame = frame * (has_peers or generator.draw_flag(0.5))
    calls = {
        Value(f"row_number() OVER ({window})", "integer"): 3,
        Value(f"ntile({random.choice((1, 3, 100))}) OVER ({window})", "integer"): 0.5,
        Value(f"{random.choice(('lag', 'lead'))}({value.sql}{offset}{nulls}) OVER ({window})", value.kind): 5,
        Value(f"{edge_call}{nulls}) OVER ({window}{edge_frame})", value.kind): 2,
        Value(f"{aggregate.sql} OVER ({window}{frame}{exclusion})", aggregate.kind): 5,
        Value(f"{aggregate.sql} OVER ({window} ROWS UNBOUNDED PRECEDING)", aggregate.kind): 2,
        draw_running_call(generator, scope, window): 4,
    }
    return random.choices(list(calls), list(calls.values()))[0]


def _draw_peer_call(generator: ExpressionGenerator, scope: Relation, window: str, keys: Sequence[Value]) -> Value:
    """Returns a call that gives the same value to all rows with equal order `keys`."""
    random = generator.random
    if generator.draw_flag(0.25):
        name = random.choice(("rank", "rank", "dense_rank", "dense_rank", "percent_rank", "cume_dist"))
        return Value(f"{name}() OVER ({window})", "integer" if name in ("rank", "dense_rank") else "approximate")
    range_offsets = {
        "timestamp": (generator.draw_interval(),),
        "date": ("INTERVAL 1 DAY", "INTERVAL 3 DAY"),
        "integer": ("1", "20"),
        "decimal": ("0.1", "2"),
        "float": ("0.5", "3"),
    }
    frame = ""
    if generator.draw_flag(0.1):
        frame = _draw_frame(generator, "GROUPS", ("1", "3"))
    elif generator.draw_flag(0.65):
        frame = _draw_frame(generator, "RANGE", range_offsets.get(keys[0].kind, ()) if len(keys) == 1 else ())
    if frame and generator.draw_flag(0.06):
        frame += f" EXCLUDE {random.choice(('CURRENT ROW', 'GROUP', 'TIES'))}"
    aggregate = draw_aggregate(generator, scope, is_window=True)
    return Value(f"{aggregate.sql} OVER ({window}{frame})", aggregate.kind)


def draw_window_calls(
    generator: ExpressionGenerator, scope: Relation, partition_keys: Sequence[Value] = ()
) -> list[Value]:
    """Returns calls with the same PARTITION BY and ORDER BY, which one operator computes."""
    random = generator.random
    partition_keys = partition_keys or generator.draw_keys(scope, random.choice((0, 1, 1, 1, 2)))
    partition = f"PARTITION BY {join_sql(partition_keys)} " * bool(partition_keys)
    call_indexes = range(random.choice((1, 1, 2, 3)))
    if generator.draw_flag(0.15):
        aggregates = [draw_aggregate(generator, scope, is_window=True) for _ in call_indexes]
        return [Value(f"{call.sql} OVER ({partition.strip()})", call.kind) for call in aggregates]
    keys = [
        (generator.draw_flag(0.9 if generator.is_plain else 0.6) and scope.find_column("ts"))
        or generator.draw_value(scope)
    ]
    if scope.row_order is not None and generator.draw_flag(0.35):
        ordering = generator.draw_ordering(keys) * generator.draw_flag(0.75)
        return [
            _draw_peer_call(generator, scope, f"{partition}ORDER BY {ordering}", keys)
            if ordering and generator.draw_flag(0.2)
            else _draw_positional_call(
                generator, scope, partition + scope.format_order_clause(ordering), has_peers=True
            )
            for _ in call_indexes
        ]
    if scope.unique_key is None or generator.draw_flag(0.4):
        window = f"{partition}ORDER BY {generator.draw_ordering(keys)}"
        return [_draw_peer_call(generator, scope, window, keys) for _ in call_indexes]
    keys = [*keys, *scope.unique_key]
    window = f"{partition}ORDER BY {generator.draw_ordering(keys)}"
    return [
        _draw_peer_call(generator, scope, window, keys)
        if generator.draw_flag(0.15)
        else _draw_positional_call(generator, scope, window, has_peers=False)
        for _ in call_indexes
    ]
