"""Runs the Python blocks of docs/resumable-uploads.md with a phone that sends wrong parts."""

import os
import urllib.request
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from recipes import MIB, read_code_blocks

KEY = "phone/video.mp4"
PART_SIZE = 5 * MIB


def put_part(url: str, content: bytes) -> None:
    headers = {"Content-Type": "application/octet-stream"}
    urllib.request.urlopen(urllib.request.Request(url, content, headers, method="PUT")).close()


def main() -> None:
    endpoint = os.environ["UPLOAD_ENDPOINT"]
    recipe: dict[str, Any] = {"boto3": boto3, "Config": Config, "ENDPOINT": endpoint}
    exec("\n".join(read_code_blocks("resumable-uploads.md", "python")), recipe)
    video = os.urandom(2 * PART_SIZE + 1000)
    parts = {index + 1: video[index * PART_SIZE :][:PART_SIZE] for index in range(3)}
    upload = (KEY, recipe["start_upload"](KEY), len(video))

    urls = recipe["presign_missing_parts"](*upload)
    assert list(urls) == [1, 2, 3], list(urls)
    put_part(urls[1], parts[1])
    put_part(urls[2], parts[2][:-1])
    put_part(urls[3], parts[3][:-1])
    try:
        recipe["complete_upload"](*upload)
        raise AssertionError("A truncated video was completed")
    except ClientError as error:
        assert error.response["Error"]["Code"] in ("InvalidPart", "InvalidRequest"), error

    urls = recipe["presign_missing_parts"](*upload)
    assert list(urls) == [2, 3], f"The short parts are not sent again: numbers={list(urls)}"
    for number, url in urls.items():
        put_part(url, parts[number])
    recipe["complete_upload"](*upload)

    assert recipe["s3"].get_object(Bucket="clips", Key=KEY)["Body"].read() == video
    recipe["s3"].delete_object(Bucket="clips", Key=KEY)


main()
