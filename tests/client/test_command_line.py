"""Output formats, SQL files, saved results, cancellation and cost control of the command line."""

import csv
import io
import json
import re
import signal
from collections import Counter
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from pyarrow import parquet

from benchmarks.cost_accuracy import read_metered_usage
from harness.cloud import start_cloud
from harness.dataset import load_dataset
from harness.process import get_binary_path, run_coldq, wait_until

SAMPLES_SQL = "SELECT * FROM samples ORDER BY id"


def read_history(cloud):
    entries = json.loads(cloud.run_command("history", "--format", "json", "--limit", 1000).stdout)
    return {entry["query_id"]: entry for entry in entries}


def parse_query_id(stderr):
    return re.match(r"query ([0-9a-f]{24})\n", stderr)[1]


@pytest.mark.parametrize(
    ("extension", "read_table"),
    [("parquet", parquet.read_table), ("arrow", lambda path: pa.ipc.open_file(path).read_all())],
)
def test_binary_output_keeps_types_and_values(tables, samples, tmp_path, extension, read_table):
    completed = tables.run_command("query", SAMPLES_SQL, "--output", tmp_path / f"rows.{extension}")
    assert read_table(tmp_path / f"rows.{extension}").equals(samples)
    assert completed.stdout == ""
    assert [path.name for path in tmp_path.iterdir()] == [f"rows.{extension}"]


def test_csv_on_stdout_distinguishes_null_from_empty_text(tables):
    assert tables.run_command("query", SAMPLES_SQL).stdout == (
        "id,ts,price,size,note,ratio\n"
        '1,2026-01-05T14:30:00.123456789Z,12345678901234.5678,4611686018427387905,"a,""b""\nc",0.1\n'
        '2,1970-01-01T00:00:00.000000001Z,-0.0001,,"",inf\n'
        "3,,,-1,,\n"
        "4,1970-01-01T00:00:00Z,0.0000,0,\x1b[31mé,-2.5\n"
    )


def test_json_keeps_digits_infinities_and_repeated_names(tables):
    sql = "SELECT price, price, ratio, note FROM samples WHERE id < 4 ORDER BY id"
    rows = json.loads(tables.run_command("query", sql, "--format", "json").stdout, parse_float=Decimal)
    assert rows[0] == {
        "price": Decimal("12345678901234.5678"),
        "price_1": rows[0]["price"],
        "ratio": Decimal("0.1"),
        "note": 'a,"b"\nc',
    }
    assert [row["ratio"] for row in rows[1:]] == ["Infinity", None]
    lines = tables.run_command("query", sql, "--format", "jsonl").stdout.splitlines()
    assert [json.loads(line, parse_float=Decimal) for line in lines] == rows


def test_table_escapes_control_characters_and_says_that_it_is_cut(tables):
    sql = "SELECT id, note FROM samples ORDER BY id DESC"
    assert tables.run_command("query", sql, "--format", "table", "--max-rows", 2).stdout.splitlines() == [
        "┌────┬─────────────┐",
        "│ id │ note        │",
        "├────┼─────────────┤",
        "│  4 │ \\u{1b}[31mé │",
        "│  3 │ NULL        │",
        "└────┴─────────────┘",
        "the first 2 of 4 rows; see --max-rows",
    ]


@pytest.mark.parametrize(("format_name", "expected"), [("csv", "id\n"), ("json", "[\n]\n"), ("jsonl", "")])
def test_empty_result_is_a_valid_document(tables, format_name, expected):
    assert (
        tables.run_command("query", "SELECT id FROM samples WHERE id < 0", "--format", format_name).stdout == expected
    )


@pytest.mark.parametrize("worker_count", [4, 32])
def test_result_of_many_files_keeps_its_order(tables, worker_count):
    sql = "SELECT n FROM numbers ORDER BY n DESC"
    expected = list(range(199_999, -1, -1))
    result = tables.run_query(sql, worker_count=worker_count)
    assert result.table["n"].to_pylist() == expected
    assert list(map(int, tables.run_command("result", result.statistics["query_id"]).stdout.split()[1:])) == expected


def test_closed_stdout_is_not_an_error(start_process):
    process = start_process(get_binary_path(), "query", "SELECT n FROM numbers")
    assert process.stdout.readline() == "n\n"
    process.stdout.close()
    assert process.wait(timeout=120) == 0


