"""The rules of table maintenance. Each `predict_` function returns all outcomes that the rules allow a command."""

import struct
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from itertools import combinations, product
from typing import NamedTuple, TypeVar

Item = TypeVar("Item")


class Row(NamedTuple):
    id: int
    day: int
    hour: int
    price: float
    note: str | None


@dataclass(frozen=True)
class File:
    key: str | None
    """`None` for a file that coldq wrote."""
    etag: str
    rows: tuple[Row, ...]
    schema: str = field(default="", repr=False)
    size: int = field(default=0, repr=False)


@dataclass(frozen=True)
class Listing:
    files: frozenset[File] = frozenset()
    archived_files: frozenset[File] = frozenset()


@dataclass(frozen=True)
class Order:
    is_partitioned: bool
    sort_column: str


@dataclass(frozen=True)
class MergedRange:
    """The table may know of `files` only that their values are between those of `rows`."""

    files: frozenset[File]
    rows: frozenset[Row]


@dataclass(frozen=True)
class Part:
    sources: frozenset[File]
    order: Order
    deleted_rows: frozenset[tuple[File, Row]] = frozenset()
    stored_rows: tuple[Row, ...] = field(default=(), compare=False)
    """Set by a `DELETE` of some rows: the rows in the part's files, also those in their bitmaps."""
    bitmap_days: frozenset[int] = frozenset()
    """The days of the rows in those bitmaps."""

    def list_rows(self) -> list[Row]:
        if self.stored_rows:
            return list(self.stored_rows)
        return [row for file in self.sources for row in file.rows if (file, row) not in self.deleted_rows]

    def list_days(self) -> list[int]:
        return [row.day for row in self.list_rows()]

    def merge_ranges(self) -> "MergedRange":
        return MergedRange(self.sources, frozenset(self.list_rows()).union(*(file.rows for file in self.sources)))

    def may_have_days(self, days: list[int]) -> bool:
        own_days = self.list_days()
        return bool(set(days) & set(own_days)) if self.order.is_partitioned else has_overlap(days, own_days)


@dataclass(frozen=True)
class Table:
    exists: bool = False
    base_files: frozenset[File] = frozenset()
    parts: frozenset[Part] = frozenset()
    promoted_parts: frozenset[Part] = frozenset()
    """The only source of each is a promoted file, which has one day if it is partitioned."""
    retired_files: frozenset[File] = frozenset()
    remembered_files: frozenset[File] = frozenset()
    merged_ranges: frozenset[MergedRange] = frozenset()
    """Those of the remembered files."""
    promoted_sources: frozenset[File] = frozenset()
    """Also those whose retirement has ended."""
    unpromoted_files: frozenset[File] = frozenset()
    """A restore has ended their promotion. Only those of `list_marked_files` count."""
    removed_tables: tuple["Table", ...] = ()
    """The state before each `table remove` so far. A restore undoes no entry."""
    intact_sources: frozenset[tuple[File, File]] = frozenset()
    """Pairs each source of a part of whole listed files with its promoted files, until one of those changes."""
    has_deletions: bool = False
    deleted_rows: frozenset[tuple[File, Row]] = frozenset()
    """Also those of the listed files that have disappeared, which may return."""
    ignored_files: frozenset[File] = frozenset()
    doubtful_files: frozenset[File] = frozenset()
    """They were absent when a file of their day was accepted, so they may have lost their retirement or bitmap."""
    archived_files: frozenset[File] = frozenset()
    """As of the last refresh."""
    price_type: str | None = None
    drops_missing_files: bool = False
    is_copied: bool = False
    """True from a copy of the catalog until the next listing. It suspends `drops_missing_files`, among others."""
    is_sorted_by_time: bool = False
    """True if the stored order surely has `ts`."""

    def is_surely_promoted(self, file: File) -> bool:
        """Returns true if the table can show that it has all rows of the retired `file`."""
        is_intact = not self.has_deletions or any(file == source for source, _ in self.intact_sources)
        return file in self.retired_files - self.ignored_files and is_intact

    def list_marked_files(self) -> frozenset[File]:
        """Returns the unpromoted files that are base files, or that the table has never had."""
        return self.unpromoted_files - ((self.remembered_files | self.ignored_files) - self.base_files)

    def lacks_rows(self, file: File) -> bool:
        rows = {(row.id, row.day) for row in self.read_rows(self.base_files)}
        return any((row.id, row.day) not in rows for row in file.rows)

    def widen_remembered_file(self, file: File) -> list[File]:
        return [file, *(widen_file(file, merged.rows) for merged in self.merged_ranges if file in merged.files)]

    def widen_base_file(self, file: File) -> File:
        return next((widen_file(file, part.merge_ranges().rows) for part in self.parts if file in part.sources), file)

    def list_unsorted_files(self) -> frozenset[File]:
        return self.base_files.difference(*(part.sources for part in self.parts))

    def list_scanned_user_files(self) -> frozenset[File]:
        return select_listed_files(self.list_unsorted_files())

    def is_readable(self, listing: Listing) -> bool:
        return self.list_scanned_user_files() <= listing.files - listing.archived_files - self.archived_files

    def select_deleted_rows(self, files: frozenset[File]) -> frozenset[tuple[File, Row]]:
        return frozenset((file, row) for file, row in self.deleted_rows if file in files)

    def read_rows(self, files: Iterable[File]) -> list[Row]:
        code = "f" if self.price_type == "FLOAT" else "d"
        rows = (row for file in files for row in file.rows if (file, row) not in self.deleted_rows)
        return [row._replace(price=struct.unpack(code, struct.pack(code, row.price))[0]) for row in rows]

    def count_rows_by_key(self) -> Counter[tuple[Row, str | None]]:
        """Pairs each row with the key of the user's file from which a query reads it."""
        scanned_files = self.list_scanned_user_files()
        return Counter(
            (row, file.key if file in scanned_files else None)
            for file in self.base_files
            for row in self.read_rows([file])
        )


