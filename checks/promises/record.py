"""What the clients sent and received during one run. Times are Unix seconds, and paths are relative to the run."""

import itertools
import pickle
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import Any

RECORD_FORMAT_VERSION = 8
CANCELLED_EXIT_CODE = 130
KILLED_EXIT_CODE = -9


class Scenario(StrEnum):
    ATTACHED = "attached"
    DETACHED = "detached"
    ABANDONED = "abandoned"
    """Detached, and no client waits for it until the load has ended."""
    KILLED_CLIENT = "killed-client"
    INTERRUPTED = "interrupted"
    CANCELLED = "cancelled"
    SHORT_TIMEOUT = "short-timeout"
    OVERFLOW = "overflow"
    DAMAGED_FILE = "damaged-file"
    FILE_DAMAGED_AFTER_LAUNCH = "file-damaged-after-launch"


@dataclass
class Command:
    """One `coldq` process."""

    arguments: list[str]
    start_time: float
    end_time: float
    exit_code: int
    """Negative if a signal ended the process."""
    stdout: str
    stderr: str
    output_path: str | None = None
    """The file of `--output`, if it exists."""
    other_file_names: list[str] = field(default_factory=list)
    """Anything else in the directory of `--output`."""

    def has_explicit_error(self) -> bool:
        return self.exit_code in (1, CANCELLED_EXIT_CODE) and "error: " in self.stderr and "panicked" not in self.stderr


@dataclass
class Query:
    index: int
    scenario: Scenario
    sql: str
    worker_count: int
    exchange_level_count: int | None
    timeout_seconds: float
    uses_default_cost_model: bool = False
    """Otherwise small tables get the plans of large ones. On the archive, the planner then also chooses the width."""
    requested_version: int | None = None
    catalog_name: str | None = None
    """None for the catalog that the writers change. Any other has one version: the archive, or the initial files."""
    expected_error: str | None = None
    """Text that the error must contain."""
    query_id: str | None = None
    submission: Command | None = None
    cancellation: Command | None = None
    retrieval: Command | None = None
    """`coldq result` during the load."""
    retrieval_after_restart: Command | None = None
    has_split_task: bool = False
    """Whether a committed attempt had several pieces. It is recorded only for attached queries on the archive."""
    stage_labels: list[str] = field(default_factory=list)
    """Of the stages that committed a task. It is recorded only for attached queries."""
    max_consumer_task_count: int = 0
    """Of those stages, the widest that scans nothing."""

    def get_reporting_command(self) -> Command:
        """Returns the command that told the user the outcome."""
        command = self.retrieval or self.submission
        if command is None:
            raise ValueError(f"query {self.index} was not submitted")
        return command


@dataclass
class Write:
    """One uploaded file, and the `coldq table add` that followed."""

    table_name: str
    writer_index: int
    file_index: int
    upload_start_time: float
    upload_end_time: float
    commit: Command


class WriteKind(StrEnum):
    INSERT = "insert"
    CREATE = "create"
    COPY = "copy"
    OPTIMIZE = "optimize"
    """Sorts the inserted batches, and adds none."""


@dataclass
class TableWrite:
    kind: WriteKind
    batch_index: int
    command: Command
    is_kill_planned: bool
    is_interrupted: bool = False

    def has_failed(self) -> bool:
        """Whether the client reported that nothing was stored. Ctrl-C leaves a commit only 2 s, so it may not know."""
        is_unknown = self.is_interrupted and " is unknown" in self.command.stderr
        return self.command.exit_code > 0 and not is_unknown


@dataclass
class Change:
    """A transaction, or a `DELETE` outside of one."""

    token: int
    is_transaction: bool
    command: Command
    is_kill_planned: bool

    def has_failed(self) -> bool:
        """Whether the client reported that nothing was stored."""
        return self.command.exit_code > 0 and " is unknown" not in self.command.stderr


@dataclass
class LakeCommit:
    """One snapshot of a Delta Lake or Iceberg table, and the `table add` or `table refresh` that followed."""

    checksum: str
    upload_start_time: float
    upload_end_time: float = 0
    refresh: Command | None = None
    is_kill_planned: bool = False


