"""MinIO as an independent implementation of S3."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path

from harness.process import start_server


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextmanager
def start_minio(
    binary_path: str, directory: Path, port: int | None = None, credentials: tuple[str, str] | None = None
) -> Iterator[dict[str, str]]:
    """Runs MinIO on loopback until the block ends, and yields the AWS variables that reach it."""
    port = port or find_free_port()
    access_key, secret_key = credentials or ("test-key", os.urandom(16).hex())

    def is_ready() -> bool:
        connection = HTTPConnection("127.0.0.1", port, timeout=5)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    settings = dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    settings |= {"MINIO_ROOT_USER": access_key, "MINIO_ROOT_PASSWORD": secret_key}
    command = [binary_path, "server", str(directory / "data"), "--address", f"127.0.0.1:{port}"]
    command += ["--certs-dir", str(directory / "certificates")]
    with start_server(command, directory / "minio.log", is_ready, settings):
        yield {
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": secret_key,
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{port}",
        }