class Outcome(NamedTuple):
    table: Table
    is_success: bool


@dataclass(frozen=True)
class RefreshOptions:
    is_add: bool = False
    drops_missing_files: bool | None = None
    price_type: str | None = None
    retired_name: str | None = None
    """A key, or a directory that ends in `/`. So is `accepted_name`. If both are given, they are the same directory."""
    accepted_name: str | None = None


def select_listed_files(files: Iterable[File]) -> frozenset[File]:
    return frozenset(file for file in files if file.key)


def select_named_files(files: Iterable[File], name: str | None) -> frozenset[File]:
    return frozenset(file for file in files if name and file.key and file.key.startswith(name))


def list_directories(files: Iterable[File]) -> set[str]:
    return {file.key.rpartition("/")[0] for file in files if file.key}


def has_overlap(left: Iterable[int], right: Iterable[int]) -> bool:
    left, right = list(left), list(right)
    return bool(left and right) and min(left) <= max(right) and min(right) <= max(left)


def list_days(files: Iterable[File]) -> list[int]:
    return [row.day for file in files for row in file.rows]


def parse_directory_day(file: File) -> int | None:
    return int(file.key.split("/")[-2][-2:]) if file.key and "day=" in file.key else None


def widen_file(file: File, rows: Iterable[Row]) -> File:
    """Returns `file` with the ranges of `rows`, which its directory narrows."""
    day = parse_directory_day(file)
    return replace(file, rows=tuple(row._replace(day=day or row.day) for row in rows))


def may_share_day(files: Iterable[File], other_files: Iterable[File]) -> bool:
    return any(has_overlap(list_days([file]), list_days([other])) for file, other in product(files, other_files))


def share_day(files: Iterable[File], other_files: Iterable[File]) -> bool:
    return bool(set(list_days(files)) & set(list_days(other_files)))


def divide_by_day(file: File) -> set[File]:
    return {replace(file, rows=tuple(row for row in file.rows if row.day == day)) for day in list_days([file])}


def has_overlapping_pair(files: Iterable[File], other_files: Iterable[File]) -> bool:
    return any(
        has_overlap(list_days([file]), list_days([other]))
        and has_overlap((row.hour for row in file.rows), (row.hour for row in other.rows))
        for other in other_files
        for file in files
    )


def has_copy(files: Iterable[File], other_files: Iterable[File]) -> bool:
    return any(
        file.rows and (file.key == other.key or file.etag == other.etag) for file, other in product(files, other_files)
    )


