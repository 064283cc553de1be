"""Checks boto3 with its default settings. Takes a directory of files; see client-tests/run."""

import io
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = "clips"


def list_keys(client: Any, prefix: str) -> list[str]:
    pages = client.get_paginator("list_objects_v2").paginate(
        Bucket=BUCKET, Prefix=prefix, PaginationConfig={"PageSize": 2}
    )
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def run_curl(*arguments: str) -> bytes:
    command = ["curl", "--silent", "--show-error", "--fail", "--cacert", os.environ["CA_FILE"]]
    return subprocess.run([*command, *arguments], check=True, stdout=subprocess.PIPE).stdout


def check_transfers(writer: Any, reader: Any, files: list[Path]) -> None:
    files_by_key = {f"boto3/a//../{file.name}": file for file in files}
    for key, file in files_by_key.items():
        writer.upload_file(str(file), BUCKET, key)
    assert list_keys(reader, "boto3/") == list(files_by_key)
    for key, file in files_by_key.items():
        download = io.BytesIO()
        reader.download_fileobj(BUCKET, key, download)
        assert download.getvalue() == file.read_bytes(), key
    writer.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in files_by_key]})
    assert list_keys(reader, "boto3/") == []


def check_presigning(client: Any, file: Path, expected_parameter: str) -> None:
    parameters = {"Bucket": BUCKET, "Key": f"presigned/{file.name}"}
    put_url = client.generate_presigned_url("put_object", parameters)
    get_url = client.generate_presigned_url(
        "get_object", parameters | {"ResponseContentDisposition": 'attachment; filename="é b"'}
    )
    assert expected_parameter in put_url, put_url
    run_curl("--upload-file", str(file), put_url)
    assert run_curl(get_url) == file.read_bytes()
    list_url = client.generate_presigned_url(
        "list_objects", {"Bucket": BUCKET, "Prefix": "presigned/"}
    )
    # SigV2 does not sign the prefix.
    expected_text = b"s3v4" if "AWSAccessKeyId=" in list_url else b"<Key>presigned/"
    assert expected_text in run_curl("--no-fail", list_url)
    assert b"<Key>" not in run_curl("--no-fail", list_url.replace("presigned", "pre"))
    client.delete_object(**parameters)

    form = client.generate_presigned_post(
        BUCKET, "presigned/${filename}", Conditions=[["content-length-range", 1, 100_000]]
    )
    fields = [f"{name}={value}" for name, value in form["fields"].items()]
    options = [argument for field in fields for argument in ("--form-string", field)]
    run_curl(*options, "--form", f"file=@{file}", form["url"])
    assert run_curl(get_url) == file.read_bytes()
    client.delete_object(**parameters)


def check_temporary_credentials(endpoint: str, file: Path) -> None:
    statement = {
        "Effect": "Allow",
        "Action": ["s3:Get*", "s3:PutObject", "s3:DeleteObject", "s3:ListBucket"],
        "Resource": [f"arn:aws:s3:::{BUCKET}", f"arn:aws:s3:::{BUCKET}/presigned/*"],
    }
    credentials = boto3.client("sts", endpoint_url=endpoint).assume_role(
        RoleArn="arn:aws:iam::000000000000:role/uploader",
        RoleSessionName="phone",
        Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}),
    )["Credentials"]
    session = boto3.Session(
        credentials["AccessKeyId"], credentials["SecretAccessKey"], credentials["SessionToken"]
    )
    client = session.client("s3", endpoint_url=endpoint)
    check_presigning(client, file, "AWSAccessKeyId=")
    version_4 = session.client("s3", endpoint_url=endpoint, config=Config(signature_version="s3v4"))
    check_presigning(version_4, file, "X-Amz-Security-Token=")
    try:
        client.put_object(Bucket=BUCKET, Key="outside", Body=b"")
    except ClientError as error:
        assert error.response["Error"]["Code"] == "AccessDenied", error
    else:
        raise AssertionError("The session wrote outside its prefix")


def main() -> None:
    files = sorted(Path(sys.argv[1]).iterdir())
    thumbnail = next(file for file in files if file.suffix == ".jpg")
    upload_endpoint = os.environ["UPLOAD_ENDPOINT"]
    writer = boto3.client("s3", endpoint_url=upload_endpoint)
    check_transfers(writer, boto3.client("s3", endpoint_url=os.environ["READ_ENDPOINT"]), files)
    check_presigning(writer, thumbnail, "AWSAccessKeyId=")
    version_4 = boto3.client(
        "s3", endpoint_url=upload_endpoint, config=Config(signature_version="s3v4")
    )
    check_presigning(version_4, thumbnail, "X-Amz-Signature=")
    check_temporary_credentials(upload_endpoint, thumbnail)


if __name__ == "__main__":
    main()
