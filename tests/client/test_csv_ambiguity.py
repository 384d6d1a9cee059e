"""CSV files that could be misread."""

import json

import pytest


def run_on_csv(cloud, tmp_path, contents):
    (tmp_path / "t.csv").write_text(contents)
    arguments = ["FROM t", f"--table=t={tmp_path}/t.csv", f"--output={tmp_path}/rows.jsonl"]
    return cloud.run_command("query", *arguments, check=False)


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        ('v\n1\n""\n\n2\n', [1, None, 2]),
        ('k,v\n1,x\n,\n"",""\n', ["x", None]),
        ('k,v\n1," x "\n2, y \n3," "\n', [" x ", "y", " "]),
        ('k,v\n1," 1,234.50 "\n2," "\n', [1234.5, None]),
        ('k, v\n1, "A, ""B"""\n2, "C\nD" \n', ['A, "B"', "C\nD"]),
        ('k,v\n1,5" disk\n', ['5" disk']),
        ("k,v\n1,900\n2,1 000\n", [900, 1000]),
        ("k;v\n1;900\n2;1.234.567\n", [900, 1234567]),
        ("k;v\n1;1'234.5\n", [1234.5]),
        ('k,v\n1,1234.5\n2,"2,000.25"\n', [1234.5, 2000.25]),
        ("k;v\n2,25;1,125\n", [1.125]),
        ("k|v\n12|101.250\n", [101.25]),
        ('k,v\n"12,37",101.250\n', [101.25]),
        ("k;v\n1;192.168.100.200\n", ["192.168.100.200"]),
        ("k,v\n1,2026-01-05 9:30:00\n2,2026-1-5 15:59\n", ["2026-01-05T09:30:00", "2026-01-05T15:59:00"]),
        ("k,v\n1,5 Jan 2026 9:30\n", ["2026-01-05T09:30:00"]),
        ("k,v\n1,45:10\n", ["45:10"]),
        ("k,v\n1,2026-01-05\n2,0000-00-00\n", ["2026-01-05", "0000-00-00"]),
        ("v,k\nShell,1\nTotal,2\nBP,3\n", ["Shell", "Total", "BP"]),
        ("v,k\nTotal,1\nPrice,2\nTotal,3\n", ["Total", "Price", "Total"]),
        ("sep=,\nv\n12;37\n", ["12;37"]),
    ],
)
def test_csv_column_has_its_values(tables, tmp_path, contents, expected):
    completed = run_on_csv(tables, tmp_path, contents)
    assert completed.returncode == 0, completed.stderr
    assert [json.loads(line)["v"] for line in (tmp_path / "rows.jsonl").read_text().splitlines()] == expected


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        ("codes|price\n12,37|101.250\n14|99.500\n", "`101.250` may mean thousands or decimals"),
        ("codes;price\n12,37;101.250\n", "`101.250` may mean thousands or decimals"),
        ("codes\tsize\n12,37\t1,500\n", "`1,500` may mean thousands or decimals"),
        ("codes|price\n12,37|101.25\n", "`12,37` may be a number or a list"),
        ("k,v\nA,100\nB,200\nTotal,300\n", "line 4 is a row of totals"),
        ("k,v\nTotal:,300\nA,100\nB,200\n", "line 2 is a row of totals"),
        ("k,side,v\nA,B,100\nGrand Total,,100\nC,S,1\n", "line 3 is a row of totals"),
        ("id,k,v\n1,A,100\n2,Totals,100\n", "line 3 is a row of totals"),
        ("Orders\nk;v\nA;100\n", "delete any title"),
        ("Orders\nJanuary\nk\tv\nA\t100\n", "delete any title"),
        ("price, EUR;size\n1,5;2\n", "both ',' and ';' split its lines"),
        ('k,v\n1,"A" shares\n', "text after its closing quote"),
        ("k,v\n1,25-Jan-26\n", "`25-Jan-26` are ambiguous"),
        ("k,v\n1,2026-01-05 09:30 PM\n", "times with 24 hours"),
        ("k,v\n1,9:30 AM\n", "times with 24 hours"),
        ("k,v\n1,2026-01-05\n2,1/15/2026\n", "`1/15/2026` are ambiguous, invalid or of several formats"),
    ],
)
def test_csv_with_two_readings_is_refused_with_its_cause(tables, tmp_path, contents, message):
    completed = run_on_csv(tables, tmp_path, contents)
    assert completed.returncode == 1 and message in completed.stderr
