"""Lists, copies and deletes the objects under a cloud's `COLDQ_URL`, as an operator's S3 client does."""

from harness.cloud import Cloud


def get_root_key(cloud: Cloud) -> str:
    """Returns the key prefix of `COLDQ_URL`, which is empty or ends with `/`."""
    key = cloud.variables["COLDQ_URL"].removeprefix(f"s3://{cloud.bucket}").strip("/")
    return f"{key}/" if key else ""


def list_paths(cloud: Cloud, directory: str = "") -> list[str]:
    """Returns the keys under `directory`. Both are relative to `COLDQ_URL`."""
    root_key = get_root_key(cloud)
    pages = (
        cloud.create_client()
        .get_paginator("list_objects_v2")
        .paginate(Bucket=cloud.bucket, Prefix=root_key + directory)
    )
    return [item["Key"].removeprefix(root_key) for page in pages for item in page.get("Contents", [])]


def read_object(cloud: Cloud, path: str) -> bytes:
    return bytes(cloud.create_client().get_object(Bucket=cloud.bucket, Key=get_root_key(cloud) + path)["Body"].read())


def write_object(cloud: Cloud, path: str, body: bytes) -> None:
    cloud.create_client().put_object(Bucket=cloud.bucket, Key=get_root_key(cloud) + path, Body=body)


def copy_installation(source: Cloud, destination: Cloud) -> None:
    for path in list_paths(source):
        write_object(destination, path, read_object(source, path))


def delete_installation(cloud: Cloud) -> None:
    client = cloud.create_client()
    for path in list_paths(cloud):
        client.delete_object(Bucket=cloud.bucket, Key=get_root_key(cloud) + path)
