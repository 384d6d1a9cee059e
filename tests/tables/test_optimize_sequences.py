"""Seeded sequences of file changes and table commands. The catalog crate's model test runs many more."""

import os
from random import Random

import pyarrow as pa
import pytest

from tests.support.optimized_tables import OPTIMIZE_BY_DAY, Table

SEEDS = range(int(os.environ.get("COLDQ_OPTIMIZE_SEED_COUNT", "6")))
OPERATION_COUNT = 24


class Sequence:
    """Random operations on an optimized table, and on a control that has the same files and is never optimized.

    The control's directory keeps each file that the optimized table has retired, under another name.
    """

    def __init__(self, cloud, seed):
        self.random, self.optimized, self.control = Random(seed), Table(cloud), Table(cloud)
        self.has_directories = seed % 3 > 0
        self.files, self.base_files, self.retired_files = {}, {}, []
        self.next_id, self.log, self.retired_copies = 0, [], {}
        self.has_promoted_double = False

    def create_rows(self, day):
        self.next_id += 2
        price_type = self.random.choice([pa.int32(), pa.int32(), pa.float64()])
        prices = [16777217, 3] if price_type == pa.int32() else [16777217.25, 0.5]
        columns = {"id": [self.next_id, self.next_id + 1], "price": pa.array(prices, price_type)}
        columns |= {"note": ["a", None]} if self.random.random() < 0.2 else {}
        return columns if self.has_directories else {**columns, "day": [int(day)] * 2}

    def choose_name(self):
        day = self.random.choice(["10", "11", "12", "13", "14", "09"])
        venue = self.random.choice(["", "", "", "venue=A/", "venue=B/"])
        return day, f"day={day}/{venue}" * self.has_directories + f"{self.random.randrange(4)}.parquet"

    def put_file(self, name, rows):
        self.log.append(f"put {name} ids={rows['id']}")
        self.files[name] = rows
        self.optimized.put_file(name, **rows)

    def upload_file(self):
        day, name = self.choose_name()
        self.put_file(name, self.create_rows(day))

    def copy_file(self):
        self.put_file(self.choose_name()[1], self.files[self.random.choice(sorted(self.files))])

    def delete_file(self, name):
        self.log.append(f"delete {name}")
        del self.files[name]
        self.optimized.delete_file(name)

    def delete_random_file(self):
        if len(self.files) > 1:
            self.delete_file(self.random.choice(sorted(self.files)))

    def compact_day(self):
        days = {name: rows["day"][0] if "day" in rows else name.split("/")[0] for name, rows in self.files.items()}
        day = days[self.random.choice(sorted(days))]
        names = sorted(name for name in days if days[name] == day)
        rows = pa.concat_tables([pa.table(self.files[name]) for name in names], promote_options="permissive")
        target = self.random.choice([*names, f"{day}/" * self.has_directories + f"compacted-{self.next_id}.parquet"])
        self.put_file(target, {**rows.to_pydict(), "price": rows["price"].combine_chunks()})
        if self.random.random() < 0.5:
            self.refresh_tables()
        for name in set(names) - {target}:
            self.delete_file(name)
        self.refresh_tables()

    def declare_type(self):
        # A promoted file keeps the values that a declared type has rounded.
        price_type = self.random.choice(["price=FLOAT", "price=DOUBLE"])
        self.refresh_tables("--type", "id=DECIMAL(12,1)" if self.retired_copies else price_type)

    def insert_row(self):
        self.next_id += 2
        sql = f"INSERT INTO t (id, price, day) VALUES ({self.next_id}, 7, '{self.random.randrange(10, 16)}')"
        self.log.append(sql)
        self.optimized.run_sql(sql)
        self.control.run_sql(sql)
        if all(self.files.get(name) == rows for name, rows in self.base_files.items()):
            self.compare_tables()

    def optimize_table(self):
        self.refresh_tables()
        arguments = self.random.choice([OPTIMIZE_BY_DAY] * 3 + [("--partition-by", "day", "--sort-by", "price")])
        self.log.append(f"optimize {arguments}")
        self.optimized.optimize_files(*arguments)
        self.optimized.cloud.run_command("gc", "--version-retention", "0s")
        self.compare_tables()

    def promote_table(self):
        self.optimize_table()
        self.has_promoted_double |= self.control.cloud.run_query("SELECT price FROM t").table["price"].type == "double"
        self.log.append(self.optimized.promote_parts("--all", "--accept", f"{self.optimized.url}/").stderr)
        for name, rows in self.base_files.items():
            self.retired_files.append((name, rows))
            copy_name = f"{name}.{len(self.log)}.parquet"
            self.retired_copies[copy_name] = rows
            self.control.put_file(copy_name, **rows)
        self.refresh_tables()

    def refresh_tables(self, *arguments):
        files = {name: rows for name, rows in self.files.items() if (name, rows) not in self.retired_files}
        for name in set(self.base_files) - set(files):
            self.control.delete_file(name)
        for name, rows in files.items():
            self.control.put_file(name, **rows)
        # An inserted BIGINT conflicts with the directory `day=09`.
        if "schema conflict" in self.control.add_files(*arguments, check=False).stderr:
            arguments += ("--type", "day=VARCHAR")
            self.control.add_files(*arguments)
        choices = ("--missing-files", "drop", "--accept", f"{self.optimized.url}/")
        process = self.optimized.add_files(*choices, *arguments, check=False)
        self.log.append(f"refresh {arguments}: {process.stderr}")
        self.base_files, self.retired_files = files, [pair for pair in self.retired_files if pair[0] not in files]
        if process.returncode:
            assert "`venue` would become a partition column" in process.stderr
            assert any("venue=" in name for name in self.retired_copies)
            assert "venue" not in self.optimized.cloud.run_query("FROM t").table.column_names
            self.recreate_tables()
        self.compare_tables()

    def recreate_tables(self):
        """Starts again from the originals of the promoted rows."""
        self.files = self.base_files | self.retired_copies
        self.base_files, self.retired_files, self.retired_copies = {}, [], {}
        self.has_promoted_double = False
        self.optimized, self.control = Table(self.optimized.cloud), Table(self.control.cloud)
        for name, rows in self.files.items():
            self.optimized.put_file(name, **rows)
        self.refresh_tables()

    def compare_tables(self):
        actual, expected = (table.cloud.run_query("FROM t").table for table in (self.optimized, self.control))
        names = sorted(expected.column_names)
        assert sorted(actual.column_names) == names
        if self.has_promoted_double and actual.schema.field("price").type == pa.float64():
            # A file that was promoted as DOUBLE keeps its type after the last file that needed it is gone.
            expected = expected.drop_columns("price").append_column("price", expected["price"].cast(pa.float64()))
        assert actual.select(names).schema == expected.select(names).schema
        assert sorted(map(str, actual.select(names).to_pylist())) == sorted(
            map(str, expected.select(names).to_pylist())
        )


@pytest.mark.parametrize("seed", SEEDS)
def test_optimized_table_equals_the_table_without_parts(cloud, seed):
    sequence = Sequence(cloud, seed)
    weights = {
        sequence.upload_file: 7,
        sequence.delete_random_file: 3,
        sequence.compact_day: 1,
        sequence.copy_file: 2,
        sequence.declare_type: 1,
        sequence.insert_row: 2,
        sequence.optimize_table: 4,
        sequence.promote_table: 1,
        sequence.refresh_tables: 2,
    }
    try:
        sequence.upload_file()
        sequence.refresh_tables()
        for run_operation in sequence.random.choices(list(weights), list(weights.values()), k=OPERATION_COUNT):
            run_operation()
        sequence.refresh_tables()
    finally:
        print(*sequence.log, sep="\n")
