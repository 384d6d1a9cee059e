"""Different values have different texts in CSV and JSON."""

import csv
import json


def test_csv_quotes_strings_inside_nested_values(cloud):
    lists = "(['a, b']), (['a', 'b']), (['NULL']), ([NULL]), (['']), ([]), (['it''s'])"
    sql = f"SELECT codes, codes::VARCHAR, {{'c': codes}}, MAP {{'k,': 'x=y'}} FROM (VALUES {lists}) t(codes)"
    rows = list(csv.reader(cloud.run_command("query", "--format", "csv", sql).stdout.splitlines()[1:]))
    assert len(rows) == 7
    assert [[row[0], *row[2:]] for row in rows] == [[row[1], f"{{c: {row[1]}}}", "{'k,': 'x=y'}"] for row in rows]


def test_end_of_day_is_formatted(cloud):
    sql = "SELECT t, ['a, b'] AS codes FROM (VALUES (TIME '24:00:00'), (TIME '09:30:00')) v(t)"
    rows = json.loads(cloud.run_command("query", "--format", "json", sql).stdout)
    assert rows == [{"t": time, "codes": ["a, b"]} for time in ("24:00:00", "09:30:00")]
