"""Fixtures of the tests of installations."""

import ssl
import subprocess

import pytest

from tests.support.client_fixtures import endless_sql, package_path, samples, tables, width_arguments  # noqa: F401


@pytest.fixture
def tls_context(tmp_path):
    """A server context for `localhost`, whose certificate is `ca.pem` in `tmp_path`."""
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=localhost"
    command += " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    return context
