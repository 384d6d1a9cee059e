"""A running store and launcher, and the `coldq` commands that use them."""

import json
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import boto3
import pyarrow as pa
from botocore.config import Config
from pyarrow import parquet

from harness.process import Argument, get_binary_path, run_coldq, start_server

SCRATCH_BUCKET_COUNT = 64
SMALL_TABLE_COST_MODEL = json.dumps({"stage_latency_seconds": 2e-5})


@dataclass(frozen=True)
class QueryResult:
    table: pa.Table
    statistics: dict[str, Any]
    """The JSON of `--stats`."""
    elapsed_seconds: float
    """From the start of the `coldq query` process to its exit."""


@dataclass(frozen=True)
class Cloud:
    variables: Mapping[str, str]
    """The contents of the `env` file."""
    loader_variables: Mapping[str, str]
    """The contents of `loader.env`, whose credentials have no bandwidth limit."""
    directory: Path
    """Holds those files and, for a local cloud, `nodes.json`."""
    binary_path: Path = field(default_factory=get_binary_path)
    """The client's executable."""
    scales_plans: bool = False
    """If set, a command with `--workers` gives small tables the partitioned plans of large ones."""

    @classmethod
    def from_env_file(cls, path: Path) -> "Cloud":
        return cls(read_env_file(path), read_env_file(path.with_name("loader.env")), path.parent)

    @property
    def bucket(self) -> str:
        return self.variables["COLDQ_URL"].removeprefix("s3://").partition("/")[0]

    def with_catalog(self, name: str) -> "Cloud":
        """Returns the same cloud with a separate catalog, history and results."""
        url = {"COLDQ_URL": f"s3://{self.bucket}/{name}"}
        return replace(self, variables={**self.variables, **url}, loader_variables={**self.loader_variables, **url})

    def with_policy(self, **fields: bool | int) -> "Cloud":
        """Returns the same cloud, whose queries run with these `fields` of `coldq_runtime::Policy`."""
        policy = {**json.loads(self.variables.get("COLDQ_POLICY", "{}")), **fields}
        return replace(self, variables={**self.variables, "COLDQ_POLICY": json.dumps(policy)})

    def with_task_size_factor(self, factor: float) -> "Cloud":
        """Returns the same cloud, which plans small tables like large ones, with task bounds scaled by `factor`."""
        cost_model = {**json.loads(SMALL_TABLE_COST_MODEL), "task_size_factor": factor}
        return replace(self, variables={**self.variables, "COLDQ_COST_MODEL": json.dumps(cost_model)})

    def get_variables(self, arguments: Sequence[Argument]) -> Mapping[str, str]:
        """Returns the environment of a `coldq` command with `arguments`."""
        is_scaled = self.scales_plans and "--workers" in arguments
        return {"COLDQ_COST_MODEL": SMALL_TABLE_COST_MODEL, **self.variables} if is_scaled else self.variables

    def run_command(self, *arguments: Argument, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_coldq(*arguments, variables=self.get_variables(arguments), check=check, binary_path=self.binary_path)

    def create_client(self, service: str = "s3") -> Any:
        """Returns a boto3 client for `s3` or `lambda`, with the loader's credentials."""
        return create_boto3_client(service, self.loader_variables)

    def upload_directory(self, directory: Path, key_prefix: str) -> str:
        """Copies the files under `directory` to the cloud's bucket, and returns their URL."""
        client = self.create_client()

        def upload_file(path: Path) -> None:
            client.upload_file(str(path), self.bucket, f"{key_prefix}/{path.relative_to(directory)}")

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(upload_file, (path for path in directory.rglob("*") if path.is_file())))
        return f"s3://{self.bucket}/{key_prefix}/"

    def add_tables(self, urls: Mapping[str, str]) -> None:
        """Runs `coldq table add` for each table name and URL."""
        self.run_command("table", "add", *(argument for table in urls.items() for argument in table))

    def run_query(
        self, sql: str, *arguments: Argument, worker_count: int | None = None, timeout_seconds: int = 120
    ) -> QueryResult:
        """Runs `coldq query` with further `arguments`. A failure raises `CommandError`."""
        with tempfile.TemporaryDirectory() as directory:
            sql_path, output_path, statistics_path = (
                Path(directory, name) for name in ("query.sql", "result.parquet", "stats.json")
            )
            sql_path.write_text(sql, encoding="utf-8")
            options: list[Argument] = ["--file", sql_path, "--output", output_path, "--stats", statistics_path]
            options += ["--timeout", f"{timeout_seconds}s", *arguments]
            if worker_count is not None:
                options += ["--workers", worker_count]
            start = time.monotonic()
            run_coldq(
                "query",
                *options,
                variables=self.get_variables(options),
                timeout_seconds=timeout_seconds + 600,
                binary_path=self.binary_path,
            )
            elapsed_seconds = time.monotonic() - start
            table = parquet.ParquetFile(output_path).read()
            return QueryResult(table, json.loads(statistics_path.read_text()), elapsed_seconds)

    def estimate_query(self, sql: str, *arguments: Argument) -> dict[str, Any]:
        """Returns the statistics of `coldq query --dry-run`."""
        with tempfile.TemporaryDirectory() as directory:
            sql_path, path = Path(directory, "query.sql"), Path(directory, "estimate.json")
            sql_path.write_text(sql, encoding="utf-8")
            self.run_command("query", "--dry-run", "--stats", path, *arguments, "--file", sql_path)
            estimate: dict[str, Any] = json.loads(path.read_text())
            return estimate

    def get_status(self, *arguments: Argument) -> dict[str, Any]:
        """Returns the stand-ins' own counters."""
        status: dict[str, Any] = json.loads(self.run_command("cloud", "status", "--json", *arguments).stdout)
        return status

    def list_scratch_keys(self) -> list[str]:
        """Returns `BUCKET/KEY` for the first 1,000 objects of each scratch bucket."""
        client = self.create_client()

        def list_bucket(bucket: str) -> list[str]:
            return [f"{bucket}/{item['Key']}" for item in client.list_objects_v2(Bucket=bucket).get("Contents", [])]

        with ThreadPoolExecutor(8) as executor:
            return [key for keys in executor.map(list_bucket, list_scratch_buckets(self.bucket)) for key in keys]