def may_have_copy(files: Iterable[File], ranges: Iterable[File]) -> bool:
    """A copy with another ETag is recognized by its size and its times, in any partition."""
    return any(
        file.size == other.size and has_overlap((row.hour for row in file.rows), (row.hour for row in other.rows))
        for file, other in product(files, ranges)
    )


def may_overlap(table: Table, files: Iterable[File], other_files: Iterable[File]) -> bool:
    """Without `ts` in the stored order, the day alone may decide. With it, the times alone may in a flat table."""
    return (has_overlapping_pair if table.is_sorted_by_time else may_share_day)(files, list(other_files))


def list_subsets(items: Iterable[Item]) -> list[frozenset[Item]]:
    items = list(items)
    return [frozenset(subset) for count in range(len(items) + 1) for subset in combinations(items, count)]


def describe_contents(file: File) -> tuple[str, list[str]]:
    """Files with the same ETag and partition directories have the same rows."""
    return file.etag, [name for name in str(file.key).split("/") if "=" in name]


def list_absent_files(table: Table, listing: Listing) -> frozenset[File]:
    """Returns the base files that `listing` lacks, and the files that had deleted rows when they disappeared."""
    earlier_files = {file for file, _ in table.deleted_rows} - table.base_files
    return select_listed_files(table.base_files - listing.files | earlier_files)


def list_possible_moves(
    table: Table, listing: Listing, new_files: frozenset[File], retired_files: frozenset[File]
) -> list[dict[File, File]]:
    """Each maps new files to absent ones with the same rows. The first keys are taken.

    `retired_files` are in a directory that `--retire` names, and replace only base files.
    """
    absent_files = list_absent_files(table, listing)
    moves: list[dict[File, File]] = [{}]
    for file in sorted(new_files, key=lambda file: str(file.key)):
        candidates = {other for other in absent_files if describe_contents(other) == describe_contents(file)}
        candidates &= table.base_files if file in retired_files else candidates
        moves = [
            move | {file: other} for move, other in product(moves, candidates) if other not in move.values()
        ] or moves
    return moves


def list_possible_ranges(table: Table, file: File, is_readable: bool) -> list[File]:
    """Only the footer has the ranges of a file that `--retire` has named."""
    if file in table.ignored_files and not is_readable:
        return [widen_file(file, [Row(0, day, 0, 0, None) for day in (1, 31)])]
    return table.widen_remembered_file(file)


def predict_refresh(table: Table, listing: Listing, options: RefreshOptions) -> set[Outcome]:
    etags, outcomes = {file.etag for file in listing.files}, set()
    doubtful_files = {file for file in table.doubtful_files if file.etag in etags}
    for forgotten_files in list_subsets(doubtful_files):
        known = replace(
            table,
            doubtful_files=table.doubtful_files - doubtful_files,
            retired_files=table.retired_files - forgotten_files,
            deleted_rows=table.deleted_rows - table.select_deleted_rows(forgotten_files),
        )
        retired_files = {file for file in known.retired_files if file.key != options.accepted_name}
        new_files = listing.files - known.base_files - retired_files
        new_files = frozenset(file for file in new_files if file.key != options.retired_name)
        named_files = select_named_files(new_files, None if options.accepted_name else options.retired_name)
        named_files = frozenset(file for file in named_files if all(file.key != base.key for base in known.base_files))
        for moves in list_possible_moves(known, listing, new_files, named_files):
            outcomes |= predict_refresh_with_moves(known, listing, options, moves)
    return outcomes


