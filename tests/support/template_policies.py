"""A local cloud in which proxies enforce the template's IAM statements, for each client and each set of functions."""

import hashlib
import re
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from xml.sax.saxutils import escape, unescape

from botocore.exceptions import ClientError
from cfnlint.decode import cfn_yaml

from harness.cloud import Cloud, start_cloud
from harness.launcher import create_lambda_client
from harness.process import REPOSITORY_DIRECTORY, get_binary_path
from harness.proxy import Response, create_lambda_error, create_s3_error, forward_request, start_proxy

RESOURCES = cfn_yaml.load(str(REPOSITORY_DIRECTORY / "deploy/coldq.yaml"))["Resources"]
STACK_VALUES = {"AWS::Partition": "aws", "BucketName": "coldq", "InstallationName": "coldq"}
ANALYST = ["QueryPolicy", "AnalystPolicy"]
ROLES = {
    "worker_function": ["QueryPolicy", "WorkerRole"],
    "writer_function": ["QueryPolicy", "WriterRole"],
    "analyst": ANALYST,
    "deleter": [*ANALYST, "ResultDeleterPolicy"],
    "writer": [*ANALYST, "CatalogWriterPolicy"],
}
# The stand-in has one set of functions. Here its first 8 have the workers' role, and the others that of the writers.
FUNCTION_COUNT = 8
WORKER_SCRIPT = """
if [ "${AWS_LAMBDA_FUNCTION_NAME##*-}" -ge 8 ]; then shift 2; fi
AWS_ENDPOINT_URL_S3=$1 AWS_ENDPOINT_URL_LAMBDA=$2 exec "$0" worker
"""


def hash_user_name(user_name):
    return hashlib.sha256(user_name.encode()).hexdigest()[:4]


@dataclass(frozen=True)
class Principal:
    role: str
    user_name: str = "alice"

    def resolve_patterns(self, value):
        """Returns the strings of an action or a resource. No parameter names any further bucket."""
        if isinstance(value, list):
            return [pattern for item in value for pattern in self.resolve_patterns(item)]
        if isinstance(value, str):
            return [value]
        tags = {"ColdqUser": self.user_name, "ColdqUserHash": hash_user_name(self.user_name)}
        values = STACK_VALUES | {f"!aws:PrincipalTag/{name}": tag for name, tag in tags.items()}
        return [re.sub(r"\$\{(.*?)\}", lambda match: values.get(match[1], "none"), value.get("Fn::Sub", "none"))]

    def list_statements(self):
        properties = [RESOURCES[name]["Properties"] for name in ROLES[self.role]]
        policies = [policy for item in properties for policy in item.get("Policies", [item])]
        return [item for policy in policies for item in policy["PolicyDocument"]["Statement"] if "Action" in item]

    def is_allowed(self, action, path, is_conditional=False, creates_object=True):
        """`path` is `BUCKET/KEY`, or a function's name."""
        arn = f"arn:aws:s3:::{path}" if action.startswith("s3:") else f"arn:aws:lambda:none:none:function:{path}"
        met_conditions = [
            {"StringEquals": {"s3:ResourceAccount": {"Ref": "AWS::AccountId"}}},
            {"Null": {"s3:if-none-match": str(not is_conditional).lower()}},
            {"Bool": {"s3:ObjectCreationOperation": str(creates_object).lower()}},
        ]
        effects = {
            statement["Effect"]
            for statement in self.list_statements()
            if action in self.resolve_patterns(statement["Action"])
            and any(fnmatchcase(arn, pattern) for pattern in self.resolve_patterns(statement["Resource"]))
            and ("Condition" not in statement or statement["Condition"] in met_conditions)
        }
        return effects == {"Allow"}

    def handle_s3_request(self, request):
        if request.method == "POST" and "/" not in request.path:
            keys = map(unescape, re.findall("<Key>(.*?)</Key>", request.body.decode()))
            denied_keys = [key for key in keys if not self.is_allowed("s3:DeleteObject", f"{request.path}/{key}")]
            errors = "".join(f"<Error><Key>{escape(key)}</Key><Code>AccessDenied</Code></Error>" for key in denied_keys)
            body = f"<DeleteResult>{errors}</DeleteResult>".encode()
            return Response(200, body) if errors else forward_request(request)
        has_upload_id = "uploadId=" in request.target
        deletion = "s3:AbortMultipartUpload" if has_upload_id else "s3:DeleteObject"
        action = {"GET": "s3:GetObject", "DELETE": deletion}.get(request.method, "s3:PutObject")
        creates_object = (request.method == "POST") == has_upload_id
        action = action if "/" in request.path else "s3:ListBucket"
        if self.is_allowed(action, request.path, "if-none-match" in request.headers, creates_object):
            return forward_request(request)
        return create_s3_error(403, "AccessDenied")


