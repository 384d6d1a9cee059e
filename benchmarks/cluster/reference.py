"""The phases that compute DuckDB's answers to the tick queries, in shards of the symbols.

Shard `i` holds the symbol of rank `i`, so the first shards are many times the mean size. A symbol cannot be divided,
so several machines each take a part of such a shard's queries.
"""

from itertools import accumulate, groupby, product
from operator import itemgetter

import pyarrow as pa

from benchmarks import suite
from benchmarks.answers import CachedAnswers, ShardedAnswers, compute_partials, compute_query_digest
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.queries import Query
from benchmarks.workload import Workload

SHARDS_PER_MACHINE = 2
# The symbol of rank r has about 0.5 / (r + 10)^1.25 of the rows.
ACTIVITY_SCALE, ACTIVITY_RANK_OFFSET, ACTIVITY_EXPONENT = 0.5, 10, 1.25


def open_partials(machine: ClusterMachine) -> ShardedAnswers:
    return machine.open_partials(machine.workload.name, SHARDS_PER_MACHINE * len(machine.options.hosts))


def open_cache(machine: ClusterMachine) -> CachedAnswers:
    options = machine.options
    return CachedAnswers((options.answers_directory or options.directory / "answers") / machine.workload.name)


def list_queries(machine: ClusterMachine) -> list[Query]:
    options = machine.options
    rounds = product((suite.draw_queries, suite.draw_analyst_queries), range(options.draws), options.layouts)
    draws = (draw(options, machine.workload, round_index, layout) for draw, round_index, layout in rounds)
    return list(dict.fromkeys(query for queries in draws for query in queries))


def estimate_shard_share(workload: Workload, shard_index: int, shard_count: int) -> float:
    if workload.top_symbol_percent is None:
        return 1 / shard_count
    return float(
        sum(
            ACTIVITY_SCALE / (rank + ACTIVITY_RANK_OFFSET) ** ACTIVITY_EXPONENT
            if rank
            else workload.top_symbol_percent / 100
            for rank in range(shard_index, workload.symbol_count, shard_count)
        )
    )


def divide_missing_partials(machine: ClusterMachine, queries: list[Query]) -> list[list[tuple[int, int]]]:
    """Returns pairs of a shard index and a query index for each worker machine, with about equal numbers of rows."""
    partials = open_partials(machine)
    pairs = sorted(
        (shard_index, queries.index(query))
        for query in open_cache(machine).list_missing_queries(queries)
        for shard_index in partials.list_missing_shards(query)
    )
    shares = [
        estimate_shard_share(machine.workload, index, partials.shard_count) for index in range(partials.shard_count)
    ]
    positions = list(accumulate((shares[shard_index] for shard_index, _ in pairs), initial=0.0))
    assignments: list[list[tuple[int, int]]] = [[] for _ in machine.worker_hosts]
    for pair, position in zip(pairs, positions, strict=False):
        assignments[min(int(position / positions[-1] * len(assignments)), len(assignments) - 1)].append(pair)
    return assignments


def store_partials(machine: ClusterMachine) -> None:
    """Only the client has the cache, so it divides the work."""
    # In the order of their digests, the expensive queries are spread evenly.
    queries = sorted(list_queries(machine), key=compute_query_digest)
    key = f"answers/{machine.options.label}-assignments.json"
    if machine.is_client:
        machine.write_json_object(key, divide_missing_partials(machine, queries))
    machine.wait_at_barrier("assignments")
    if machine.worker_index is None:
        return
    for shard_index, pairs in groupby(machine.read_json_object(key)[machine.worker_index], itemgetter(0)):
        store_shard(machine, shard_index, [queries[query_index] for _, query_index in pairs])


def store_shard(machine: ClusterMachine, shard_index: int, queries: list[Query]) -> None:
    partials = open_partials(machine)
    shard = (shard_index, partials.shard_count)
    for query, partial in compute_partials(machine.options.directory, machine.workload, shard, queries):
        partials.write_partial(query, shard_index, partial)


def read_answer(machine: ClusterMachine, query: Query) -> pa.Table | None:
    """Returns the cached answer, or else merges and caches it. Returns `None` while a partial answer is missing."""
    cache = open_cache(machine)
    answer = cache.read_answer(query)
    if answer is None and (answer := open_partials(machine).read_answer(query)) is not None:
        cache.write_answer(query, answer)
    return answer


def merge_answers(machine: ClusterMachine) -> None:
    """The client first computes what the first shard lacks, because that can exceed a worker machine's space."""
    if not machine.is_client:
        return
    queries = [query for query in list_queries(machine) if read_answer(machine, query) is None]
    store_shard(machine, 0, [query for query in queries if not open_partials(machine).has_partial(query, 0)])
    if missing_names := [query.name for query in queries if read_answer(machine, query) is None]:
        raise ValueError(f"partial answers of {missing_names} are missing; repeat `reference` with a new --label")
