"""The credential chain, proxies and private certificate authorities, against loopback servers."""

import hashlib
import json
import select
import socket
import sys
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

from harness.process import run_coldq


@pytest.fixture
def start_server():
    """`start_server(handler_class)` returns the URL of a server that runs until the test ends."""
    with ExitStack() as stack:

        def start(handler_class):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), handler_class))
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
            return f"http://127.0.0.1:{server.server_port}"

        yield start


@pytest.fixture
def run_with_profile(tables, start_server, tmp_path):
    """Runs a command without keys in its variables. STS and SSO give the cloud's keys, and record their requests."""
    variables, requests = dict(tables.variables), []
    key_id, secret = variables.pop("AWS_ACCESS_KEY_ID"), variables.pop("AWS_SECRET_ACCESS_KEY")

    class IdentityHandler(BaseHTTPRequestHandler):
        def send_text(self, text):
            requests.append(f"{self.path}{self.headers}{self.rfile.read(int(self.headers.get('Content-Length', 0)))}")
            self.send_response(200)
            self.end_headers()
            self.wfile.write(text.encode())

        def do_GET(self):
            keys = {"accessKeyId": key_id, "secretAccessKey": secret, "sessionToken": "t", "expiration": 4 * 10**12}
            self.send_text(json.dumps({"roleCredentials": keys}))

        def do_POST(self):
            self.send_text(
                f"<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>{key_id}</AccessKeyId>"
                f"<SecretAccessKey>{secret}</SecretAccessKey><SessionToken>t</SessionToken>"
                "<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>"
            )

    # As a proxy, that server refuses every tunnel. So no request could leave this machine.
    url = start_server(IdentityHandler)
    variables |= {"AWS_ENDPOINT_URL": url, "HTTPS_PROXY": url, "HOME": str(tmp_path)}

    def run(profile_text, *arguments):
        (tmp_path / "config").write_text(f"[profile research]\n{profile_text}\n")
        profile = {"AWS_CONFIG_FILE": str(tmp_path / "config"), "AWS_PROFILE": "research"}
        return run_coldq(*arguments, variables=variables | profile, check=False), requests

    return run


def test_role_is_assumed_with_the_keys_of_its_source_profile(run_with_profile):
    profile_text = "role_arn = arn:aws:iam::123456789012:role/analyst\nsource_profile = base\n"
    profile_text += "[profile base]\naws_access_key_id = BASE\naws_secret_access_key = secret"
    completed, [request] = run_with_profile(profile_text, "table", "list")
    assert "samples" in completed.stdout and "Credential=BASE/" in request and "role%2Fanalyst" in request


def test_sso_token_is_exchanged_for_keys(run_with_profile, tmp_path):
    start_url = "https://example.invalid/start"
    profile_text = f"sso_start_url = {start_url}\nsso_region = us-east-1\nsso_account_id = 1\nsso_role_name = analyst"
    assert "cannot get AWS credentials" in run_with_profile(profile_text, "table", "list")[0].stderr
    path = tmp_path / f".aws/sso/cache/{hashlib.sha1(start_url.encode()).hexdigest()}.json"
    path.parent.mkdir(parents=True)
    path.write_text(json.dumps({"accessToken": "cached-token", "expiresAt": "2100-01-01T00:00:00Z"}))
    completed, [request] = run_with_profile(profile_text, "table", "list")
    assert "samples" in completed.stdout and "cached-token" in request


def test_cached_keys_of_a_login_session_are_used(run_with_profile, tables, tmp_path):
    session_arn = "arn:aws:iam::123456789012:user/analyst"
    keys = {
        "accessKeyId": tables.variables["AWS_ACCESS_KEY_ID"],
        "secretAccessKey": tables.variables["AWS_SECRET_ACCESS_KEY"],
        "sessionToken": "t",
        "accountId": "123456789012",
        "expiresAt": "2100-01-01T00:00:00Z",
    }
    renewal_fields = dict.fromkeys(["refreshToken", "idToken", "clientId", "dpopKey"], "unused")
    path = tmp_path / f".aws/login/cache/{hashlib.sha256(session_arn.encode()).hexdigest()}.json"
    path.parent.mkdir(parents=True)
    path.write_text(json.dumps({"accessToken": keys, "tokenType": "aws_sigv4", **renewal_fields}))
    completed, requests = run_with_profile(f"login_session = {session_arn}", "table", "list")
    assert "samples" in completed.stdout and requests == [], completed.stderr


def test_keys_of_a_credential_process_are_renewed_during_a_query(
    run_with_profile, tables, endless_sql, width_arguments, tmp_path
):
    keys = {
        "AccessKeyId": tables.variables["AWS_ACCESS_KEY_ID"],
        "SecretAccessKey": tables.variables["AWS_SECRET_ACCESS_KEY"],
    }
    (tmp_path / "keys.py").write_text(f"""
import json, time
open({str(tmp_path / "calls")!r}, "a").write("x")
print(json.dumps(dict({keys}, Version=1, Expiration=time.strftime("%FT%TZ", time.gmtime(time.time() + 3)))))
""")
    profile_text = f"credential_process = {sys.executable} {tmp_path}/keys.py"
    completed, _ = run_with_profile(profile_text, "query", endless_sql, *width_arguments, "--timeout", 6)
    assert "did not finish within its timeout" in completed.stderr
    assert len((tmp_path / "calls").read_text()) > 1


def test_missing_credentials_are_named(run_with_profile):
    assert "no AWS credentials" in run_with_profile("", "table", "list")[0].stderr


def test_proxy_with_tls_inspection_needs_its_certificate(tables, start_server, tls_context, tmp_path):
    store_url = urlsplit(tables.variables["AWS_ENDPOINT_URL_S3"])

    class ProxyHandler(BaseHTTPRequestHandler):
        def do_CONNECT(self):
            self.send_response(200 if self.headers["Proxy-Authorization"] == "Basic dTpw" else 407)
            self.end_headers()
            with (
                tls_context.wrap_socket(self.connection, server_side=True) as client,
                socket.create_connection((store_url.hostname, store_url.port)) as store,
            ):
                while data := (source := select.select([client, store], [], [])[0][0]).recv(1 << 16):
                    (store if source is client else client).sendall(data)

    proxy_url = start_server(ProxyHandler).replace("//", "//u:p@")
    variables = {**tables.variables, "AWS_ENDPOINT_URL_S3": "https://localhost:1", "HTTPS_PROXY": proxy_url}
    variables |= {"NO_PROXY": "", "no_proxy": ""}
    assert "UnknownIssuer" in run_coldq("table", "list", variables=variables, check=False).stderr
    variables["AWS_CA_BUNDLE"] = str(tmp_path / "ca.pem")
    assert "samples" in run_coldq("table", "list", variables=variables).stdout
