"""One seeded sequence of nights. After each, the table must have exactly the vendor's true rows."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from datetime import date
from random import Random
from uuid import uuid4

from checks.deliveries.operator import Operator
from checks.deliveries.vendor import EXCHANGES, LAYOUTS, File, Vendor
from checks.tables.sequence import ViolationError
from harness.cloud import Cloud


class Sequence:
    def __init__(self, cloud: Cloud, seed: int) -> None:
        self.random, prefix = Random(seed), f"sequence-{uuid4().hex[:8]}"
        self.vendor = Vendor(cloud, f"{prefix}/t/", LAYOUTS[seed % len(LAYOUTS)], self.random)
        self.operator = Operator(cloud.with_catalog(f"{prefix}/coldq"), self.vendor, self.random)
        self.url = f"s3://{cloud.bucket}/{self.vendor.prefix}"
        self.log, self.counts = self.operator.log, self.operator.counts
        self.sorts_nightly = self.random.random() < 0.6
        self.days: list[date] = []

    def choose_day(self) -> date:
        """Most changes are of the first day, so that they meet each other's results."""
        return self.days[0] if self.random.random() < 0.75 else self.random.choice(self.days)

    def choose_files(self) -> list[File]:
        files = self.vendor.list_files(self.choose_day())
        return self.random.sample(files, self.random.choice([1, len(files)]))

    def run_nightly_job(self, copied_keys: frozenset[str] = frozenset()) -> bool:
        """Returns true if a decision was needed."""
        needs_decision = self.operator.refresh_table(copied_keys)
        if self.sorts_nightly:
            self.operator.optimize_table()
        return needs_decision

    def deliver_day(self) -> None:
        self.days.append(self.vendor.deliver_day())
        if self.run_nightly_job():
            raise ViolationError("an ordinary night needed a decision")

    def deliver_late_file(self) -> None:
        exchange, hour = self.random.choice(EXCHANGES), self.random.choice([9, 17])
        self.vendor.upload_file(self.vendor.create_file(self.choose_day(), exchange, hour))
        self.run_nightly_job()

    def cancel_row(self) -> None:
        rows = self.vendor.list_true_rows(self.vendor.list_files(self.choose_day()))
        if len(rows) > 1:
            self.vendor.cancelled_ids.add(row_id := self.random.choice(rows).id)
            self.operator.delete_rows({row_id})

    def deliver_again(self, changed_files: list[File]) -> None:
        """Uploads all files of their day, of which the others keep their bytes."""
        for file in [*self.vendor.list_files(changed_files[0].day), *changed_files]:
            self.vendor.upload_file(file)
        self.run_nightly_job()

    def correct_in_place(self) -> None:
        self.deliver_again([self.vendor.correct_file(file) for file in self.choose_files()])

    def revert_correction(self) -> None:
        files = [replace(file.previous, name=file.name) for file in self.vendor.files.values() if file.previous]
        if files:
            self.deliver_again([self.random.choice(files)])
        else:
            self.correct_in_place()

    def correct_under_new_names(self) -> None:
        changed_files = []
        for file in self.choose_files():
            self.vendor.invalidate_file(file)
            self.vendor.delete_object(file)
            changed_files.append(self.vendor.rename_file(self.vendor.correct_file(file)))
        self.deliver_again(changed_files)

    def supersede_file(self) -> None:
        """The wrong file stays in its directory, so the operator deletes the day first."""
        file = self.choose_files()[0]
        correction = self.vendor.rename_file(self.vendor.correct_file(file))
        # The operator would accept nothing, so no refresh would ask about the day's other files.
        if not self.vendor.list_true_rows([correction]):
            return
        self.operator.delete_day(file.day)
        self.vendor.invalidate_file(file)
        self.deliver_again([correction])

    def reissue_with_other_times(self) -> None:
        """The operator promotes the outdated file by mistake, and undoes that."""
        file = self.choose_files()[0]
        if self.operator.promoted_rows.intersection(file.rows) or not self.vendor.list_true_rows([file]):
            return
        self.operator.optimize_table()
        self.vendor.invalidate_file(file)
        reissue = self.vendor.correct_file(replace(file, hour=file.hour // 4 * 4 + 2))
        # A reverted correction keeps its key, and so its hour if that is in the key.
        reissue = replace(reissue, previous=None if "{hour" in self.vendor.layout else file)
        self.vendor.upload_file(self.vendor.rename_file(reissue))
        if self.random.random() < 0.5:
            self.operator.refresh_table()
        self.vendor.delete_object(file)
        self.operator.undo_promotion()
        self.run_nightly_job()
        # To a refresh, a file that overlaps no deleted row has further rows.
        self.operator.repeat_cancellations([reissue])

    def withdraw_file(self) -> None:
        file = self.choose_files()[0]
        if not self.vendor.list_true_rows([other for other in self.vendor.list_files(file.day) if other != file]):
            return
        self.vendor.invalidate_file(file)
        self.vendor.delete_object(file)
        self.run_nightly_job()
        if self.operator.promoted_rows.intersection(file.rows):
            self.operator.delete_rows({row.id for row in file.rows})

    def rewrite_in_place(self) -> None:
        files = [self.vendor.encode_file(file) for file in self.choose_files()]
        for file in files:
            self.vendor.upload_file(file)
        self.run_nightly_job(frozenset(map(self.vendor.get_key, files)))

    def move_files(self) -> None:
        """The copies may have other bytes. A nightly job may run between their upload and the originals' deletion."""
        originals, keeps_bytes = self.choose_files(), self.random.random() < 0.6
        copies = [self.vendor.rename_file(file if keeps_bytes else self.vendor.encode_file(file)) for file in originals]
        copied_keys = frozenset(map(self.vendor.get_key, copies))
        steps = [(self.vendor.upload_file, copies), (self.vendor.delete_object, originals)]
        self.random.shuffle(steps)
        is_plain_move = keeps_bytes and all(self.operator.is_needed(self.vendor.get_key(file)) for file in originals)
        for file in originals:
            self.vendor.invalidate_file(file)
        for change_object, files in steps:
            for file in files:
                change_object(file)
            if files is steps[0][1] and self.random.random() < 0.6:
                self.run_nightly_job(copied_keys)
                is_plain_move = False
                if files is originals:
                    copied_keys = frozenset()
                elif self.random.random() < 0.4:
                    self.promote_day(originals[0].day, is_delivery_complete=False)
        if self.run_nightly_job(copied_keys) and is_plain_move:
            raise ViolationError("a moved file needed a decision")

    def promote_day(self, day: date | None = None, is_delivery_complete: bool = True) -> None:
        day = day or self.choose_day()
        if not self.vendor.list_true_rows(self.vendor.list_files(day)):
            return
        self.operator.optimize_table()
        if self.operator.promote_day(day, is_delivery_complete) and self.random.random() < 0.4:
            self.log.append("  the operator deletes the day's files")
            for file in self.vendor.list_files(day):
                self.vendor.delete_object(file)

    def check_rows(self) -> None:
        expected = Counter(self.vendor.list_true_rows(list(self.vendor.files.values())))
        actual = Counter(self.operator.query_rows())
        if actual != expected:
            raise ViolationError(f"missing rows: {expected - actual}; unexpected rows: {actual - expected}")

    def run_steps(self, step_count: int) -> None:
        self.days += [self.vendor.deliver_day(), self.vendor.deliver_day()]
        options = ["--missing-files=drop"] if self.random.random() < 0.3 else []
        self.operator.run_command("add", "table", "add", "t", self.url, *options)
        weights: dict[Callable[[], None], int] = {
            self.promote_day: 5,
            self.cancel_row: 4,
            self.move_files: 5,
            self.correct_in_place: 3,
            self.revert_correction: 3,
            self.correct_under_new_names: 2,
            self.supersede_file: 1,
            self.rewrite_in_place: 2,
            self.deliver_late_file: 2,
            self.withdraw_file: 1,
            self.reissue_with_other_times: 2,
            self.deliver_day: 2,
        }
        for run_step in [*self.random.choices(list(weights), list(weights.values()), k=step_count), self.deliver_day]:
            self.log.append(run_step.__name__)
            run_step()
            self.check_rows()