def predict_refresh_with_moves(
    table: Table, listing: Listing, options: RefreshOptions, moves: dict[File, File]
) -> set[Outcome]:
    refusal = {Outcome(table, False)}
    names = [name for name in (options.retired_name, options.accepted_name) if name]
    old_files = select_listed_files(table.base_files)
    if (
        not (table.exists or options.is_add)
        or not all(select_named_files(listing.files, name) for name in names)
        or options.retired_name in {file.key for file in old_files & listing.files}
    ):
        return refusal
    retired_files = table.retired_files - {file for file in listing.files if file.key == options.accepted_name}
    new_files = listing.files - old_files - retired_files - moves.keys()
    ignored_files = select_named_files(new_files, None if options.accepted_name else options.retired_name)
    kept_keys = {file.key for file in old_files} - {options.retired_name}
    ignored_files = frozenset(file for file in ignored_files if file.key not in kept_keys)
    skipped_files = listing.files & retired_files | ignored_files
    files = listing.files - skipped_files
    added_files = files - old_files
    accepted_files = select_named_files(added_files - moves.keys(), options.accepted_name)
    unconfirmed_files = added_files - accepted_files - moves.keys()
    base_files = table.base_files - old_files | files
    valid_parts = frozenset(part for part in table.parts if part.sources <= base_files)
    invalid_sources = select_listed_files(file for part in table.parts - valid_parts for file in part.sources)
    kept_keys = {file.key for file in files.union(moves.values())}
    removed_files = {file for file in old_files if file.rows and file.key not in kept_keys}
    undecided_files = skipped_files - select_named_files(skipped_files, options.retired_name)
    returned_files = frozenset(file for file, old in moves.items() if old not in old_files)
    accepted_files |= select_named_files(returned_files, options.accepted_name)
    returned_files -= accepted_files
    retired_sources = table.retired_files & table.remembered_files
    lacking_files = frozenset(file for file in undecided_files if table.lacks_rows(file))
    drops_missing_files = options.drops_missing_files
    if drops_missing_files is None:
        drops_missing_files = table.drops_missing_files and not table.is_copied
    old_keys, unconfirmed_keys = {file.key for file in old_files}, {file.key for file in unconfirmed_files}
    written_files = list(table.base_files - old_files)
    kept_files = [file for file in files if file.key in old_keys]
    inserted_files = [file for file in written_files if all(file not in part.sources for part in table.promoted_parts)]
    inserted_files = [file for file in inserted_files if not table.lacks_rows(file)]
    overwritten_files = [file for file in unconfirmed_files if file.key in old_keys and table.is_copied]
    later_files = [file for file in unconfirmed_files if file.key not in old_keys and table.is_copied]
    compares_new_files = options.drops_missing_files is False or (options.drops_missing_files and not options.is_add)
    other_files = [file for file in files if file.key not in old_keys and table.exists and compares_new_files]
    new_pairs = [([left], [right]) for left, right in product(later_files, other_files) if left != right]
    destinations = moves.keys() - select_named_files(moves, options.accepted_name)
    moved_keys = {file.key for file in old_files.intersection(moves.values())}
    unconfirmed_keys |= {file.key for file in destinations} - moved_keys
    unpromoted_keys = {file.key for file in table.unpromoted_files & old_files if file.rows}
    if (
        (table.is_copied and any(file.rows and file.key in unconfirmed_keys for file in invalid_sources))
        or (unpromoted_keys - kept_keys and not options.drops_missing_files)
        or unpromoted_keys & unconfirmed_keys
        or any(has_overlapping_pair(*pair) for pair in new_pairs)
        or has_overlapping_pair(later_files + overwritten_files, inserted_files)
        or has_overlapping_pair(later_files, [file for file in kept_files if not table.lacks_rows(file)])
        or ({file.key for file in invalid_sources} - kept_keys and not drops_missing_files)
        or (
            {file.key for file in removed_files} & {file.key for file in ignored_files}
            and not options.drops_missing_files
        )
        or select_named_files(undecided_files & table.ignored_files - table.remembered_files, options.accepted_name)
        or select_named_files(lacking_files, options.accepted_name)
        or share_day(lacking_files, accepted_files)
        or has_overlapping_pair(lacking_files, [file for file in removed_files if not table.lacks_rows(file)])
        or (added_files | invalid_sources) & listing.archived_files
        or has_overlapping_pair(unconfirmed_files, table.remembered_files)
        or has_copy(unconfirmed_files, table.remembered_files | table.ignored_files | ignored_files)
        or has_overlapping_pair(returned_files, retired_sources)
        or has_copy(returned_files, retired_sources)
    ):
        return refusal
    moved_rows = {(file, row) for file, old in moves.items() for other, row in table.deleted_rows if other == old}
    deleted_rows = table.deleted_rows - table.select_deleted_rows(added_files.union(moves.values())) | moved_rows
    later_keys = {file.key for file in files | ignored_files}
    retired_files = frozenset(file for file in retired_files if file.key not in later_keys) | ignored_files
    absent_files = select_listed_files(retired_files.union(file for file, _ in deleted_rows) - listing.files)
    doubtful_files = {
        file
        for file in absent_files
        if not table.is_surely_promoted(file)
        and may_share_day(list_possible_ranges(table, file, is_readable=False), accepted_files)
    }
    moved_ranges = {
        MergedRange(frozenset([file]), frozenset(widened.rows))
        for file, old in moves.items()
        for widened in table.widen_remembered_file(old)
        if table.select_deleted_rows(frozenset([old]))
    }
    marked_files = table.list_marked_files()
    unlisted_contents = list(map(describe_contents, marked_files - table.base_files - listing.files))
    marked_files |= {file for file in added_files if describe_contents(file) in unlisted_contents}
    successor = replace(
        table,
        exists=True,
        base_files=base_files,
        deleted_rows=deleted_rows,
        parts=valid_parts,
        retired_files=retired_files,
        remembered_files=table.remembered_files.union(file for file, _ in moved_rows),
        ignored_files=table.ignored_files | ignored_files,
        doubtful_files=table.doubtful_files - files - ignored_files | doubtful_files,
        merged_ranges=table.merged_ranges | moved_ranges,
        unpromoted_files=marked_files & files | {file for file, old in moves.items() if old in marked_files},
        is_copied=False,
        archived_files=files & listing.archived_files,
        price_type=options.price_type or table.price_type,
    )
    if options.is_add and options.drops_missing_files is not None:
        successor = replace(successor, drops_missing_files=options.drops_missing_files)
    outcomes = {Outcome(successor, True)}

    def may_repeat_rows(files: frozenset[File], remembered_files: frozenset[File]) -> bool:
        ranges = [widened for file in remembered_files for widened in table.widen_remembered_file(file)]
        return has_copy(files, remembered_files) or may_have_copy(files, ranges) or may_overlap(table, files, ranges)

    def may_need_decision(file: File) -> bool:
        is_readable = file not in listing.archived_files
        ranges = list_possible_ranges(successor, file, is_readable)
        if file in undecided_files and (
            select_named_files([file], options.accepted_name) or may_share_day(ranges, accepted_files)
        ):
            return True
        removed_ranges = list(map(table.widen_base_file, removed_files))
        return (file in undecided_files or not options.drops_missing_files) and (
            has_copy(removed_files, [file])
            or may_have_copy(ranges, removed_ranges)
            or may_share_day(ranges, removed_ranges)
        )

    if (
        not base_files
        or may_overlap(table, later_files, map(table.widen_base_file, kept_files))
        or may_overlap(table, later_files + overwritten_files, map(table.widen_base_file, written_files))
        or any(may_overlap(table, *pair) for pair in new_pairs)
        or may_repeat_rows(unconfirmed_files, table.remembered_files)
        or may_repeat_rows(returned_files, retired_sources | table.promoted_sources)
        or any(may_need_decision(file) for file in skipped_files if not table.is_surely_promoted(file))
    ):
        outcomes |= refusal
    if successor.price_type != table.price_type or {file.schema for file in files} != {old.schema for old in old_files}:
        # The model infers no types. Any part may be invalid, and one that stays must still have the right values.
        droppable_parts = [part for part in valid_parts if not part.sources & listing.archived_files]
        outcomes |= {
            Outcome(replace(successor, parts=valid_parts - parts), True) for parts in list_subsets(droppable_parts)
        }
        if len(droppable_parts) < len(valid_parts):
            outcomes |= refusal
    return outcomes


