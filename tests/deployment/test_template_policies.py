"""Commands under the template's IAM statements, which proxies enforce for the client and for the workers."""

import re
from fnmatch import fnmatchcase
from xml.sax.saxutils import escape, unescape

import pytest
from cfnlint.decode import cfn_yaml

from harness.objects import list_paths
from harness.process import REPOSITORY_DIRECTORY
from harness.proxied_cloud import start_proxied_cloud
from harness.proxy import Response, create_s3_error, forward_request

RESOURCES = cfn_yaml.load(str(REPOSITORY_DIRECTORY / "deploy/coldq.yaml"))["Resources"]
VALUES = {"AWS::Partition": "aws", "BucketName": "coldq", "!aws:PrincipalTag/ColdqUser": "alice"}
# coldq sends POST and DELETE for a key only in multipart uploads.
OBJECT_ACTIONS = {
    "GET": "s3:GetObject",
    "PUT": "s3:PutObject",
    "POST": "s3:PutObject",
    "DELETE": "s3:AbortMultipartUpload",
}
ANALYST = ["QueryPolicy", "AnalystPolicy"]
ROLES = {
    "worker": ["QueryPolicy", "WorkerRole"],
    "analyst": ANALYST,
    "deleter": [*ANALYST, "ResultDeleterPolicy"],
    "writer": [*ANALYST, "CatalogWriterPolicy"],
}


def resolve_patterns(value):
    """Returns the strings of an action or a resource. No parameter names any further bucket."""
    if isinstance(value, list):
        return [pattern for item in value for pattern in resolve_patterns(item)]
    if isinstance(value, str):
        return [value]
    text = value.get("Fn::Sub") or "${" + ".".join(value.get("Fn::GetAtt", [])) + "}"
    return [re.sub(r"\$\{(.*?)\}", lambda match: VALUES.get(match[1], "none"), text)]


def list_statements(role):
    properties = [RESOURCES[name]["Properties"] for name in ROLES[role]]
    policies = [policy for item in properties for policy in item.get("Policies", [item])]
    return [item for policy in policies for item in policy["PolicyDocument"]["Statement"] if "Action" in item]


def is_allowed(role, action, path, is_conditional=False):
    effects = {
        statement["Effect"]
        for statement in list_statements(role)
        if action in resolve_patterns(statement["Action"])
        and any(fnmatchcase(f"arn:aws:s3:::{path}", pattern) for pattern in resolve_patterns(statement["Resource"]))
        and (is_conditional or "Null" not in statement.get("Condition", {}))
    }
    return effects == {"Allow"}


def enforce_policies(role):
    def handle_request(request):
        if request.method == "POST" and "/" not in request.path:
            keys = map(unescape, re.findall("<Key>(.*?)</Key>", request.body.decode()))
            denied_keys = [key for key in keys if not is_allowed(role, "s3:DeleteObject", f"{request.path}/{key}")]
            errors = "".join(f"<Error><Key>{escape(key)}</Key><Code>AccessDenied</Code></Error>" for key in denied_keys)
            return (
                Response(200, f"<DeleteResult>{errors}</DeleteResult>".encode()) if errors else forward_request(request)
            )
        action = OBJECT_ACTIONS[request.method] if "/" in request.path else "s3:ListBucket"
        if is_allowed(role, action, request.path, "if-none-match" in request.headers):
            return forward_request(request)
        return create_s3_error(403, "AccessDenied")

    return handle_request


@pytest.fixture
def assume_role(tmp_path):
    """`assume_role(role)` returns a cloud whose client has that role from then on."""
    with start_proxied_cloud(tmp_path) as proxied_cloud:
        proxied_cloud.worker_proxy.handler = enforce_policies("worker")

        def assume(role):
            proxied_cloud.client_proxy.handler = enforce_policies(role)
            return proxied_cloud.cloud

        yield assume


@pytest.mark.parametrize("role", ["worker", "analyst"])
@pytest.mark.parametrize("path", ["queries/ID", "outcomes/ID", "results/ID/0.parquet", "catalog/data/A/0/B.parquet"])
def test_stored_object_cannot_be_overwritten(role, path):
    assert not is_allowed(role, "s3:PutObject", f"coldq/{path}")


