"""Known issues at the start of a command."""

import pytest

from harness.process import CommandError


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the label could be a zone or PM")
def test_timestamps_with_a_label_are_text(cloud, tmp_path):
    (tmp_path / "rows.csv").write_text("k,v\n1,2026-01-15T09:30:00 EOD\n")
    assert "EOD" in cloud.run_command("query", "--table", f"t={tmp_path}/rows.csv", "FROM t").stdout