def plan_parts(table: Table, order: Order) -> list[Part]:
    """Returns the steps of `table optimize`. Files and parts whose ranges of days overlap share one."""
    units = [table.base_files]
    if order.is_partitioned:
        inputs = [(part.list_days(), part.sources) for part in table.parts]
        inputs += [(list_days([file]), frozenset([file])) for file in table.list_unsorted_files() if file.rows]
        units, last_day = [], 0
        for days, files in sorted(inputs, key=lambda pair: min(pair[0])):
            units.append(units.pop() | files if min(days) <= last_day else files)
            last_day = max(last_day, *days)
    parts = (Part(unit, order, table.select_deleted_rows(unit)) for unit in units if list_days(unit))
    # A promoted file that a part has in another order must be sorted again.
    scanned_parts = table.parts | {part for part in table.promoted_parts if part.sources <= table.list_unsorted_files()}
    return [part for part in parts if part not in scanned_parts]


def add_part(table: Table, part: Part) -> Table | None:
    """Returns `None` if `part` conflicts with `table`."""
    replaced_parts = {other for other in table.parts if other.sources & part.sources}
    is_valid = part.sources <= table.base_files and part.deleted_rows == table.select_deleted_rows(part.sources)
    if not is_valid or not all(other.sources <= part.sources for other in replaced_parts):
        return None
    return replace(table, parts=table.parts - replaced_parts | {part})


