"""The phases that time builds and settings alternately, on the same files in arrival order and after sorting."""

import json
import random
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import groupby, product
from pathlib import Path

from benchmarks import suite
from benchmarks.cluster.counters import sample_counters
from benchmarks.cluster.machine import ClusterMachine
from benchmarks.cluster.ticks import create_run_log
from benchmarks.measurement import Job, measure_jobs
from benchmarks.report import write_json
from harness.cloud import Cloud
from harness.dataset import TICK_TABLE_NAMES
from harness.launcher import list_nodes

LAYOUT_SUFFIXES = ("", "+optimize")
# About this many machines sample their counters.
SAMPLED_MACHINE_COUNT = 48


@dataclass(frozen=True)
class Variant:
    name: str
    binary_path: Path
    variables: dict[str, str]


def read_variants(path: Path) -> list[Variant]:
    """The file maps each name to a `binary`, and to environment variables whose values are JSON."""
    return [
        Variant(name, Path(fields.pop("binary")).resolve(), {key: json.dumps(value) for key, value in fields.items()})
        for name, fields in json.loads(path.read_text()).items()
    ]


def open_catalog(machine: ClusterMachine, layout_suffix: str, variant: Variant | None = None) -> Cloud:
    cloud = machine.cloud.with_catalog(f"catalogs/comparison{'-sorted' if layout_suffix else ''}")
    if variant is None:
        return cloud
    return replace(cloud, binary_path=variant.binary_path, variables={**cloud.variables, **variant.variables})


def prepare_catalogs(machine: ClusterMachine) -> None:
    """Adds the last of --layouts to two catalogs, and sorts the tables of one. All variants read those catalogs."""
    if not machine.is_client:
        return
    url = machine.workload.get_url(machine.cloud.bucket, machine.options.layouts[-1])
    for suffix in LAYOUT_SUFFIXES:
        open_catalog(machine, suffix).add_tables({name: f"{url}/{name}/" for name in TICK_TABLE_NAMES})
    for name in ("quotes", "trades"):
        arguments = ("table", "optimize", name, "--partition-by", "date", "--sort-by", "symbol,ts")
        print(open_catalog(machine, LAYOUT_SUFFIXES[1]).run_command(*arguments).stderr, flush=True)


def measure_round(machine: ClusterMachine, variants: list[Variant], round_index: int) -> None:
    """The `variants` share a build, so they take turns at each query."""
    options, layout = machine.options, machine.options.layouts[-1]
    # The class has no roofline, which would need the files of a layout.
    queries = [
        replace(query, query_class="optimize")
        for query in suite.draw_queries(options, machine.workload, round_index, layout)
    ]
    cases = list(product(queries, LAYOUT_SUFFIXES[1:] if options.analysts > 1 else LAYOUT_SUFFIXES))
    generator = random.Random(options.seed + round_index)
    generator.shuffle(cases)
    jobs = [
        Job(query, layout + suffix, open_catalog(machine, suffix, variant), None, is_metered=False, name=variant.name)
        for query, suffix in cases
        for variant in generator.sample(variants, len(variants))
    ]
    measure_jobs(jobs, create_run_log(machine, "compare"), options.analysts, options.timeout, options.phase_timeout)


def compare_variants(machine: ClusterMachine) -> None:
    """Needs every machine, to replace its worker and to sample its counters."""
    options, prefix = machine.options, f"counters/{machine.options.label}/"
    builds = [list(group) for _, group in groupby(read_variants(options.variants), lambda item: item.binary_path)]
    step = max(1, machine.worker_machine_count // SAMPLED_MACHINE_COUNT)
    with ExitStack() as stack:
        samples = None
        if machine.worker_index is not None and machine.worker_index % step == 0:
            samples = stack.enter_context(sample_counters(list_nodes(machine.cloud.directory, "store")[0]["pid"]))
        for turn_index, (round_index, variants) in enumerate(product(range(options.runs), builds)):
            machine.switch_workers(variants[0].binary_path, f"compare-{turn_index}")
            if machine.is_client:
                measure_round(machine, variants, round_index)
        machine.wait_at_barrier("compare-measured")
    if samples is not None:
        machine.write_json_object(f"{prefix}{options.host}", samples)
    machine.wait_at_barrier("compare-sampled")
    if machine.is_client:
        counters = {item["Key"]: machine.read_json_object(item["Key"]) for item in machine.list_objects(prefix)}
        write_json(create_run_log(machine, "compare").directory / "counters.json", counters)
