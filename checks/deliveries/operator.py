"""An operator who does what docs/sorting.md and the error messages advise.

The operator knows from the vendor's notices which files are valid, can query the table, and notes what was promoted.
"""

import csv
import io
import re
import subprocess
from collections import Counter
from datetime import date
from random import Random

from checks.deliveries.vendor import File, Row, Vendor
from checks.tables.sequence import ViolationError
from harness.cloud import Cloud

MAX_REFRESH_COUNT = 8


def parse_keys(error: str, pattern: str) -> list[str]:
    """Returns the keys that `error` lists in place of the `KEYS` in `pattern`."""
    match = re.search(pattern.replace("KEYS", "((?:`[^`]+`(?:, )?)+)"), error)
    return re.findall("`(.*?)`", match[1]) if match else []


class Operator:
    def __init__(self, cloud: Cloud, vendor: Vendor, random: Random) -> None:
        self.cloud, self.vendor, self.random = cloud, vendor, random
        self.partition_column = vendor.partition_column
        self.sort_columns = random.choice(["exchange,ts", "exchange,ts", "ts,id", "exchange,id"])
        self.stores_day_column = self.has_ended_promotion = False
        self.promoted_rows: set[Row] = set()
        self.counts: Counter[tuple[str, str]] = Counter()
        self.log: list[str] = []

    def run_command(self, operation: str, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        process = self.cloud.run_command(*arguments, check=False)
        self.counts[operation, "refused" if process.returncode else "succeeded"] += 1
        if operation != "query":
            self.log.append(f"  {' '.join(arguments)}: exit code {process.returncode}: {process.stderr.strip()}")
        if process.returncode and check:
            raise ViolationError(f"{arguments} failed: {process.stderr}")
        return process

    def query_rows(self) -> list[Row]:
        time = "make_timestamp(ts)" if self.vendor.has_epoch_times else self.partition_column
        if self.vendor.encoded_day_column:
            time = f"strptime({self.partition_column}::VARCHAR, '%Y%m%d')"
        output = self.run_command("query", "query", f"SELECT id, {time}::DATE, exchange, price::BIGINT FROM t").stdout
        lines = list(csv.reader(io.StringIO(output)))[1:]
        return sorted(Row(int(id), date.fromisoformat(day), name, int(price)) for id, day, name, price in lines)

    def delete_day(self, day: date, exchange: str | None = None) -> None:
        column = "ts::DATE" if self.partition_column == "ts" else self.partition_column
        sql = f"DELETE FROM t WHERE {column} = '{self.vendor.format_partition_value(day)}'"
        sql += f" AND exchange = '{exchange}'" if exchange else ""
        process = self.run_command("delete", "query", sql, check=False)
        if process.returncode and exchange and "needs its sources" in process.stderr:
            self.delete_day(day)
        elif process.returncode:
            raise ViolationError(f"`{sql}` failed")
        else:
            self.promoted_rows -= {
                row for row in self.promoted_rows if row.day == day and exchange in (None, row.exchange)
            }

    def delete_rows(self, ids: set[int]) -> None:
        self.run_command("delete", "query", f"DELETE FROM t WHERE id IN ({', '.join(map(str, sorted(ids)))})")
        self.promoted_rows = {row for row in self.promoted_rows if row.id not in ids}

    def repeat_cancellations(self, files: list[File]) -> None:
        if ids := self.vendor.cancelled_ids.intersection(row.id for file in files for row in file.rows):
            self.delete_rows(ids)

    def list_versions(self) -> str:
        return self.run_command("query", "table", "versions").stdout

    def is_needed(self, key: str) -> bool:
        """Returns true if `key` is that of a valid file with a row that is not promoted."""
        file = self.vendor.files.get(key)
        return file is not None and not self.promoted_rows.issuperset(self.vendor.list_true_rows([file]))

    def decide_new_files(self, files: list[File], copied_keys: frozenset[str], decisions: dict[str, str]) -> None:
        """Skips copies, deletes the promoted rows that corrections replace, and accepts the other files."""
        valid_rows = {row for key, file in self.vendor.files.items() if not self.is_needed(key) for row in file.rows}
        days = {file.day for file in files}
        outdated_rows = {row for row in self.promoted_rows - valid_rows if row.day in days}
        if outdated_rows:
            is_whole_day = self.random.random() < 0.5
            for day, exchange in sorted({(row.day, "" if is_whole_day else row.exchange) for row in outdated_rows}):
                self.delete_day(day, exchange or None)
            decisions.clear()
        for key in map(self.vendor.get_key, files):
            if key in copied_keys or not self.is_needed(key):
                decisions[key] = "--retire"
            else:
                decisions[self.random.choice([key, key.rpartition("/")[0] + "/"])] = "--accept"
        # Only an accepted file makes a refresh ask about the other files of the deleted day.
        if outdated_rows and "--accept" not in decisions.values():
            keys = (self.vendor.get_key(file) for day in sorted(days) for file in self.vendor.list_files(day))
            decisions |= dict.fromkeys(filter(self.is_needed, keys), "--accept")

    def refresh_table(self, copied_keys: frozenset[str] = frozenset()) -> bool:
        """The vendor has announced `copied_keys` as copies of earlier files. Returns true if a decision was needed."""
        decisions, options = dict[str, str](), list[str]()
        day_options, named_days = list[str](), set[date]()
        named_keys = set[str]()
        for attempt_index in range(MAX_REFRESH_COUNT):
            arguments = [*day_options, *options, *(f"{option}={key}" for key, option in decisions.items())]
            versions = self.list_versions()
            process = self.run_command("refresh", "table", "refresh", "t", *arguments, check=False)
            if process.returncode == 0:
                accepted_keys = {key for key in named_keys if decisions.get(key) != "--retire"}
                self.repeat_cancellations([file for key, file in self.vendor.files.items() if key in accepted_keys])
                self.stores_day_column |= bool(day_options)
                return attempt_index > len(day_options)
            if self.list_versions() != versions:
                raise ViolationError("a refused refresh has committed a version")
            keys = list[str]()
            if "`--day-column COLUMN`" in process.stderr:
                if day_options or self.stores_day_column or self.vendor.has_date_directory:
                    raise ViolationError("the refresh asks for a day column that is known")
                self.counts["decision about the day column", "succeeded"] += 1
                day_options = [f"--day-column={'ts' if 'ym=' in self.vendor.layout else self.partition_column}"]
            elif keys := parse_keys(process.stderr, "the new files KEYS may repeat rows"):
                self.counts["decision about new files", "succeeded"] += 1
                # Without `--missing-files drop`, an operator who overlooks this sentence gets another error.
                if "does not keep the rows of" in process.stderr and (options or self.random.random() < 0.5):
                    copied_keys = frozenset()
                self.decide_new_files([self.vendor.files[key] for key in keys], copied_keys, decisions)
            elif keys := parse_keys(process.stderr, "the retired files KEYS may belong with"):
                self.counts["decision about retired files", "succeeded"] += 1
                named_days |= {self.vendor.days_by_key[key] for key in keys}
                if len(named_days) > 1 and self.vendor.has_date_directory:
                    raise ViolationError(f"the change of one day needs decisions about the days {named_days}")
                decisions |= {key: "--accept" if self.is_needed(key) else "--retire" for key in keys}
            elif keys := parse_keys(process.stderr, "`--retire` skips KEYS, and this refresh removes"):
                self.counts["decision about removed rows", "succeeded"] += 1
                needed_keys = list(filter(self.is_needed, keys))
                decisions |= dict.fromkeys(needed_keys, "--accept")
                options = options if needed_keys else ["--missing-files=drop"]
            elif keys := parse_keys(process.stderr, "now missing or overwritten: KEYS"):
                if not self.has_ended_promotion:
                    raise ViolationError("no restore has ended a promotion")
                self.counts["decision about unpromoted files", "succeeded"] += 1
                decisions |= {key: "--accept" for key in keys if key in self.vendor.files}
                options = options if self.vendor.files.keys() >= set(keys) else ["--missing-files=drop"]
            elif "sorted are missing" in process.stderr:
                self.counts["decision about missing files", "succeeded"] += 1
                options = ["--missing-files=drop"]
            else:
                raise ViolationError("the manual has no remedy for this error")
            named_keys.update(keys)
        raise ViolationError(f"the refresh still fails after attempt_count={MAX_REFRESH_COUNT}")

    def undo_promotion(self) -> None:
        """Promotes the parts with missing sources, and restores the version before."""
        expected_rows = self.query_rows()
        process = self.run_command("promote", "table", "promote", "t", check=False)
        if process.returncode == 0 and "promoted 1 part" in process.stderr:
            self.run_command("restore", "table", "restore", "t", f"--dataset-version={int(process.stdout) - 1}")
            self.has_ended_promotion = True
        if self.query_rows() != expected_rows:
            raise ViolationError("a promotion and its restore have changed the rows")

    def optimize_table(self) -> None:
        order = ["--partition-by", self.partition_column, "--sort-by", self.sort_columns]
        self.run_command("optimize", "table", "optimize", "t", *order)

    def promote_day(self, day: date, is_delivery_complete: bool) -> bool:
        """Returns false if the promotion must wait for the rest of a delivery."""
        partition = f"{self.partition_column}={self.vendor.format_partition_value(day)}"
        arguments = ["table", "promote", "t", "--partition", partition]
        process = self.run_command("promote", *arguments, check=False)
        if keys := parse_keys(process.stderr, "the files KEYS may be several deliveries"):
            if not is_delivery_complete:
                return False
            self.run_command("promote", *arguments, *(f"--accept={key}" for key in keys))
        elif process.returncode:
            raise ViolationError("the promotion failed")
        self.promoted_rows.update(row for row in self.query_rows() if row.day == day)
        return True