def list_scratch_buckets(bucket: str) -> list[str]:
    return [f"{bucket}-scratch-{index:02}" for index in range(SCRATCH_BUCKET_COUNT)]


def read_env_file(path: Path) -> dict[str, str]:
    return dict(line.split("=", 1) for line in path.read_text().splitlines() if line)


def create_boto3_client(service: str, variables: Mapping[str, str], **config_overrides: Any) -> Any:
    config = Config(s3={"addressing_style": "path"}, max_pool_connections=80, proxies={})
    return boto3.session.Session().client(
        service,
        endpoint_url=variables[f"AWS_ENDPOINT_URL_{service.upper()}"],
        aws_access_key_id=variables["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=variables["AWS_SECRET_ACCESS_KEY"],
        region_name=variables["AWS_REGION"],
        config=config.merge(Config(**config_overrides)),
    )


@contextmanager
def start_cloud(
    directory: Path,
    *,
    profile: str | Path = "zero-latency",
    node_count: int = 2,
    seed: int = 0,
    arguments: Sequence[Argument] = (),
    variables: Mapping[str, str] | None = None,
    scales_plans: bool = True,
) -> Iterator[Cloud]:
    """Runs `coldq cloud up` until the block ends. Starting again in the same `directory` keeps the data."""
    directory.mkdir(parents=True, exist_ok=True)
    env_path = directory / "env"
    env_path.unlink(missing_ok=True)
    command: list[Argument] = [get_binary_path(), "cloud", "up", "--directory", directory, "--nodes", node_count]
    command += ["--profile", profile, "--seed", seed, *arguments]
    with start_server(command, directory / "cloud-up.log", env_path.exists, variables):
        yield replace(Cloud.from_env_file(env_path), scales_plans=scales_plans)