@dataclass(frozen=True)
class StepReports:
    """What `table optimize` has printed."""

    row_counts: Counter[int]
    """Of the committed steps."""
    is_complete: bool
    """False if the command was killed or left an outcome unknown, so that it may have committed further steps."""


def predict_optimize(table: Table, planned_parts: list[Part], may_fail: bool, reports: StepReports) -> set[Outcome]:
    """Steps run concurrently, and each is whole or absent. The table keeps exactly those that the command reported."""
    states: set[tuple[Table, tuple[int, ...]]] = {(table, ())}
    for part in planned_parts:
        row_count = len(part.list_days())
        states |= {
            (successor, (*counts, row_count)) for state, counts in states if (successor := add_part(state, part))
        }
    max_count = max(len(counts) for _, counts in states)
    has_conflict, outcomes = max_count < len(planned_parts), set()
    for state, counts in states:
        if reports.row_counts - Counter(counts) or (reports.is_complete and Counter(counts) != reports.row_counts):
            continue
        if may_fail or has_conflict:
            outcomes.add(Outcome(state, False))
        # The steps with conflicts are discarded, which is no failure if nothing is left to sort.
        if len(counts) == max_count and not (has_conflict and plan_parts(state, planned_parts[0].order)):
            outcomes.add(Outcome(state, state.exists))
    return outcomes


def store_order(outcome: Outcome, order: Order, has_fault: bool) -> Outcome:
    """A `table optimize` that failed or had a fault may have left the earlier order."""
    is_stored = outcome.is_success and not has_fault
    is_sorted_by_time = order.sort_column == "ts" and (is_stored or outcome.table.is_sorted_by_time)
    return outcome._replace(table=replace(outcome.table, is_sorted_by_time=is_sorted_by_time))


def predict_promote(table: Table, listing: Listing, days: list[int] | None) -> set[Outcome]:
    """Without `days`, it takes missing and archived sources, and in a copy that lacks none the overwritten ones."""
    readable_keys = {file.key for file in listing.files - listing.archived_files}
    outcomes = set()
    if days is None:
        parts = {part for part in table.parts if {file.key for file in part.sources} - {None} - readable_keys}
        source_keys = {file.key for part in table.parts for file in part.sources} - {None}
        if table.is_copied and source_keys <= {file.key for file in listing.files}:
            parts |= {part for part in table.parts if select_listed_files(part.sources) - listing.files}
    else:
        parts = {part for part in table.parts if part.may_have_days(days)}
        unsorted_files = [file for file in table.list_scanned_user_files() if has_overlap(days, list_days([file]))]
        directories = list_directories(file for part in parts for file in part.sources)

        def is_selected(file: File) -> bool:
            if file in listing.archived_files and parse_directory_day(file) in (None, *days):
                return True
            return bool(list_directories([file]) & directories) or has_overlap(days, list_days([file]))

        unseen_files = listing.files - table.base_files - table.retired_files
        listed_keys = {file.key for file in listing.files}
        if any(map(is_selected, unseen_files)) or {file.key for file in unsorted_files} & listed_keys:
            return {Outcome(table, False)}
        if any(map(is_selected, listing.files & table.doubtful_files)):
            outcomes.add(Outcome(table, False))
        if not any(row.day in days for row in table.read_rows(table.base_files)):
            outcomes.add(Outcome(table, False))
    readable_files = listing.files - listing.archived_files
    for part in parts:
        for pair in combinations((file for file in select_listed_files(part.sources) if file.rows), 2):
            left, right = pair
            if len(left.rows) != len(right.rows) or not readable_files.intersection(pair):
                continue
            if left.rows == right.rows:
                return {Outcome(table, False)}
            if not readable_files.issuperset(pair):
                may_be_deliveries = parse_directory_day(left) == parse_directory_day(right)
            else:
                compare_files = has_overlapping_pair if part.order.sort_column == "ts" else may_share_day
                may_be_deliveries = compare_files([left], [right])
            if may_be_deliveries:
                outcomes.add(Outcome(table, False))
    return outcomes | {Outcome(promote_parts(table, parts), table.exists)}


