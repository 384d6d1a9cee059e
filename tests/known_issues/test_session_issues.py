"""Known issues of temporary definitions."""

import pytest


@pytest.mark.xfail(strict=True, reason="a variable is inlined, and its subquery is not a constant")
def test_variable_from_subquery_is_constant_argument_in_its_text(cloud):
    text = "SET VARIABLE q = (SELECT 0.5); SELECT quantile_disc(range, getvariable('q')) AS n FROM range(3)"
    assert cloud.run_command("query", text).stdout == "n\n1\n"


@pytest.mark.xfail(strict=True, reason="scalar and table macros share one namespace")
def test_table_macro_does_not_replace_scalar_macro(cloud):
    text = "CREATE MACRO f(x) AS x + 1; CREATE OR REPLACE MACRO f(x) AS TABLE SELECT x AS n; SELECT f(n) AS n FROM f(1)"
    assert cloud.run_command("query", text).stdout == "n\n2\n"