def invoke_function(client, principal, request):
    if request.method != "POST":
        return forward_request(request)
    function_name = request.path.split("/")[2]
    if not principal.is_allowed("lambda:InvokeFunction", function_name):
        return create_lambda_error(403, "AccessDeniedException")
    _, set_name, index = function_name.split("-")
    name = f"coldq-worker-{int(index) % FUNCTION_COUNT + FUNCTION_COUNT * (set_name == 'writer')}"
    invocation_type = request.headers.get("x-amz-invocation-type", "RequestResponse")
    try:
        response = client.invoke(FunctionName=name, InvocationType=invocation_type, Payload=request.body)
    except ClientError as error:
        return create_lambda_error(
            error.response["ResponseMetadata"]["HTTPStatusCode"], error.response["Error"]["Code"]
        )
    headers = [("X-Amz-Function-Error", response["FunctionError"])] if "FunctionError" in response else []
    return Response(response["StatusCode"], response["Payload"].read(), headers)


class Account:
    def __init__(self, stack, directory):
        self.stack, self.proxies = stack, {}
        function_proxies = {role: self.start_proxies() for role in ["worker_function", "writer_function"]}
        urls = [proxy.url for proxies in function_proxies.values() for proxy in proxies]
        arguments = ["--", "/bin/sh", "-c", WORKER_SCRIPT, get_binary_path(), *urls]
        self.cloud = stack.enter_context(start_cloud(directory, node_count=1, arguments=arguments))
        for role, proxies in function_proxies.items():
            self.enforce_policies(Principal(role), proxies)

    def start_proxies(self):
        return [self.stack.enter_context(start_proxy()) for _ in range(2)]

    def enforce_policies(self, principal, proxies):
        (s3_proxy, lambda_proxy), client = proxies, create_lambda_client(self.cloud.loader_variables)
        s3_proxy.upstream_url = self.cloud.variables["AWS_ENDPOINT_URL_S3"]
        lambda_proxy.upstream_url = self.cloud.variables["AWS_ENDPOINT_URL_LAMBDA"]
        s3_proxy.handler = principal.handle_s3_request
        lambda_proxy.handler = lambda request: invoke_function(client, principal, request)
        self.proxies[principal] = proxies

    def assume_role(self, role, user_name="alice", **variables) -> Cloud:
        """The commands of the returned cloud have `role`. Its `create_client` bypasses the policies."""
        principal = Principal(role, user_name)
        if principal not in self.proxies:
            self.enforce_policies(principal, self.start_proxies())
        s3_url, lambda_url = (proxy.url for proxy in self.proxies[principal])
        variables |= {"AWS_ENDPOINT_URL_S3": s3_url, "AWS_ENDPOINT_URL_LAMBDA": lambda_url, "COLDQ_USER": user_name}
        return replace(self.cloud, variables={**self.cloud.variables, **variables})

    def intercept_requests(self, role, handle_request):
        """Calls `handle_request(request, enforce_policies)` for each S3 request of a set of functions."""
        principal = Principal(role)
        self.proxies[principal][0].handler = lambda request: handle_request(request, principal.handle_s3_request)


@contextmanager
def start_account(directory):
    with ExitStack() as stack:
        yield Account(stack, directory)