def remove_intact_sources(table: Table, changed_files: Iterable[File]) -> frozenset[tuple[File, File]]:
    changed_files = set(changed_files)
    sources = {pair[0] for pair in table.intact_sources if changed_files.intersection(pair)}
    return frozenset(pair for pair in table.intact_sources if pair[0] not in sources)


def promote_parts(table: Table, parts: Iterable[Part]) -> Table:
    for part in parts:
        name = ",".join(sorted(f"({file.key} {file.etag})" for file in part.sources))
        merged_file = File(None, f"{len(table.promoted_parts)} {name}", tuple(sorted(table.read_rows(part.sources))))
        files = divide_by_day(merged_file) if part.order.is_partitioned else {merged_file}
        listed_files = select_listed_files(part.sources)
        is_intact = listed_files == part.sources and not part.deleted_rows and not part.stored_rows
        intact_sources = remove_intact_sources(table, part.sources)
        promoted_parts = {
            Part(frozenset([file]), part.order, bitmap_days=part.bitmap_days.intersection(list_days([file])))
            for file in files
        }
        table = replace(
            table,
            base_files=table.base_files - part.sources | files,
            parts=table.parts - {part},
            promoted_parts=table.promoted_parts | promoted_parts,
            merged_ranges=table.merged_ranges | {part.merge_ranges()},
            promoted_sources=table.promoted_sources | listed_files,
            intact_sources=intact_sources.union(product(listed_files, files) if is_intact else ()),
            deleted_rows=table.deleted_rows - part.deleted_rows,
            retired_files=table.retired_files | listed_files,
            remembered_files=table.remembered_files | listed_files,
        )
    return table


def remove_table(table: Table) -> Table:
    removed_tables = table.removed_tables + (replace(table, removed_tables=()),) * table.exists
    return Table(removed_tables=removed_tables, is_copied=table.is_copied)


def predict_insert(table: Table, row: Row) -> set[Outcome]:
    successor = replace(table, base_files=table.base_files | {File(None, str(row.id), (row,))})
    return {Outcome(successor if table.exists else table, table.exists)}


def delete_from_part(table: Table, part: Part, selected_rows: set[tuple[File, Row]], emptied_files: set[File]) -> Part:
    """A partitioned part has one file for each day, and loses a file with its last row."""
    sources = part.sources - emptied_files
    table = replace(table, deleted_rows=table.deleted_rows | selected_rows)
    kept_days = {row.day for row in table.read_rows(sources)}
    stored_rows = tuple(row for row in part.list_rows() if row.day in kept_days or not part.order.is_partitioned)
    bitmap_days = part.bitmap_days | {row.day for file, row in selected_rows if file in part.sources}
    bitmap_days &= {row.day for row in stored_rows}
    return Part(sources, part.order, table.select_deleted_rows(sources), stored_rows, bitmap_days)


