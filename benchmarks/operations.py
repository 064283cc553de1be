"""The client of operations.sh. Takes the cluster's directory, the homeward command and a group."""

import hashlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = "clips"
ROUND_TRIP_MS = 180
THIRD_REGION_ROUND_TRIPS = 1 + 140 / ROUND_TRIP_MS
REPEAT_COUNT = int(os.environ.get("REPEAT_COUNT", "20"))
PART_COUNT = int(os.environ.get("PART_COUNT", "10000"))
LARGE_SIZE = int(os.environ.get("SIZE_MB", "2000")) * 1_000_000
PART_SIZE = 8 << 20
SETUP_THREAD_COUNT = 100
TRANSFER_THREAD_COUNT = 10  # The default of the AWS CLI and boto3.

cluster_directory, homeward, group_name = sys.argv[1:]
regions = json.loads(Path(cluster_directory, "cluster.json").read_text())["regions"]
config = Config(
    max_pool_connections=SETUP_THREAD_COUNT, read_timeout=300, retries={"total_max_attempts": 1}
)
home, nearby, third = (
    boto3.client("s3", endpoint_url=regions[name]["endpoints"][0], config=config)
    for name in ("sin", "usw", "fra")
)

# boto3 takes up to 100 ms to parse a page. The time between these events excludes that, and the
# body of a GET.
event_times: dict[str, float] = {}


def record_event_time(event_name: str, **_: Any) -> None:
    event_times[event_name.partition(".")[0]] = time.perf_counter()


for event in ("before-send", "before-parse"):
    nearby.meta.events.register(event, record_event_time)


def measure(
    name: str, min_round_trips: float | None, operation: Callable[..., Any], inputs: Iterable[Any]
) -> list[Any]:
    """Calls operation for each of inputs in turn, prints one row, and returns the results."""
    results, durations_ms, waits_ms = [], [], []
    for value in inputs:
        start = time.perf_counter()
        results.append(operation(value))
        durations_ms.append((time.perf_counter() - start) * 1000)
        waits_ms.append((event_times["before-parse"] - event_times["before-send"]) * 1000)
    median_ms = statistics.median(durations_ms)
    row = f"{name:<50} n={len(results):<3} p50 {median_ms:5.0f}, max {max(durations_ms):5.0f} ms"
    if min_round_trips is not None:
        wait_ms = statistics.median(waits_ms)
        row += f"; response {wait_ms:4.0f} ms"
        row += f" = {wait_ms / ROUND_TRIP_MS:.2f} round trips, least {min_round_trips:.3g}"
    print(row, flush=True)
    return results


def map_in_parallel(
    operation: Callable[..., Any], inputs: Iterable[Any], thread_count: int = SETUP_THREAD_COUNT
) -> list[Any]:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(operation, inputs))


def wait_for_drain() -> None:
    command = [homeward, "status", "--json", "--dir", cluster_directory]
    for _ in range(300):
        status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
        if all(region["pending_bytes"] == 0 for region in status["regions"].values()):
            return
        time.sleep(1)
    raise TimeoutError("The backlog did not drain within 300 s")


def put_objects(client: Any, size: int, count: int = REPEAT_COUNT) -> list[tuple[str, bytes]]:
    objects = [(random.randbytes(8).hex(), random.randbytes(size)) for _ in range(count)]
    map_in_parallel(
        lambda item: client.put_object(Bucket=BUCKET, Key=item[0], Body=item[1]), objects
    )
    return objects


def generate_new_objects(client: Any, size: int) -> Iterable[tuple[str, bytes]]:
    """Uploads each object just before its use, so that its bytes are not yet at home."""
    return (put_objects(client, size, 1)[0] for _ in range(REPEAT_COUNT))


def check_content(key: str, expected: bytes, **parameters: Any) -> None:
    assert nearby.get_object(Bucket=BUCKET, Key=key, **parameters)["Body"].read() == expected, key


def measure_first_byte(name: str, min_round_trips: float, objects: Iterable[Any]) -> None:
    bodies: list[tuple[bytes, Any]] = []

    def generate_keys() -> Iterable[str]:
        for key, expected in objects:
            yield key
            first_byte, body = bodies.pop()
            assert first_byte + body.read() == expected, key

    def read_first_byte(key: str) -> None:
        body = nearby.get_object(Bucket=BUCKET, Key=key)["Body"]
        bodies.append((body.read(1), body))

    measure(name, min_round_trips, read_first_byte, generate_keys())


def expect_error(code: str, operation: Callable[..., Any], *arguments: Any) -> None:
    try:
        operation(*arguments)
    except ClientError as error:
        if error.response["Error"]["Code"] == code:
            return
        raise
    raise AssertionError(f"Expected code={code}, but the request succeeded")


