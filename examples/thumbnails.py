#!/usr/bin/env python3
"""A webhook that makes a thumbnail of each new clip. See docs/events.md.

Usage: thumbnails.py PORT REGION=ENDPOINT...
It needs ffmpeg, boto3, AWS credentials, and the target's token in the variable TOKEN. It listens
on loopback, or on the address in the variable HOST.
"""

import hmac
import json
import os
import shutil
import subprocess
import sys
import tempfile
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote_plus

import boto3
from botocore.exceptions import ClientError

# An event without an answer is sent again after 30 s, so queue longer work instead.
FFMPEG_TIMEOUT_SECONDS = 20
# A deleted clip or bucket, a clip with SSE-C, and a thumbnail's key above 1,024 bytes.
PERMANENT_ERROR_CODES = {"NoSuchKey", "NoSuchBucket", "InvalidRequest", "KeyTooLongError"}
AUTHORIZATION = f"Bearer {os.environ['TOKEN']}".encode()
CLIENTS_BY_REGION = {
    region: boto3.client("s3", endpoint_url=endpoint, region_name=region)
    for region, endpoint in (argument.split("=", 1) for argument in sys.argv[2:])
}


def remove_thumbnail(s3: Any, thumbnail: dict[str, str]) -> None:
    """Deletes an earlier clip's thumbnail. Deleting a missing one could add a delete marker."""
    try:
        s3.get_object(**thumbnail)["Body"].close()
    except s3.exceptions.NoSuchKey:
        return
    s3.delete_object(**thumbnail)


def make_thumbnail(record: dict[str, Any]) -> bool:
    """Reads the key's current clip, so a repeated or late event does no harm.

    Returns False if the clip was replaced meanwhile, since the handler of the new clip may have
    stored its thumbnail first.
    """
    region = record["homeward"]["dataRegion"]
    s3 = CLIENTS_BY_REGION.get(region) or next(iter(CLIENTS_BY_REGION.values()))
    bucket = record["s3"]["bucket"]["name"]
    key = unquote_plus(record["s3"]["object"]["key"])
    with tempfile.TemporaryDirectory() as directory:
        clip_path = os.path.join(directory, "clip")
        # download_file begins with a HEAD, whose errors have no code.
        response = s3.get_object(Bucket=bucket, Key=key)
        with open(clip_path, "wb") as clip:
            shutil.copyfileobj(response["Body"], clip)
        # "-f mp4" keeps an uploaded playlist from making ffmpeg read other files.
        command = ["ffmpeg", "-loglevel", "error", "-nostdin", "-f", "mp4", "-i", clip_path]
        command += ["-vf", "scale=320:-2", "-frames:v", "1", "-f", "mjpeg", "-"]
        ffmpeg = subprocess.run(command, capture_output=True, timeout=FFMPEG_TIMEOUT_SECONDS)
    # ffmpeg exits with 255 after a signal that it handles.
    if ffmpeg.returncode < 0 or ffmpeg.returncode == 255:
        ffmpeg.check_returncode()
    thumbnail = {"Bucket": bucket, "Key": f"thumbnails/{key}.jpg"}
    if ffmpeg.stdout:
        s3.put_object(**thumbnail, Body=ffmpeg.stdout, ContentType="image/jpeg")
        print(f"Made a thumbnail of key={key!r} in region={region}", flush=True)
    else:
        # Acknowledged, since a repetition would fail too.
        remove_thumbnail(s3, thumbnail)
        print(f"key={key!r} is not a video: {ffmpeg.stderr!r}", flush=True)
    try:
        s3.head_object(Bucket=bucket, Key=key, IfMatch=response["ETag"])
    except ClientError:
        return False
    return True


def handle_creation(record: dict[str, Any]) -> None:
    """Returns normally after a failure that a repetition of the event would have too."""
    key = unquote_plus(record["s3"]["object"]["key"])
    try:
        if not make_thumbnail(record) and not make_thumbnail(record):
            raise RuntimeError(f"key={key!r} keeps changing")
    except ClientError as error:
        if error.response["Error"]["Code"] not in PERMANENT_ERROR_CODES:
            raise
        print(f"key={key!r} gets no thumbnail: {error}", flush=True)


class EventHandler(BaseHTTPRequestHandler):
    """An exception closes the connection without an answer, so the event is sent again."""

    def do_POST(self) -> None:
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), AUTHORIZATION):
            self.send_error(HTTPStatus.UNAUTHORIZED)
            return
        for record in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]:
            if record["eventName"].startswith("ObjectCreated:"):
                handle_creation(record)
        self.send_response(HTTPStatus.NO_CONTENT)
        self.end_headers()


address = (os.environ.get("HOST", "127.0.0.1"), int(sys.argv[1]))
ThreadingHTTPServer(address, EventHandler).serve_forever()