def predict_delete(table: Table, listing: Listing, is_selected: Callable[[Row], bool]) -> set[Outcome]:
    if not table.exists:
        return {Outcome(table, False)}
    rows = {(file, row) for file in table.base_files for row in file.rows} - table.deleted_rows
    selected_rows = {(file, row) for file, row in rows if is_selected(row)}
    changed_files, kept_files = ({file for file, _ in pairs} for pairs in (selected_rows, rows - selected_rows))
    dropped_parts, next_parts = {part for part in table.parts if part.sources & changed_files}, set()
    for part in dropped_parts:
        if not part.sources & kept_files:
            changed_files |= part.sources
        elif not select_listed_files(part.sources) <= listing.files - listing.archived_files:
            return {Outcome(table, False)}
        else:
            next_parts.add(delete_from_part(table, part, selected_rows, changed_files - kept_files))
    base_files, listed_files = table.base_files - (changed_files - kept_files), select_listed_files(changed_files)
    merged_ranges = {part.merge_ranges() for part in dropped_parts}
    for day in set(list_days(listed_files)):
        files = frozenset(file for file in listed_files if day in list_days([file]))
        merged_ranges.add(MergedRange(files, frozenset(row for file in files for row in file.rows)))
    successor = replace(
        table,
        base_files=base_files,
        parts=table.parts - dropped_parts | next_parts,
        retired_files=table.retired_files | listed_files - kept_files,
        remembered_files=table.remembered_files | listed_files,
        merged_ranges=table.merged_ranges | merged_ranges,
        intact_sources=remove_intact_sources(table, changed_files),
        has_deletions=table.has_deletions or bool(selected_rows),
        deleted_rows=frozenset(
            pair for pair in table.deleted_rows | selected_rows if pair[0] not in table.base_files - base_files
        ),
        archived_files=table.archived_files.difference(*(part.sources for part in dropped_parts)),
    )
    return {Outcome(successor, True)} | (set() if table.is_readable(listing) else {Outcome(table, False)})


def predict_restore(table: Table, listing: Listing, source_listing: Listing, earlier: Table) -> set[Outcome]:
    """It promotes each part with a source that `source_listing` lacks and that no part of `table` has.

    If another file may replace a deleted source, the part stays, and the next refresh must ask.
    """
    is_restorable = earlier.exists and earlier.list_scanned_user_files() <= listing.files - listing.archived_files
    later_tables = [*table.removed_tables[len(earlier.removed_tables) :], *[table] * table.exists]
    earlier = replace(earlier, is_copied=table.is_copied, removed_tables=table.removed_tables)
    if earlier.is_copied or (later_tables and not later_tables[-1].drops_missing_files):
        earlier = replace(earlier, drops_missing_files=False)
    if not is_restorable:
        return {Outcome(table, False)}
    known_files = source_listing.files.union(*(part.sources for part in table.parts))
    keys = {file.key for file in source_listing.files}
    known_files |= {file for file in earlier.base_files if table.is_copied and file.key in keys}
    parts = frozenset(part for part in earlier.parts if select_listed_files(part.sources) - known_files)
    old_files = {file for file in select_listed_files(earlier.base_files) if file.rows and file.key in keys}
    new_files = source_listing.files - source_listing.archived_files - earlier.base_files - earlier.retired_files
    possible_files = [*map(earlier.widen_base_file, old_files), *new_files]
    possible_files += source_listing.files & earlier.doubtful_files
    etags = {file.key: file.etag for file in source_listing.files}
    copied_etags = {etags[file.key] for file in old_files | new_files if file.rows}
    replaced_parts, ambiguous_parts = set(), []
    for part in parts:
        deleted_files = [file for file in select_listed_files(part.sources) if file.key not in keys]
        rows = [replace(file, rows=tuple(set(file.rows) & set(part.list_rows()))) for file in deleted_files]
        if share_day(rows, old_files | new_files) or any(file.etag in copied_etags for file in deleted_files):
            replaced_parts.add(part)
        elif may_share_day(map(earlier.widen_base_file, deleted_files), possible_files):
            ambiguous_parts.append(part)
    outcomes = set()
    for kept_parts in map(replaced_parts.union, list_subsets(ambiguous_parts)):
        restored = promote_parts(earlier, parts - kept_parts)
        promoted_files = frozenset[File]().union(*(t.promoted_sources - t.base_files for t in later_tables))
        ends_promotion = replace(restored, unpromoted_files=promoted_files).list_marked_files()
        drops_missing_files = earlier.drops_missing_files and not kept_parts and not ends_promotion
        unpromoted_files = promoted_files.union(*(t.list_marked_files() for t in (*later_tables, restored)))
        restored = replace(restored, drops_missing_files=drops_missing_files, unpromoted_files=unpromoted_files)
        outcomes.add(Outcome(restored, True))
    return outcomes
