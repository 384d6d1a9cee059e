"""Configures, starts and stops one Trino node that reads Parquet from an S3 endpoint."""

import os
import subprocess
import sys
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from harness.process import CommandError, build_environment

# Trino's deployment guide for Java 17, without the heap dump.
JVM_OPTIONS = (
    "-server",
    "-XX:G1HeapRegionSize=32M",
    "-XX:+ExplicitGCInvokesConcurrent",
    "-XX:+ExitOnOutOfMemoryError",
    "-XX:-OmitStackTraceInFastThrow",
    "-XX:ReservedCodeCacheSize=512M",
    "-XX:PerMethodRecompilationCutoff=10000",
    "-XX:PerBytecodeRecompilationCutoff=10000",
    "-Djdk.attach.allowAttachSelf=true",
    "-Djdk.nio.maxCachedBufferSize=2000000",
    "-XX:+UnlockDiagnosticVMOptions",
    "-XX:-G1UsePreventiveGC",
)


@dataclass(frozen=True)
class NodeSettings:
    address: str
    port: int
    coordinator_address: str
    heap_mib: int
    metastore_url: str
    store_variables: Mapping[str, str]


def start_node(installation_directory: Path, node_directory: Path, settings: NodeSettings) -> None:
    """The node outlives this process. Its log is `node_directory/var/log/server.log`."""
    (node_directory / "etc/catalog").mkdir(parents=True, exist_ok=True)
    # The catalog's file holds the store's secret key.
    node_directory.chmod(0o700)
    heap_options = (f"-Xms{settings.heap_mib}M", f"-Xmx{settings.heap_mib}M")
    (node_directory / "etc/jvm.config").write_text("\n".join((*JVM_OPTIONS, *heap_options)))
    for name, properties in build_property_files(settings).items():
        text = "".join(f"{key}={value}\n" for key, value in properties.items())
        (node_directory / f"etc/{name}.properties").write_text(text)
    run_launcher(installation_directory, node_directory, "start")


def stop_node(installation_directory: Path, node_directory: Path) -> None:
    if node_directory.exists():
        run_launcher(installation_directory, node_directory, "kill")


def run_launcher(installation_directory: Path, node_directory: Path, action: str) -> None:
    command = [sys.executable, str(installation_directory / "bin/launcher.py"), action]
    command += [f"--etc-dir={node_directory.resolve()}/etc", f"--data-dir={node_directory.resolve()}"]
    process = subprocess.run(command, env=build_environment(), capture_output=True, text=True)
    if process.returncode != 0:
        raise CommandError(f"Trino's `{action}` exited with code {process.returncode}: {process.stderr.strip()}")


def build_property_files(settings: NodeSettings) -> dict[str, dict[str, object]]:
    is_coordinator = settings.address == settings.coordinator_address
    node: dict[str, object] = {
        "node.environment": "benchmark",
        "node.id": f"node-{settings.address.replace('.', '-')}",
        "node.internal-address": settings.address,
        "node.bind-ip": settings.address,
    }
    server: dict[str, object] = {
        "coordinator": str(is_coordinator).lower(),
        "http-server.http.port": settings.port,
        "http-server.log.enabled": "false",
        "discovery.uri": f"http://{settings.coordinator_address}:{settings.port}",
        # One query runs at a time, so it may have all the memory.
        "query.max-memory": "1PB",
        "query.max-memory-per-node": f"{settings.heap_mib * 80 // 100}MB",
        "memory.heap-headroom-per-node": f"{settings.heap_mib * 20 // 100}MB",
        # A thread blocks while it reads from the store. The default is two threads per core.
        "task.max-worker-threads": 4 * len(os.sched_getaffinity(0)),
    }
    if is_coordinator:
        server["node-scheduler.include-coordinator"] = "false"
    catalog: dict[str, object] = {
        "connector.name": "hive",
        "hive.security": "allow-all",
        "hive.metastore": "file",
        "hive.metastore.catalog.dir": settings.metastore_url,
        # A warm cluster plans from memory.
        "hive.metastore-cache-ttl": "1d",
        "hive.metastore-stats-cache-ttl": "1d",
        "hive.file-status-cache-tables": "*",
        "hive.file-status-cache-expire-time": "1d",
        "fs.hadoop.enabled": "false",
        "fs.native-s3.enabled": "true",
        "s3.endpoint": settings.store_variables["AWS_ENDPOINT_URL_S3"],
        "s3.region": settings.store_variables["AWS_REGION"],
        "s3.aws-access-key": settings.store_variables["AWS_ACCESS_KEY_ID"],
        "s3.aws-secret-key": settings.store_variables["AWS_SECRET_ACCESS_KEY"],
        "s3.path-style-access": "true",
    }
    return {"node": node, "config": server, "catalog/hive": catalog}
