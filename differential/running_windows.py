"""Random window calls that carry a state from the start of a partition, such as the latest value of one venue."""

from differential.expressions import ExpressionGenerator
from differential.relations import NUMBER_KINDS, Relation, Value, expand_reference_sql, mark_alternatives
from differential.tables import VENUES
from harness.reference import quote_literal


def _draw_condition(generator: ExpressionGenerator, scope: Relation) -> str:
    key = scope.find_column("venue")
    if key and generator.draw_flag(0.5):
        return f"{key.sql} = {generator.draw_literal(key.kind)}"
    return generator.draw_predicate(scope)


def draw_running_call(generator: ExpressionGenerator, scope: Relation, window: str) -> Value:
    """`window` must order the reference's rows totally."""
    random = generator.random
    value, condition = generator.draw_column(scope), _draw_condition(generator, scope)
    time = scope.find_column("ts") or generator.draw_value(scope, ("integer",))
    frames = [f"UNBOUNDED PRECEDING AND {end}" for end in ("CURRENT ROW", "CURRENT ROW", "CURRENT ROW", "1 PRECEDING")]
    frame = random.choice([*frames, "CURRENT ROW AND UNBOUNDED FOLLOWING"])
    selected_value = f"CASE WHEN {condition} THEN {value.sql} END"
    call = random.choice(
        [
            *[Value(f"last_value({selected_value} IGNORE NULLS)", value.kind)] * 3,
            Value(f"first_value({selected_value} IGNORE NULLS)", value.kind),
            Value(f"max({selected_value})", value.kind),
            Value(f"max({time.sql}) FILTER ({condition})", time.kind),
            Value(f"count({selected_value})", "integer"),
        ]
    )
    return Value(f"{call.sql} OVER ({window} ROWS BETWEEN {frame})", call.kind)


def draw_latest_call(generator: ExpressionGenerator, table: Relation, partition: str) -> Value:
    """Returns a function of each venue's latest row. The reference has one window call for each venue."""
    random, alias = generator.random, table.sql.split()[1]
    value = generator.draw_column(table, (*NUMBER_KINDS, "string", "timestamp", "wide", "boolean"))
    amount, ignores_nulls = generator.draw_column(table, NUMBER_KINDS), generator.draw_flag(0.3)
    condition = generator.draw_predicate(table, 0) if generator.draw_flag(0.3) else "true"
    name = random.choice(("{}_of_latest", "{}_of_latest", "sum_of_latest", "sum_at_{}_of_latest", "arg_{}_of_latest"))
    extreme, value = random.choice(("min", "max")), amount if name == "sum_of_latest" else value
    # The earliest of the rows with the extreme value is then the one with the least `id`.
    ordering = f"{alias}.id" if name.startswith("arg") else generator.draw_ordering([Value(f"{alias}.ts", "timestamp")])
    frame = random.choice(("ROWS", "ROWS", "RANGE")) + " UNBOUNDED PRECEDING"
    frame = random.choice((frame, frame, "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"))
    order_clause = (
        table.format_order_clause(ordering) if frame.startswith("ROWS") else f"ORDER BY {ordering}, {alias}.id"
    )
    window = f"OVER ({partition}{order_clause} {frame})"
    result = {"arg": Value(f"{alias}.id", "integer"), "sum": amount}.get(name[:3], value)
    arguments = f"{result.sql}, " * name.startswith(("arg", "sum_at")) + f"{value.sql}, {alias}.venue"
    call = f"{name.format(extreme)}({arguments}{' IGNORE NULLS' * ignores_nulls}) FILTER ({condition}) {window}"

    condition += f" AND {value.sql} IS NOT NULL" * ignores_nulls
    latest_rows = ", ".join(
        f"last_value(CASE WHEN {condition} AND {alias}.venue IS NOT DISTINCT FROM {venue} "
        f"THEN struct_pack(r := {result.sql}, v := {value.sql}) END IGNORE NULLS) {expand_reference_sql(window)}"
        for venue in ("NULL", *map(quote_literal, VENUES))
    )
    best_value = f"list_{extreme}(list_transform(latest, lambda e: e.v))"
    rows = "latest" if name == "sum_of_latest" else f"list_filter(latest, lambda e: e.v = {best_value})"
    reduction = f"list_{'sum' if name.startswith('sum') else 'min'}(list_transform({rows}, lambda e: e.r))"
    return Value(
        mark_alternatives(call, f"list_transform([[{latest_rows}]], lambda latest: {reduction})[1]"), result.kind
    )


def draw_exponential_mean_call(generator: ExpressionGenerator, table: Relation, partition: str) -> Value:
    """The times of `table` must be finite. The reference weighs a list of all earlier values."""
    random, alias = generator.random, table.sql.split()[1]
    value = f"CAST(abs({generator.draw_column(table, NUMBER_KINDS).sql}) + 1 AS DOUBLE)"
    window = f"OVER ({partition}{table.format_order_clause(f'{alias}.ts')} ROWS UNBOUNDED PRECEDING)"
    is_by_time, half_life = generator.draw_flag(0.5), str(random.choice((0.5, 3, 200)))
    distance = "e.index - weighed[-1].index"
    if is_by_time:
        half_life = generator.draw_interval()
        distance = "(e.time - weighed[-1].time) / 1e9"
    length = f"epoch({half_life})" if is_by_time else half_life
    rows = f"list(struct_pack(v := {value}, time := epoch_ns({alias}.ts))) {expand_reference_sql(window)}"
    rows = f"list_transform({rows}, lambda e, i: struct_insert(e, index := i))"
    weight = f"pow(2, ({distance}) / {length})"
    sums = (f"list_sum(list_transform(weighed, lambda e: {factor} * {weight}))" for factor in ("e.v", "1"))
    mean = f"list_transform([list_filter({rows}, lambda e: isfinite(e.v))], lambda weighed: {' / '.join(sums)})[1]"
    return Value(mark_alternatives(f"ewm_mean({value}, {half_life}) {window}", mean), "approximate")
