"""Loads the catalogs of earlier releases from `tests/data`, whose README describes them, and changes their files."""

import json
import re
import tarfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from harness.proxy import forward_request, start_proxy
from tests.support.parquet_files import encode_file

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
# In a generated catalog: the answers of the release that wrote it, and the files that are multipart or archived.
EXPECTATIONS_PATH = "expected.json"
FIRST_RECORD_NAME = str(2**64 - 2)


def read_objects(name):
    """Returns the body of each object of `catalog-NAME`, by its path below the prefix `name`."""
    directory = DATA_DIRECTORY / f"catalog-{name}"
    if directory.is_dir():
        return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    with tarfile.open(f"{directory}.tar.xz") as archive:
        files = [member for member in archive if member.isfile()]
        return {file.name.removeprefix(f"{name}/"): archive.extractfile(file).read() for file in files}


class OldCatalog:
    """Records name the keys of files, so `prefix` is fixed. Creating an instance replaces all objects below it."""

    def __init__(self, cloud, prefix, objects, root="coldq"):
        self.cloud, self.client, self.prefix = cloud.with_catalog(f"{prefix}/{root}"), cloud.create_client(), prefix
        expectations = json.loads(objects.get(EXPECTATIONS_PATH, "{}"))
        self.answers = expectations.get("answers", {})
        self.multipart_paths = set(expectations.get("multipart_paths", []))
        self.archived_paths = set(expectations.get("archived_paths", []))
        # The store dates the records after their commits, as in a restored backup.
        self.is_backup = True
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.delete_file, self.list_paths()))
            list(executor.map(lambda path: self.put_file(path, objects[path], path in self.multipart_paths), objects))

    def locate_file(self, path):
        return {"Bucket": self.cloud.bucket, "Key": f"{self.prefix}/{path}"}

    def get_url(self, path):
        return f"s3://{self.cloud.bucket}/{self.prefix}/{path}"

    def list_paths(self):
        paginator = self.client.get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=self.cloud.bucket, Prefix=f"{self.prefix}/")
        return [item["Key"].removeprefix(f"{self.prefix}/") for page in pages for item in page.get("Contents", [])]

    def read_file(self, path):
        return self.client.get_object(**self.locate_file(path))["Body"].read()

    def put_file(self, path, contents, is_multipart=False):
        """`contents` is bytes, or a dictionary of columns. A multipart upload gives the same bytes another ETag."""
        body, location = contents if isinstance(contents, bytes) else encode_file(contents), self.locate_file(path)
        if not is_multipart:
            self.client.put_object(**location, Body=body)
            return
        self.multipart_paths.add(path)
        location["UploadId"] = self.client.create_multipart_upload(**location)["UploadId"]
        etag = self.client.upload_part(**location, PartNumber=1, Body=body)["ETag"]
        self.client.complete_multipart_upload(**location, MultipartUpload={"Parts": [{"ETag": etag, "PartNumber": 1}]})

    def delete_file(self, path):
        self.client.delete_object(**self.locate_file(path))

    def move_file(self, path, new_path):
        """Gives the file another ETag. With equal paths, that is a restore from a backup."""
        body = self.read_file(path)
        self.delete_file(path)
        self.put_file(new_path, body, is_multipart=True)

    def run_table_command(self, *arguments, check=True):
        """The store has no storage classes, so a proxy shows `archived_paths` in Glacier.

        Unless `is_backup`, it also dates the record of version 1 before all commits, as in the original catalog.
        """

        def edit_listing(request):
            response = forward_request(request)
            if not self.is_backup and "list-type" in request.target and FIRST_RECORD_NAME in request.target:
                response = replace(response, body=re.sub(rb"<LastModified>\d{4}", b"<LastModified>2000", response.body))
            for path in self.archived_paths if "list-type" in request.target else []:
                key = re.escape(f"{self.prefix}/{path}").replace("=", "(?:=|%3D)")
                body = re.sub(f"(<Key>{key}</Key>.*?<StorageClass>)\\w*".encode(), rb"\1GLACIER", response.body)
                response = replace(response, body=body)
            return response

        if self.is_backup and not self.archived_paths:
            return self.cloud.run_command("table", *arguments, check=check)
        with start_proxy(self.cloud.variables["AWS_ENDPOINT_URL_S3"], edit_listing) as proxy:
            cloud = replace(self.cloud, variables={**self.cloud.variables, "AWS_ENDPOINT_URL_S3": proxy.url})
            return cloud.run_command("table", *arguments, check=check)

    def run_sql(self, sql, *arguments):
        return self.cloud.run_command("query", sql, *arguments).stdout.splitlines()[1:]
