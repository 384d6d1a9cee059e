"""A version of an earlier format does not say which tables its writer listed, so a slow refresh lists again."""

from threading import Lock

from harness.proxied_command import run_proxied_command
from harness.proxy import forward_request


def test_older_listing_does_not_replace_that_of_an_earlier_release(load_catalog):
    catalog, lock = load_catalog("version-3-ticks"), Lock()
    expected = catalog.run_sql("SELECT count(*) FROM plain")
    latest_path = min(path for path in catalog.list_paths() if "/catalog/versions/" in path)
    withheld = {path: catalog.read_file(path) for path in ["plain/date=2026-01-05/a.parquet", latest_path]}
    for path in [*withheld, "coldq/catalog/latest"]:
        catalog.delete_file(path)

    def commit_old_version_first(request, _):
        if request.method == "PUT" and "/catalog/versions/" in request.target:
            with lock:
                for path in list(withheld):
                    catalog.put_file(path, withheld.pop(path))
        return forward_request(request)

    run_proxied_command(catalog.cloud, commit_old_version_first, "table", "refresh", "plain").check_returncode()
    assert not withheld and catalog.run_sql("SELECT count(*) FROM plain") == expected