def measure_reads() -> None:
    for location, client, min_round_trips in (
        ("nearby", nearby, 1),
        ("at home", home, 1),
        ("in a third region", third, THIRD_REGION_ROUND_TRIPS),
    ):
        for size in (20_000, 200_000):
            name, objects = f"GET {size:,} bytes {location}", generate_new_objects(client, size)
            measure(name, min_round_trips, lambda item: check_content(*item), objects)
        objects = generate_new_objects(client, 5_000_000)
        measure_first_byte(f"GET first byte of 5 MB {location}", min_round_trips, objects)
    keys = [key for key, _ in put_objects(home, 20_000)]
    measure("HEAD", 1, lambda key: nearby.head_object(Bucket=BUCKET, Key=key), keys)
    measure(
        "GET of a missing key",
        1,
        lambda key: expect_error("NoSuchKey", check_content, f"{key}-missing", b""),
        keys,
    )


def copy_object(key: str) -> None:
    nearby.copy_object(Bucket=BUCKET, Key=f"{key}-copy", CopySource=f"{BUCKET}/{key}")


def measure_writes() -> None:
    def copy_item(item: tuple[str, bytes]) -> tuple[str, bytes]:
        copy_object(item[0])
        return item

    for location, client in (("nearby", nearby), ("at home", home)):
        for size in (20_000, 750_000, 20_000_000):
            name = f"CopyObject of {size:,} bytes {location}"
            for key, content in measure(name, 2, copy_item, generate_new_objects(client, size)):
                check_content(f"{key}-copy", content)
    keys = [key for key, _ in put_objects(nearby, 20_000)]
    measure("DeleteObject", 1, lambda key: nearby.delete_object(Bucket=BUCKET, Key=key), keys)
    map_in_parallel(lambda key: expect_error("NoSuchKey", check_content, key, b""), keys)


class MultipartUpload:
    def __init__(self, key: str) -> None:
        upload_id = nearby.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
        self.key = key
        self.parameters = {"Bucket": BUCKET, "Key": key, "UploadId": upload_id}
        self.etags: dict[int, str] = {}

    def upload_part(self, number: int, content: bytes) -> None:
        response = nearby.upload_part(**self.parameters, PartNumber=number, Body=content)
        self.etags[number] = response["ETag"]

    def copy_part(self, number: int, source_key: str) -> None:
        self.etags[number] = nearby.upload_part_copy(
            **self.parameters,
            PartNumber=number,
            CopySource=f"{BUCKET}/{source_key}",
            CopySourceRange=f"bytes={(number - 1) * PART_SIZE}-{number * PART_SIZE - 1}",
        )["CopyPartResult"]["ETag"]

    def check_parts(self, marker: int = 0) -> None:
        parts = nearby.list_parts(**self.parameters, PartNumberMarker=marker)["Parts"]
        assert len(parts) == min(1000, len(self.etags) - marker)
        assert all(part["ETag"] == self.etags[part["PartNumber"]] for part in parts)

    def complete(self) -> None:
        parts = [
            {"PartNumber": number, "ETag": self.etags[number]} for number in sorted(self.etags)
        ]
        nearby.complete_multipart_upload(**self.parameters, MultipartUpload={"Parts": parts})

    def abort(self) -> None:
        nearby.abort_multipart_upload(**self.parameters)


def measure_multipart() -> None:
    content = random.randbytes(PART_SIZE)
    keys = (f"upload-{index}" for index in range(2 * REPEAT_COUNT))
    uploads = measure("CreateMultipartUpload", 1, MultipartUpload, keys)
    completed, aborted = uploads[:REPEAT_COUNT], uploads[REPEAT_COUNT:]
    measure("UploadPart of 8 MiB", 1, lambda upload: upload.upload_part(1, content), uploads)
    measure("ListParts of 1", 1, MultipartUpload.check_parts, aborted)
    measure("AbortMultipartUpload of 1 part", 1, MultipartUpload.abort, aborted)

    def generate_finished_uploads() -> Iterable[MultipartUpload]:
        for upload in completed:
            upload.upload_part(2, content)
            yield upload
            check_content(upload.key, content * 2)

    name = "CompleteMultipartUpload of 2 parts"
    measure(name, 1, MultipartUpload.complete, generate_finished_uploads())

    upload = MultipartUpload("many-parts")
    map_in_parallel(
        lambda number: upload.upload_part(number, b"%d" % number), range(1, PART_COUNT + 1)
    )
    measure(
        f"ListParts, 1,000 of {PART_COUNT:,}", 1, upload.check_parts, range(0, PART_COUNT, 1000)
    )
    # Valid parts would take 50 GB. These pass every step but the last check and the rows' update.
    measure(
        f"CompleteMultipartUpload of {PART_COUNT:,} too small parts",
        1,
        lambda _: expect_error("EntityTooSmall", upload.complete),
        range(3),
    )
    measure(f"AbortMultipartUpload of {PART_COUNT:,} parts", 1, MultipartUpload.abort, [upload])