def test_argument_that_starts_with_a_comment_is_sql(tables):
    assert tables.run_command("query", "--workers", 1, "--a note\nSELECT 1 AS a").stdout == "a\n1\n"


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--worker", "3", "SELECT 1"], "'--workers'"),
        (["--dryrun", "SELECT 1"], "'--dry-run'"),
        (["spreads.sql"], "--file spreads.sql"),
    ],
)
def test_mistaken_argument_is_named_with_its_correction(tables, arguments, expected_text):
    completed = tables.run_command("query", *arguments, check=False)
    assert completed.returncode == 2 and expected_text in completed.stderr


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_sql_file_with_bom_crlf_and_comments_gives_the_same_rows(tables, tmp_path, encoding):
    sql = "-- a; note\r\nSELECT 'é\r\nx' AS text /* ; */\r\nFROM samples WHERE id = 1;\r\n-- end"
    (tmp_path / "query.sql").write_bytes(sql.encode(encoding))
    completed = tables.run_command("query", "--file", tmp_path / "query.sql", "--format", "json")
    assert json.loads(completed.stdout) == [{"text": "é\nx"}]


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--output", "rows.xlsx"], "no known extension"),
        (["--output", "missing/rows.csv"], "its directory does not exist"),
        (["--stats", "missing/stats.json"], "its directory does not exist"),
        (["--output", ".", "--format", "csv"], "not a regular file"),
        (["--max-cost", "nan"], "number of dollars"),
        (["--workers", "0"], "between 1 and"),
        (["--dataset-version", "99"], "99"),
        (["--time-zone", "Mars/Olympus"], "Mars/Olympus"),
    ],
)
def test_invalid_option_is_refused_before_launch(tables, tmp_path, monkeypatch, arguments, expected_text):
    monkeypatch.chdir(tmp_path)
    query_count = len(read_history(tables))
    completed = tables.run_command("query", SAMPLES_SQL, *arguments, check=False)
    assert completed.returncode != 0 and expected_text in completed.stderr
    assert len(read_history(tables)) == query_count


def test_failed_query_keeps_an_existing_output_file(tables, tmp_path):
    (tmp_path / "rows.csv").write_text("earlier rows")
    sql = "SELECT note::INTEGER FROM samples"
    completed = tables.run_command("query", sql, "--output", tmp_path / "rows.csv", check=False)
    assert completed.returncode == 1
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier rows"]
    assert read_history(tables)[parse_query_id(completed.stderr)]["status"] == "failed"


def test_detached_result_is_listed_queried_and_readable_as_parquet(tables, samples, tmp_path):
    variables = {**tables.variables, "COLDQ_USER": "analyst"}
    query_id = run_coldq("query", SAMPLES_SQL, "--detach", variables=variables).stdout.strip()
    tables.run_command("result", query_id, "--output", tmp_path / "rows.parquet")
    assert parquet.read_table(tmp_path / "rows.parquet").equals(samples)

    entry = read_history(tables)[query_id]
    assert [entry[name] for name in ("user", "sql", "status", "row_count")] == ["analyst", SAMPLES_SQL, "succeeded", 4]
    assert entry["dataset_version"] == 1 and entry["cost_dollars"] > 0
    assert tables.run_query(f"SELECT * FROM result_{query_id} ORDER BY id").table.equals(samples)

    paths = []
    for url in tables.run_command("result", query_id, "--urls").stdout.split():
        paths.append(str(tmp_path / f"part-{len(paths)}.parquet"))
        tables.create_client().download_file(*url.removeprefix("s3://").split("/", 1), paths[-1])
    assert duckdb.read_parquet(paths).project("id, price").fetchall() == list(
        zip(samples["id"].to_pylist(), samples["price"].to_pylist(), strict=True)
    )


def test_interrupt_cancels_the_query_and_leaves_no_file(tables, start_process, endless_sql, tmp_path):
    process = start_process(get_binary_path(), "query", endless_sql, "--workers", 2, "--output", tmp_path / "rows.csv")
    query_id = parse_query_id(process.stderr.readline())
    process.send_signal(signal.SIGINT)
    assert process.wait(timeout=60) == 130
    assert "cancelled" in process.stderr.read()
    assert read_history(tables)[query_id]["status"] == "cancelled"
    assert list(tmp_path.iterdir()) == []
    wait_until(lambda: tables.get_status()["running_worker_count"] == 0, "the workers have exited", 30)


def test_cancel_stops_a_running_query_and_spares_a_finished_one(tables, endless_sql):
    query_id = tables.run_command("query", endless_sql, "--workers", 2, "--detach").stdout.strip()
    tables.run_command("cancel", query_id)
    assert "cancelled" in tables.run_command("result", query_id, check=False).stderr

    query_id = tables.run_query(SAMPLES_SQL).statistics["query_id"]
    assert "already succeeded" in tables.run_command("cancel", query_id, check=False).stderr
    tables.run_command("gc")
    assert len(list(csv.reader(io.StringIO(tables.run_command("result", query_id).stdout)))) == 5


def test_dry_run_and_refusal_launch_nothing(tables, tmp_path):
    sql, query_count = "SELECT sum(n) FROM numbers", len(read_history(tables))
    completed = tables.run_command("query", sql, "--workers", 4, "--dry-run", "--stats", tmp_path / "estimate.json")
    estimate = json.loads((tmp_path / "estimate.json").read_text())
    assert re.fullmatch(r".* to scan, .*4 workers, [\d.]+ s, \$[\d.]+\n", completed.stdout)
    assert estimate["worker_count"] == 4 and estimate["bytes_scanned"] > 0

    refusal = tables.run_command("query", sql, "--workers", 4, "--max-cost", estimate["cost_dollars"] / 2, check=False)
    assert refusal.returncode == 1
    assert completed.stdout.strip() in refusal.stderr and "--max-cost" in refusal.stderr
    assert len(read_history(tables)) == query_count


