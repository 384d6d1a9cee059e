"""The phases that compute DuckDB's answers to the tick queries, in shards of the symbols.

Shard `i` holds the symbol of rank `i`, so the shards shrink with their index. Machines claim them in that order. The
first holds the most active symbol, which cannot be divided, so several machines each take a part of its queries.
"""

import json
import math
from itertools import product

import pyarrow as pa

from benchmarks import suite
from benchmarks.answers import CachedAnswers, ShardedAnswers, compute_partials, compute_query_digest
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.queries import Query

SHARDS_PER_MACHINE = 2
# The symbol of rank r has about 0.5 / (r + 10)^1.25 of the rows.
ACTIVITY_SCALE, ACTIVITY_RANK_OFFSET, ACTIVITY_EXPONENT = 0.5, 10, 1.25


def open_partials(machine: ClusterMachine) -> ShardedAnswers:
    return ShardedAnswers(machine.cloud, machine.workload.name, SHARDS_PER_MACHINE * machine.worker_machine_count)


def open_cache(machine: ClusterMachine) -> CachedAnswers:
    options = machine.options
    return CachedAnswers((options.answers_directory or options.directory / "answers") / machine.workload.name)


def list_queries(machine: ClusterMachine) -> list[Query]:
    options = machine.options
    rounds = product((suite.draw_queries, suite.draw_analyst_queries), range(options.draws), options.layouts)
    draws = (draw(options, machine.workload, round_index, layout) for draw, round_index, layout in rounds)
    return list(dict.fromkeys(query for queries in draws for query in queries))


def list_uncached_queries(machine: ClusterMachine) -> list[Query]:
    """Only the client has the cache, so it tells the other machines what is missing."""
    queries = list_queries(machine)
    location = {"Bucket": machine.cloud.bucket, "Key": f"answers/{machine.options.label}-missing.json"}
    if machine.is_client:
        digests = list(map(compute_query_digest, open_cache(machine).list_missing_queries(queries)))
        machine.s3_client.put_object(**location, Body=json.dumps(digests))
    machine.wait_at_barrier("missing-answers")
    digests = json.load(machine.s3_client.get_object(**location)["Body"])
    return [query for query in queries if compute_query_digest(query) in digests]


def count_query_groups(machine: ClusterMachine, shard_index: int, shard_count: int) -> int:
    """Returns how many machines share a shard: one for each mean shard that its most active symbol would fill."""
    if machine.workload.top_symbol_percent is None:
        return 1
    if shard_index == 0:
        return math.ceil(machine.workload.top_symbol_percent / 100 * shard_count)
    return max(1, int(ACTIVITY_SCALE / (shard_index + ACTIVITY_RANK_OFFSET) ** ACTIVITY_EXPONENT * shard_count))


def store_partials(machine: ClusterMachine) -> None:
    answers, queries = open_partials(machine), list_uncached_queries(machine)
    if machine.worker_index is None:
        return
    groups = [
        (shard_index, queries[group_index::group_count])
        for shard_index in range(answers.shard_count)
        for group_count in [count_query_groups(machine, shard_index, answers.shard_count)]
        for group_index in range(min(group_count, len(queries)))
    ]
    for index, (shard_index, group) in enumerate(groups):
        is_reserved = index < machine.worker_machine_count
        if index == machine.worker_index or (not is_reserved and machine.claim_work(f"reference-{index}")):
            missing_queries = [query for query in group if not answers.has_partial(query, shard_index)]
            shard = (shard_index, answers.shard_count)
            for query, partial in compute_partials(machine.options.directory, machine.workload, shard, missing_queries):
                answers.write_partial(query, shard_index, partial)


def read_answer(machine: ClusterMachine, query: Query) -> pa.Table | None:
    """Returns the cached answer, or else merges and caches it. Returns `None` while a partial answer is missing."""
    cache = open_cache(machine)
    answer = cache.read_answer(query)
    if answer is None and (answer := open_partials(machine).read_answer(query)) is not None:
        cache.write_answer(query, answer)
    return answer


def merge_answers(machine: ClusterMachine) -> None:
    if machine.is_client:
        missing_names = [query.name for query in list_queries(machine) if read_answer(machine, query) is None]
        if missing_names:
            raise ValueError(f"partial answers of {missing_names} are missing; repeat `reference` with a new --label")
