"""The phases that compute DuckDB's answers to the tick queries, in shards of the symbols.

Shard `i` holds the symbol of rank `i`, so the first shards are many times the mean size. Each worker machine takes one
of the others. The hot shards need a large machine, which can compute them before the cluster exists.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from functools import cache

import pyarrow as pa

from benchmarks import suite
from benchmarks.answers import CachedAnswers, ShardedAnswers
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import list_analyst_queries
from benchmarks.queries import Query
from harness.reference import Reference

MAX_HOT_SHARD_COUNT = 64


def count_hot_shards(machine: ClusterMachine) -> int:
    return min(MAX_HOT_SHARD_COUNT, machine.worker_machine_count // 10 + 1)


def count_shards(machine: ClusterMachine) -> int:
    return count_hot_shards(machine) + machine.worker_machine_count


def open_answers(machine: ClusterMachine) -> ShardedAnswers:
    return ShardedAnswers(machine.cloud, machine.workload.name, count_shards(machine))


def list_queries(machine: ClusterMachine) -> list[Query]:
    draws = [*suite.draw_queries(machine.options, machine.workload), list_analyst_queries(machine)]
    return list(dict.fromkeys(query for draw in draws for query in draw))


def compute_partials(machine: ClusterMachine, shard_index: int, queries: Sequence[Query]) -> Iterator[pa.Table]:
    """Yields each query's partial answer. The shard is generated only if `--answers-directory` lacks one."""
    options, workload, shard_count = machine.options, machine.workload, count_shards(machine)
    with ExitStack() as stack:

        @cache
        def open_reference() -> Reference:
            return stack.enter_context(workload.open_shard(options.directory, shard_index, shard_count))

        directory = options.answers_directory or options.directory / "answers"
        answers = CachedAnswers(
            directory / workload.name / f"shard-{shard_index}-of-{shard_count}",
            lambda query: open_reference().run_query(query.partial_sql),
        )
        yield from map(answers.get_answer, queries)


def prepare_hot_shards(machine: ClusterMachine) -> None:
    """Needs no cluster."""
    if machine.is_client:
        for shard_index in range(count_hot_shards(machine)):
            list(compute_partials(machine, shard_index, list_queries(machine)))


def store_partials(machine: ClusterMachine) -> None:
    """The machines without workers, the client first, share the hot shards."""
    hot_shard_count = count_hot_shards(machine)
    if machine.worker_index is None:
        position = machine.other_hosts.index(machine.options.host)
        shard_indexes = list(range(position, hot_shard_count, len(machine.other_hosts)))
    else:
        shard_indexes = [hot_shard_count + machine.worker_index]
    answers, queries = open_answers(machine), list_queries(machine)
    for shard_index in shard_indexes:
        missing_queries = [query for query in queries if not answers.has_partial(query, shard_index)]
        partials = compute_partials(machine, shard_index, missing_queries)
        for query, partial in zip(missing_queries, partials, strict=True):
            answers.write_partial(query, shard_index, partial)