def test_small_limit_with_a_filter_is_not_refused_for_the_cost_of_a_whole_scan(tables):
    sql = "SELECT n FROM numbers WHERE n % 2 = 1 LIMIT {}"
    max_cost = tables.estimate_query(sql.format(10), "--workers", 4)["cost_dollars"] / 10
    for row_count, is_launched in [(10, True), (10**9, False)]:
        query_count = len(read_history(tables))
        tables.run_command("query", sql.format(row_count), "--workers", 4, "--max-cost", max_cost, check=False)
        assert len(read_history(tables)) == query_count + is_launched


def test_default_limit_refuses_a_runaway_query(tables):
    sql = "SELECT sum(a.n * b.n % 7 + c.n) FROM numbers a, numbers b, numbers c"
    assert "exceeds the limit of $5.00" in tables.run_command("query", sql, check=False).stderr


def test_query_that_passes_the_limit_while_running_is_stopped(tables, tmp_path):
    # The planner does not know that these functions take milliseconds for each row.
    sql = "SELECT sum(levenshtein(repeat(n::VARCHAR, 200), repeat((7 * n)::VARCHAR, 200))) FROM numbers"
    tables.run_command("query", sql, "--workers", 2, "--dry-run", "--stats", tmp_path / "estimate.json")
    max_cost = json.loads((tmp_path / "estimate.json").read_text())["cost_dollars"] * 1.2
    completed = tables.run_command("query", sql, "--workers", 2, "--max-cost", max_cost, check=False)
    assert "--max-cost" in completed.stderr
    assert read_history(tables)[parse_query_id(completed.stderr)]["status"] == "over cost limit"


def test_explain_launches_nothing_and_explain_analyze_reports_each_stage(tables, tmp_path):
    sql = "SELECT n % 1000 AS k, count(*) FROM numbers WHERE '</script><img src=x>' <> '' GROUP BY k"
    query_count = len(read_history(tables))
    plan = tables.run_command("query", f"EXPLAIN {sql}", "--workers", 4).stdout
    assert "task_count=4" in plan and "Estimate: " in plan
    assert len(read_history(tables)) == query_count

    page_path = tmp_path / "timeline.html"
    analysis = tables.run_command("query", f"EXPLAIN ANALYZE {sql}", "--workers", 4, "--timeline", page_path).stdout
    assert analysis.startswith(plan) and "Actual: 1,000 rows" in analysis
    assert all(word in analysis for word in ("row skew", "backups", "throttled"))
    page = page_path.read_text()
    data = json.loads(re.search(r'<script id="data"[^>]*>(.*?)</script>', page)[1])
    assert data["sql"].endswith(sql) and "<img" not in page
    assert {attempt["task_index"] for attempt in data["attempts"] if attempt["stage_index"] == 0} == {0, 1, 2, 3}


COST_QUERIES = [
    ("SELECT sum(levenshtein(ts::VARCHAR, venue_ts::VARCHAR)) FROM quotes", 4),
    ("SELECT venue, count(DISTINCT venue_ts) FROM quotes GROUP BY venue", 16),
    ("SELECT symbol, sum(size) FROM trades GROUP BY symbol", 8),
    ("SELECT avg(q.bid) FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts", 40),
    ("SELECT max(price) FROM trades WHERE size % 7 = 1", None),
]


def test_reported_cost_is_within_a_tenth_of_the_metered_cost(tick_directories, tmp_path):
    reported_dollars, metered_dollars = Counter(), Counter()
    with start_cloud(tmp_path, profile="fault-free") as cloud:
        cloud = load_dataset(cloud, tick_directories["sorted"]).cloud
        for sql, worker_count in COST_QUERIES * 5:
            initial_dollars = read_metered_usage(cloud)["cost_dollars"]
            reported_dollars[sql] += cloud.run_query(sql, worker_count=worker_count).statistics["cost_dollars"]
            metered_dollars[sql] += read_metered_usage(cloud)["cost_dollars"] - initial_dollars
    assert reported_dollars.total() == pytest.approx(metered_dollars.total(), rel=0.1)
    # One PUT of a look-up's second invocation is an eighth of its cost, and is sent after the outcome or not at all.
    ratios = {sql: reported_dollars[sql] / metered_dollars[sql] for sql, worker_count in COST_QUERIES if worker_count}
    assert ratios == pytest.approx(dict.fromkeys(ratios, 1), abs=0.1)


def test_demo_runs_its_queries_and_removes_its_directory(tmp_path):
    completed = run_coldq("demo", "--quotes-per-day", 200_000, variables={"TMPDIR": str(tmp_path)})
    assert completed.stderr.count("5 rows in ") == 3
    assert "effective_spread" in completed.stdout
    assert list(tmp_path.iterdir()) == []
