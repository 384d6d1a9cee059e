# Small statements abort the client

**Found by** the model that tested limits, LIM7 and LIM8.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| LIM7 | 999 `EXCEPT` operands overflow the stack | The encoder of a stage's program recursed through DataFusion's large frames | It grows its stack, as the planner's rules do |
| LIM8 | A struct that doubles at 40 levels exhausts the memory | Only a type's depth was limited. Arrow shares the fields, so the type is small until something walks it | A type has at most 10,000 fields. Each level is checked, so the walk ends early |

**Tests.** `tests/resources/test_statement_limits.py`.
