"""A local cloud whose client and workers reach the store through separate proxies."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from harness.cloud import Cloud, list_scratch_buckets, start_cloud
from harness.minio import find_free_port, start_minio
from harness.process import Argument, get_binary_path
from harness.proxy import Proxy, start_proxy


@dataclass(frozen=True)
class ProxiedCloud:
    cloud: Cloud
    """Its boto3 clients bypass the proxies."""
    client_proxy: Proxy
    worker_proxy: Proxy


@contextmanager
def start_proxied_cloud(directory: Path, minio_binary_path: str | None = None) -> Iterator[ProxiedCloud]:
    """With `minio_binary_path`, the store is MinIO."""
    with ExitStack() as stack:
        client_proxy, worker_proxy = (stack.enter_context(start_proxy()) for _ in range(2))
        port = find_free_port()
        arguments: list[Argument] = ["--external-store", f"http://127.0.0.1:{port}"] if minio_binary_path else []
        arguments += ["--", "/usr/bin/env", f"AWS_ENDPOINT_URL_S3={worker_proxy.url}", get_binary_path(), "worker"]
        cloud = stack.enter_context(start_cloud(directory, node_count=1, arguments=arguments))
        client_proxy.upstream_url = worker_proxy.upstream_url = cloud.variables["AWS_ENDPOINT_URL_S3"]
        if minio_binary_path:
            credentials = cloud.loader_variables["AWS_ACCESS_KEY_ID"], cloud.loader_variables["AWS_SECRET_ACCESS_KEY"]
            stack.enter_context(start_minio(minio_binary_path, directory, port, credentials))
            client = cloud.create_client()
            for bucket in [cloud.bucket, *list_scratch_buckets(cloud.bucket)]:
                client.create_bucket(Bucket=bucket)
        variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": client_proxy.url}
        yield ProxiedCloud(replace(cloud, variables=variables), client_proxy, worker_proxy)