@dataclass
class LakeHistory:
    format_name: str
    commits: list[LakeCommit] = field(default_factory=list)
    table_reads: list[Command] = field(default_factory=list)
    url_reads: list[Command] = field(default_factory=list)
    """The last read of each list follows the restart."""

    def has_table(self) -> bool:
        return any(commit.refresh is not None and commit.refresh.exit_code == 0 for commit in self.commits)


@dataclass
class NodeFault:
    action: str
    node_name: str
    is_recovered: bool = True
    stop_times: list[float] = field(default_factory=list)
    """When the node was paused or killed."""
    outage_seconds: float = 0
    """For how long after its stop time a second index node was paused."""
    recovery_waits: list[str] = field(default_factory=list)
    """`index_recovery_waits` of `cloud status` during that outage."""


@dataclass
class StopProbe:
    """A long query that was stopped while no other query ran."""

    method: str
    stop_time: float
    exit_code: int
    invocations: list[dict[str, Any]]
    """The launcher's records of the workers that were spawned since the query's start."""


@dataclass
class CostProbe:
    """A long query that reached its cost limit while no other query ran."""

    is_store_stalled: bool
    worker_count: int
    max_dollars: float
    command: Command
    metered_dollars: float
    invocation_count: int
    active_seconds: float
    """From the first spawn to the last exit of the workers that were not paused."""

    def calculate_excess_seconds(self) -> float:
        """Returns the cost above the limit, as seconds at the query's mean rate of spending."""
        return self.active_seconds * (1 - self.max_dollars / self.metered_dollars)


@dataclass
class Record:
    profile: str
    seed: int
    queries: list[Query] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    table_writes: list[TableWrite] = field(default_factory=list)
    batch_reads: list[Command] = field(default_factory=list)
    """Queries for the checksums of the inserted batches, during the writes."""
    changes: list[Change] = field(default_factory=list)
    change_reads: list[Command] = field(default_factory=list)
    """Queries on the tables of `changes`, one after another. The last follows the restart."""
    lake_histories: list[LakeHistory] = field(default_factory=list)
    sorted_table_history: LakeHistory = field(default_factory=lambda: LakeHistory("sorted"))
    """It has a commit for each command that may change the table, and no reads by URL."""
    fragmented_table_adds: list[Command] = field(default_factory=list)
    batch_checksums: list[tuple[int, ...]] = field(default_factory=list)
    """Of the written tables, after the restart. The first element is the batch's index."""
    unsorted_batch_indices: list[int] = field(default_factory=list)
    """The inserted batches that are not in the order of `table optimize`, after the restart."""
    export_paths: dict[int, list[str]] = field(default_factory=dict)
    """The files that `COPY` left, downloaded after the restart, by batch index."""
    node_faults: list[NodeFault] = field(default_factory=list)
    stop_probes: list[StopProbe] = field(default_factory=list)
    cost_probes: list[CostProbe] = field(default_factory=list)
    garbage_collections: list[Command] = field(default_factory=list)
    """Also the other commands that must change no row."""
    worker_fault_counts: dict[str, int] = field(default_factory=dict)
    remaining_worker_count: int = 0
    """Workers that still ran three minutes after the last query."""
    remaining_invocations: list[dict[str, Any]] = field(default_factory=list)
    scratch_keys: list[str] = field(default_factory=list)
    """After the last `coldq gc`."""
    version_row_counts: dict[int, dict[str, int]] = field(default_factory=dict)
    """From `coldq table versions`, after the restart."""
    history: dict[str, dict[str, Any]] = field(default_factory=dict)
    """From `coldq history`, after the restart, by query ID."""

    def list_read_histories(self) -> list[tuple[LakeHistory, bool]]:
        """Returns each history with `False` for its reads by name, and a lake table's also with `True` for its URL."""
        return [*itertools.product(self.lake_histories, (False, True)), (self.sorted_table_history, False)]


def save_record(record: Record, directory: Path) -> None:
    (directory / "record.pickle").write_bytes(pickle.dumps((RECORD_FORMAT_VERSION, record)))


def load_record(directory: Path) -> Record:
    contents: tuple[int, Record] = pickle.loads((directory / "record.pickle").read_bytes())
    format_version, record = contents
    if format_version != RECORD_FORMAT_VERSION:
        raise ValueError(f"the record has format_version={format_version}, expected {RECORD_FORMAT_VERSION}")
    return record
