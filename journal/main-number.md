# The main number on 480 cores

## Question

How long do unseen queries take on five real days and 240 machines of two cores, now that tasks are divided and stages are planned from committed sizes? The targets are stated for those machines, whose network
uses their cores, and the [last run](whole-archive.md) had twice the cores, 14 queries and no earlier build beside it. One machine cannot answer this: a query has hundreds of cold workers and reads up to 130 GB.

The same cluster also answers what the round gained against its start on equal machines, what eight analysts see while machines fail, and what `aws-default` costs. A rehearsal on 12 machines first checks the commands.

The 14 queries of the last run were then used for tuning, so they became the class `analysis`. Fourteen new ones, written by a model that had not read the engine, replace them among the 40 held-out queries.
