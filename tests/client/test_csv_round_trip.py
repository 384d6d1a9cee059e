"""coldq reads the CSV files that it writes."""


def test_one_column_file_keeps_its_null_rows(cloud, tmp_path):
    cloud.run_command("query", "FROM (VALUES (1), (NULL), (3), (NULL)) v(x)", f"--output={tmp_path}/t.csv")
    completed = cloud.run_command("query", "SELECT count(*), count(x), sum(x) FROM t", f"--table=t={tmp_path}/t.csv")
    assert completed.stdout.splitlines()[1:] == ["4,2,4"]
