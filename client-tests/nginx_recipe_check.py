"""Runs the nginx block of docs/geodns-and-cdn.md. Takes an empty directory and a free port."""

import getpass
import grp
import http.client
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

import boto3
from botocore import UNSIGNED
from botocore.config import Config
from recipes import MIB, create_client, read_code_blocks

ORIGIN = os.environ["UPLOAD_ENDPOINT"]
BUCKET = "cdn"
IMMUTABLE = "public, max-age=31536000, immutable"
VIDEO = os.urandom(20 * MIB)
CLIENT = create_client(ORIGIN)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def start_nginx(directory: Path, port: int) -> Iterator[str]:
    (block,) = read_code_blocks("geodns-and-cdn.md", "nginx")
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    address = f"127.0.0.1:{port}"
    (directory / "nginx.conf").write_text(f"""
        user {getpass.getuser()} {grp.getgrgid(os.getgid()).gr_name};
        daemon off; master_process off; pid nginx.pid; events {{}}
        error_log stderr; error_log warnings.log warn;
        http {{
            access_log off;
            {"".join(f"{module}_temp_path {module};" for module in modules)}
            proxy_cache_path cache keys_zone=clips:1m;
            server {{ listen {address}; {block.replace("https://media.example.com", ORIGIN)} }}
        }}""")
    with subprocess.Popen(
        ["nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
    ) as process:
        try:
            wait_until("nginx", lambda: is_listening(port))
            yield f"http://{address}"
        finally:
            process.kill()


def fetch_url(
    url: str, headers: dict[str, str] | None = None, read_delay_seconds: float = 0
) -> tuple[int, bytes]:
    address = urlsplit(url).netloc
    with closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("GET", url.removeprefix(f"http://{address}"), headers=headers or {})
        response = connection.getresponse()
        time.sleep(read_delay_seconds)
        return response.status, response.read()


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"Timeout while waiting for {description}"
        time.sleep(0.2)


def put_object(key: str, content: bytes, cache_control: str) -> Any:
    return CLIENT.put_object(Bucket=BUCKET, Key=key, Body=content, CacheControl=cache_control)


def download_with_cli(proxy: str, key: str, *options: str) -> bytes:
    path = Path(sys.argv[1]) / "download"
    command = ["aws", "--endpoint-url", proxy, *options, "s3", "cp", "--only-show-errors"]
    subprocess.run([*command, f"s3://{BUCKET}/{key}", path], check=True)
    return path.read_bytes()


def check_signed_requests(proxy: str) -> None:
    key = "private/a b+é.mp4"
    put_object(key, VIDEO, IMMUTABLE)
    client = create_client(proxy)
    response = client.get_object(Bucket=BUCKET, Key=key, Range="bytes=100-199")
    assert response["Body"].read() == VIDEO[100:200]
    assert download_with_cli(proxy, key) == VIDEO
    assert fetch_url(f"{proxy}/{BUCKET}/{quote(key)}")[0] == 403

    url = client.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key})
    assert fetch_url(url) == (200, VIDEO)
    CLIENT.delete_object(Bucket=BUCKET, Key=key)
    assert fetch_url(url)[0] == 404, "A presigned URL was served from the cache"


def check_slow_viewer(proxy: str) -> None:
    """nginx stops reading while a viewer drains its temporary file, which the gateway times out."""
    key = "private/slow.mp4"
    put_object(key, VIDEO, IMMUTABLE)
    url = create_client(proxy).generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key})
    assert fetch_url(url, read_delay_seconds=2) == (200, VIDEO)
    warnings = (Path(sys.argv[1]) / "warnings.log").read_text()
    assert "buffered to a temporary file" not in warnings, warnings


def check_uncacheable_object(proxy: str) -> None:
    key = "public/mutable.mp4"
    url = f"{proxy}/{BUCKET}/{key}"
    old_etag = put_object(key, b"old", "no-cache")["ETag"]
    etag = put_object(key, VIDEO, "no-cache")["ETag"]
    wait_until("the policy", lambda: fetch_url(f"{ORIGIN}/{BUCKET}/{key}")[0] == 200)
    byte_range = {"Range": "bytes=100-199"}
    old_date = "Sat, 01 Jan 2000 00:00:00 GMT"
    assert fetch_url(url, byte_range) == (206, VIDEO[100:200])
    assert fetch_url(url, byte_range | {"If-Match": etag}) == (206, VIDEO[100:200])
    assert fetch_url(url, byte_range | {"If-Match": old_etag})[0] == 412
    assert fetch_url(url, byte_range | {"If-Unmodified-Since": old_date})[0] == 412
    assert fetch_url(url, byte_range | {"If-Range": old_etag}) == (200, VIDEO)
    assert fetch_url(url, byte_range | {"If-Range": old_date}) == (200, VIDEO)
    assert download_with_cli(proxy, key, "--no-sign-request") == VIDEO
    viewer = boto3.client(
        "s3", endpoint_url=proxy, region_name="us-east-1", config=Config(signature_version=UNSIGNED)
    )
    response = viewer.get_object(Bucket=BUCKET, Key=key, Range="bytes=100-199")
    assert response["Body"].read() == VIDEO[100:200]


def check_cached_object(proxy: str) -> None:
    key = "public/immutable.mp4"
    url = f"{proxy}/{BUCKET}/{key}"
    etag = put_object(key, VIDEO, IMMUTABLE)["ETag"]
    assert fetch_url(url, {"Range": "bytes=-100"}) == (206, VIDEO[-100:])
    assert fetch_url(url) == (200, VIDEO)
    # Only the cache has the object from here on.
    CLIENT.delete_object(Bucket=BUCKET, Key=key)
    assert fetch_url(url, {"Range": "bytes=100-199", "If-Range": etag}) == (206, VIDEO[100:200])
    assert fetch_url(url, {"If-None-Match": etag})[0] == 304


def main() -> None:
    CLIENT.create_bucket(Bucket=BUCKET)
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:GetObject",
        "Resource": f"arn:aws:s3:::{BUCKET}/public/*",
    }
    CLIENT.put_bucket_policy(Bucket=BUCKET, Policy=json.dumps({"Statement": [statement]}))
    with start_nginx(Path(sys.argv[1]), int(sys.argv[2])) as proxy:
        check_signed_requests(proxy)
        check_slow_viewer(proxy)
        check_uncacheable_object(proxy)
        check_cached_object(proxy)


main()
