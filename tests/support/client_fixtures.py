"""Fixtures of the clients' tests that other directories import too."""

import shutil
import tomllib
from decimal import Decimal

import pyarrow as pa
import pytest

from harness.dataset import load_dataset, write_tables
from harness.process import REPOSITORY_DIRECTORY, get_binary_path

NUMBER_COUNT = 200_000


@pytest.fixture(scope="session")
def samples():
    """Values that an output format could lose or misread."""
    return pa.table(
        {
            "id": [1, 2, 3, 4],
            "ts": pa.array([1_767_623_400_123_456_789, 1, None, 0], pa.timestamp("ns", "UTC")),
            "price": pa.array([Decimal("12345678901234.5678"), Decimal("-0.0001"), None, 0], pa.decimal128(18, 4)),
            "size": [2**62 + 1, None, -1, 0],
            "note": ['a,"b"\nc', "", None, "\x1b[31mé"],
            "ratio": [0.1, float("inf"), None, -2.5],
        }
    )


@pytest.fixture(scope="session")
def tables(cloud, samples, tmp_path_factory):
    """A cloud with the tables `samples` and `numbers`. Tests share its catalog in any order, so none may commit."""
    numbers = pa.table({"n": pa.array(range(NUMBER_COUNT), pa.int64())})
    directories = write_tables(tmp_path_factory.mktemp("tables"), {"samples": samples, "numbers": numbers}, 4)
    return load_dataset(cloud, directories).cloud


@pytest.fixture(scope="session")
def endless_sql():
    """A join of 2e10 rows. It takes minutes, and its estimate is within the default cost limit."""
    return "SELECT count(*) FROM numbers a JOIN numbers b ON a.n % 2 = b.n % 2 WHERE (a.n * b.n) % 1000003 = 17"


@pytest.fixture(params=[("--workers", 2), pytest.param((), marks=pytest.mark.slow)], ids=["narrow", "wide"])
def width_arguments(request):
    """Without arguments, `endless_sql` has 480 busy workers, which starve the store and the tests beside them."""
    return request.param


@pytest.fixture(scope="session")
def package_path(tmp_path_factory):
    """A directory with the Python package, around the native module that was built beside the binary."""
    directory = tmp_path_factory.mktemp("package")
    shutil.copytree(REPOSITORY_DIRECTORY / "crates/coldq-python/python/coldq", directory / "coldq")
    library_path = get_binary_path().with_name("libcoldq_python.so")
    assert library_path.exists(), "run `cargo build --release -p coldq-python`"
    (directory / "coldq/_native.abi3.so").symlink_to(library_path)
    project = tomllib.loads((REPOSITORY_DIRECTORY / "crates/coldq-python/pyproject.toml").read_text())["project"]
    (directory / "coldq-0.dist-info").mkdir()
    (directory / "coldq-0.dist-info/entry_points.txt").write_text(
        "".join(f"[{group}]\ncoldq = {entries['coldq']}\n" for group, entries in project["entry-points"].items())
    )
    return directory