def measure_large() -> None:
    part_count = LARGE_SIZE // PART_SIZE
    numbers = range(1, part_count + 1)
    size_text = f"{part_count * PART_SIZE // 1_000_000:,} MB"
    pattern = random.randbytes(PART_SIZE + part_count)

    def create_part(number: int) -> bytes:
        return pattern[number : number + PART_SIZE]

    def check_object(client: Any, key: str) -> None:
        body = client.get_object(Bucket=BUCKET, Key=key)["Body"]
        assert all(body.read(PART_SIZE) == create_part(number) for number in numbers), key

    def check_range(length: int) -> None:
        number, offset = random.choice(numbers), random.randrange(PART_SIZE - length)
        first = (number - 1) * PART_SIZE + offset
        expected = pattern[number + offset : number + offset + length]
        check_content("large", expected, Range=f"bytes={first}-{first + length - 1}")

    def copy_in_parts(key: str) -> None:
        copy = MultipartUpload(f"{key}-copy")
        map_in_parallel(lambda number: copy.copy_part(number, key), numbers, TRANSFER_THREAD_COUNT)
        copy.complete()

    upload = MultipartUpload("large")
    map_in_parallel(
        lambda number: upload.upload_part(number, create_part(number)),
        numbers,
        TRANSFER_THREAD_COUNT,
    )
    measure(f"CompleteMultipartUpload of {part_count} parts", 1, MultipartUpload.complete, [upload])
    wait_for_drain()
    for length in (1000, 1_000_000):
        measure(f"GET range of {length:,} bytes at home", 1, check_range, [length] * REPEAT_COUNT)
    measure(f"GET {size_text} at home", None, lambda key: check_object(nearby, key), ["large"])
    for name, copy in (("CopyObject", copy_object), ("UploadPartCopy", copy_in_parts)):
        measure(f"{name} of {size_text} at home", None, copy, ["large"])
        check_object(home, "large-copy")
    measure(
        f"DeleteObject of {size_text}",
        1,
        lambda key: nearby.delete_object(Bucket=BUCKET, Key=key),
        ["large", "large-copy"],
    )


def measure_listing(name: str, keys: list[str], prefixes: list[str], delimiter: str = "") -> None:
    """Compares each first page with the sorted keys."""
    pages = measure(
        name,
        1,
        lambda prefix: nearby.list_objects_v2(Bucket=BUCKET, Prefix=prefix, Delimiter=delimiter),
        prefixes,
    )
    for prefix, page in zip(prefixes, pages, strict=True):
        suffixes = [key.removeprefix(prefix) for key in keys if key.startswith(prefix)]
        if delimiter:
            suffixes = ["".join(suffix.partition(delimiter)[:2]) for suffix in suffixes]
        names = [entry["Key"] for entry in page.get("Contents", [])]
        names += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        assert sorted(names) == [prefix + suffix for suffix in sorted(set(suffixes))[:1000]], prefix


def delete_objects(keys: list[str]) -> None:
    response = nearby.delete_objects(
        Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]}
    )
    assert len(response["Deleted"]) == len(keys), response.get("Errors")


def measure_listings() -> None:
    deep_keys = sorted(
        "deep/" + "/".join(hashlib.sha256(b"%d" % index).hexdigest()) for index in range(3000)
    )
    map_in_parallel(lambda key: nearby.put_object(Bucket=BUCKET, Key=key), deep_keys)
    prefixes = [random.choice(deep_keys)[: 5 + 2 * depth] for depth in range(REPEAT_COUNT)]
    measure_listing("LIST with a delimiter, 64 levels deep", deep_keys, prefixes, "/")

    pages = home.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix="bench/")
    keys = list(pages.search("Contents[].Key"))
    roots = ["bench/"] * REPEAT_COUNT
    measure_listing(f"LIST 1 of {len(keys):,} keys", keys, random.sample(keys, REPEAT_COUNT))
    measure_listing("LIST 1,000 keys", keys, roots)
    measure_listing("LIST 1,000 common prefixes", keys, roots, "/")
    deleted_count = (len(keys) - 1) // 1000 * 1000
    batches = (keys[index : index + 1000] for index in range(0, deleted_count, 1000))
    measure("DeleteObjects of 1,000", 1, delete_objects, batches)
    delete_objects(keys[deleted_count:])
    measure_listing(f"LIST of {len(keys):,} deleted keys", [], roots)


{
    "reads": measure_reads,
    "writes": measure_writes,
    "multipart": measure_multipart,
    "large": measure_large,
    "listings": measure_listings,
}[group_name]()