def test_writer_changes_tables_and_collects_garbage(assume_role):
    cloud = assume_role("writer")
    cloud.run_command("query", "CREATE TABLE t AS FROM range(10) r(n); INSERT INTO t VALUES (10)")
    cloud.run_command("table", "optimize", "t", "--sort-by=n")
    cloud.run_command("gc", "--version-retention=0s", "--result-retention=0s")
    assert cloud.run_command("query", "SELECT sum(n) AS total FROM t").stdout == "total\n55\n"
    assert len(list_paths(cloud, "catalog/retained/")) == 1


def test_analyst_maintains_an_own_catalog_and_cannot_change_another(assume_role):
    assume_role("writer").run_command("query", "CREATE TABLE t AS FROM range(10) r(n)")
    cloud, url = assume_role("analyst"), "s3://coldq/users/alice"
    shared_paths = list_paths(cloud, "catalog/")
    statements = [
        "CREATE TABLE mine.t AS FROM t",
        "BEGIN; INSERT INTO mine.t FROM t; DELETE FROM mine.t WHERE n < 5; COMMIT",
        "CREATE MATERIALIZED VIEW mine.counts PARTITION BY n AS SELECT n, count(*) AS row_count FROM t GROUP BY n",
        "REFRESH MATERIALIZED VIEW mine.counts",
        "CREATE VIEW mine.v AS SELECT sum(row_count) AS total FROM counts JOIN memory.t USING (n)",
    ]
    cloud.run_command("query", "; ".join([f"ATTACH '{url}' AS mine", *statements]))
    cloud.run_command("table", "optimize", "t", "--sort-by=n", "--catalog", url)
    cloud.run_command("table", "restore", "t", "--dataset-version=2", "--catalog", url)
    cloud.run_command("gc", "--version-retention=0s", "--catalog", url)
    assert cloud.run_command("query", f"ATTACH '{url}' AS mine; FROM mine.v").stdout == "total\n10\n"
    for sql in [
        "INSERT INTO t VALUES (1)",
        "DROP TABLE t",
        "ATTACH 's3://coldq/users/bob'; CREATE VIEW bob.v AS FROM t",
    ]:
        assert "AccessDenied" in cloud.run_command("query", sql, check=False).stderr
    assert [path for path in list_paths(cloud, "catalog/") if "data/" not in path] == [
        path for path in shared_paths if "data/" not in path
    ]
    assert url in assume_role("writer").run_command("history").stdout


@pytest.mark.parametrize("role", ["worker", "analyst", "writer"])
def test_version_of_another_user_cannot_be_read_or_created(role):
    path = "coldq/users/bob/catalog/versions/1"
    assert not is_allowed(role, "s3:GetObject", path) and not is_allowed(role, "s3:PutObject", path, True)
    assert not is_allowed(role, "s3:PutObject", f"{path}/catalog/manifests/A", True)


def test_analyst_reads_results_and_deletes_them_only_with_the_further_policy(assume_role):
    cloud = assume_role("analyst")
    for row_count in (10, 200_000):
        query_id = cloud.run_command("query", f"SELECT random() FROM range({row_count})", "--detach").stdout.strip()
        assert cloud.run_command("query", f"SELECT count(*) AS n FROM result_{query_id}").stdout == f"n\n{row_count}\n"
    assert "AccessDenied" in cloud.run_command("result", query_id, "--delete", check=False).stderr
    assume_role("deleter").run_command("result", query_id, "--delete")
    assert list_paths(cloud, f"results/{query_id}") == []


@pytest.mark.parametrize("role", ["analyst", "writer"])
def test_doctor_passes_and_tells_whether_the_role_can_change_tables(assume_role, role):
    report = assume_role(role).run_command("doctor").stderr
    assert ("cannot change tables" in report) == (role == "analyst")


@pytest.mark.parametrize("row_count", [0, 1000])
def test_analyst_exports_rows_and_leaves_no_staged_copy(assume_role, row_count):
    cloud = assume_role("analyst")
    cloud.run_command("query", f"COPY (FROM range({row_count})) TO 's3://coldq/exports/rows'")
    assert (
        cloud.run_command("query", "SELECT count(*) AS n FROM 's3://coldq/exports/rows'").stdout == f"n\n{row_count}\n"
    )
    assert list_paths(cloud, "catalog/data/") == []
