"""Random window calls that carry a state from the start of a partition, such as the latest value of one venue."""

from differential.expressions import ExpressionGenerator
from differential.relations import Relation, Value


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
