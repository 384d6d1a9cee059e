"""A plan has the literals and names of other users' views."""

import pytest


@pytest.mark.parametrize("keyword", ["EXPLAIN", "EXPLAIN ANALYZE"])
def test_plan_escapes_the_control_characters_of_a_view(cloud, tmp_path, keyword):
    cloud = cloud.with_catalog(f"catalogs/{tmp_path.name}")
    cloud.run_command("query", "CREATE VIEW labels AS SELECT range || '\x1b[2J\x9b' AS \"a\x07\" FROM range(3)")
    plan = cloud.run_command("query", f"{keyword} FROM labels").stdout
    assert r"\u{1b}[2J\u{9b}" in plan and not set(plan) & set("\x1b\x9b\x07")
