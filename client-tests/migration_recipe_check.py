"""Runs the blocks of docs/migration.md between two buckets. Takes an empty directory."""

import io
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from recipes import MIB, ROOT, create_client, read_code_blocks

ENDPOINT = os.environ["UPLOAD_ENDPOINT"]
DIRECTORY = Path(sys.argv[1])
OLD_BUCKET, NEW_BUCKET = "old-clips", "new-clips"
SYNC_COMMAND, CHECK_COMMAND = read_code_blocks("migration.md", "console")
# Keys that a tool for files would merge, skip or rename.
UNUSUAL_KEYS = ["caf\u00e9", "cafe\u0301", "a/./b", "./c", "d/../e", "f//g", "h/", "i +%\n"]
HEADERS = {
    "CacheControl": "no-cache",
    "ContentDisposition": 'inline; filename="jos\u00e9\u202fPM.mp4"',
    "ContentEncoding": "gzip",
    "ContentLanguage": "en",
    "ContentType": "text/plain",
    "Expires": "Tue, 01 Jan 2030 00:00:00 GMT",
    "Metadata": {"creator": "1"},
}
# Values that the parameters of boto3 cannot express.
RAW_HEADERS = {"expires": "never", "x-amz-meta-title": "\u00c9t\u00e9"}
CLIENT = create_client(ENDPOINT)


def write_profiles() -> None:
    (text,) = read_code_blocks("migration.md", "ini")
    for placeholder, value in {
        "https://old.example.com": ENDPOINT,
        "https://sin.example.com": ENDPOINT,
        "key_id = ...": f"key_id = {os.environ['AWS_ACCESS_KEY_ID']}",
        "access_key = ...": f"access_key = {os.environ['AWS_SECRET_ACCESS_KEY']}",
    }.items():
        assert placeholder in text, placeholder
        text = text.replace(placeholder, value)
    (DIRECTORY / "config").write_text(text)


def assert_command(command: str, exit_code: int, reported_keys: list[str]) -> None:
    environment = os.environ | {"AWS_CONFIG_FILE": str(DIRECTORY / "config")}
    # The profiles must outrank this, or the check could compare one store with itself.
    environment["AWS_ENDPOINT_URL"] = f"{ENDPOINT}/other-store"
    result = subprocess.run(
        command, shell=True, cwd=DIRECTORY, env=environment, stdout=subprocess.PIPE, text=True
    )
    assert result.returncode == exit_code, result
    actual_keys = [line.split(": ")[0] for line in result.stdout.splitlines()[:-1]]
    assert sorted(actual_keys) == sorted(map(ascii, reported_keys)), result


def read_bucket(bucket: str) -> dict[str, Any]:
    objects = {}
    for entry in CLIENT.list_objects_v2(Bucket=bucket)["Contents"]:
        response = CLIENT.get_object(Bucket=bucket, Key=entry["Key"])
        objects[entry["Key"]] = [response["Body"].read(), *map(response.get, HEADERS)]
    return objects


def put_multipart_object() -> None:
    CLIENT.upload_fileobj(io.BytesIO(os.urandom(9 * MIB)), OLD_BUCKET, "multipart")


def check_raw_headers() -> None:
    client = create_client(ENDPOINT)
    for operation in ("PutObject", "CreateMultipartUpload"):
        client.meta.events.register(
            f"before-call.s3.{operation}", lambda params, **_: params["headers"].update(RAW_HEADERS)
        )
    sizes = {"raw-small": 1000, "raw-multipart": 9 * MIB}
    for key, size in sizes.items():
        client.upload_fileobj(io.BytesIO(os.urandom(size)), OLD_BUCKET, key)
    assert_command(SYNC_COMMAND, 0, list(sizes))
    for key in sizes:
        response = CLIENT.head_object(Bucket=NEW_BUCKET, Key=key)
        title = response["Metadata"]["title"].encode("latin-1").decode()
        assert [response["ExpiresString"], title] == list(RAW_HEADERS.values()), response


def main() -> None:
    write_profiles()
    (DIRECTORY / "examples").symlink_to(ROOT / "examples")
    for bucket in (OLD_BUCKET, NEW_BUCKET):
        CLIENT.create_bucket(Bucket=bucket)
    keys = [*UNUSUAL_KEYS, "retyped", "deleted"]
    for key in keys:
        CLIENT.put_object(Bucket=OLD_BUCKET, Key=key, Body=os.urandom(1000), **HEADERS)
    put_multipart_object()
    assert_command(CHECK_COMMAND, 1, [*keys, "multipart"])
    assert_command(SYNC_COMMAND, 0, [*keys, "multipart"])

    put_multipart_object()
    CLIENT.delete_object(Bucket=OLD_BUCKET, Key="deleted")
    CLIENT.copy_object(
        Bucket=OLD_BUCKET,
        Key="retyped",
        CopySource=f"{OLD_BUCKET}/retyped",
        MetadataDirective="REPLACE",
        ContentType="video/mp4",
    )
    assert_command(SYNC_COMMAND, 0, ["multipart", "deleted", "retyped"])
    assert read_bucket(NEW_BUCKET) == read_bucket(OLD_BUCKET)
    check_raw_headers()
    assert_command(CHECK_COMMAND, 0, [])

    content = CLIENT.get_object(Bucket=OLD_BUCKET, Key="retyped")["Body"].read()
    CLIENT.put_object(Bucket=NEW_BUCKET, Key="retyped", Body=content, ContentType="image/png")
    for key in ("a/./b", "extra"):
        CLIENT.put_object(Bucket=NEW_BUCKET, Key=key, Body=os.urandom(1000), **HEADERS)
    assert_command(CHECK_COMMAND, 1, ["retyped", "a/./b", "extra"])
    assert_command(SYNC_COMMAND, 1, ["retyped", "a/./b", "extra"])
    assert_command(CHECK_COMMAND, 1, ["extra"])


main()
