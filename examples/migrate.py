"""Copies a bucket from another S3 store to Homeward, or compares the two. See docs/migration.md.

Keys are opaque strings, never paths. The stores are the AWS profiles "old" and "homeward".
"""

import argparse
import hashlib
import json
import math
import re
import sqlite3
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from typing import Any

import boto3
import botocore.session
from boto3.s3.transfer import TransferConfig
from botocore.auth import AUTH_TYPE_MAPS, S3SigV4Auth
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

THREAD_COUNT = 32
BATCH_SIZE = 1000
MIN_PART_SIZE = 8 << 20
MAX_PART_COUNT = 10_000
METADATA_FIELDS = (
    "CacheControl",
    "ContentDisposition",
    "ContentEncoding",
    "ContentLanguage",
    "ContentType",
    "Expires",
    "Metadata",
)


class Signer(S3SigV4Auth):  # type: ignore[misc]
    """botocore's signer also collapses Unicode spaces, such as U+202F, which servers keep."""

    def _header_value(self, value: str) -> str:
        return re.sub(r"[ \t]+", " ", value).strip(" ")


AUTH_TYPE_MAPS["s3v4"] = Signer


def extract_raw_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    """boto3 rewrites Expires as a date, and refuses metadata that is not ASCII."""
    headers = {f"x-amz-meta-{name}": value for name, value in params.pop("Metadata", {}).items()}
    if "Expires" in params:
        headers["Expires"] = params.pop("Expires")
    context["raw_headers"] = headers


def add_raw_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    params["headers"].update(context["raw_headers"])


class Bucket:
    def __init__(self, profile_name: str, name: str) -> None:
        config = Config(
            max_pool_connections=THREAD_COUNT,
            retries={"mode": "standard"},
            signature_version="s3v4",
        )
        session = botocore.session.Session(profile=profile_name)
        # boto3 prefers AWS_ENDPOINT_URL to the profile's endpoint_url, and ignores it before 1.28.
        endpoint_url = session.get_scoped_config().get("endpoint_url")
        self.client = boto3.Session(botocore_session=session).client(
            "s3", endpoint_url=endpoint_url, config=config
        )
        events = self.client.meta.events
        for operation in ("PutObject", "CreateMultipartUpload"):
            events.register(f"provide-client-params.s3.{operation}", extract_raw_headers)
            events.register(f"before-call.s3.{operation}", add_raw_headers)
        self.name = name

    def list_keys(self) -> Iterator[str]:
        for page in self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name):
            yield from (entry["Key"] for entry in page.get("Contents", []))

    def head_object(self, key: str) -> dict[str, Any]:
        return dict(self.client.head_object(Bucket=self.name, Key=key))

    def digest_object(self, key: str) -> dict[str, Any]:
        """Returns the object's metadata and the hash of its bytes."""
        response = self.client.get_object(Bucket=self.name, Key=key)
        digest = hashlib.sha256()
        for chunk in response["Body"].iter_chunks(1 << 20):
            digest.update(chunk)
        return select_metadata(response) | {"SHA256": digest.hexdigest()}


@dataclass(frozen=True)
class Entry:
    """A listed key. `fingerprint` identifies both objects as they were at the last copy."""

    key: str
    is_in_source: bool
    is_in_target: bool
    fingerprint: str | None


@dataclass(frozen=True)
class Outcome:
    """`fingerprint` replaces that of the entry."""

    fingerprint: str | None
    message: str | None = None
    is_failure: bool = False


Action = Callable[[Bucket, Bucket, Entry], Outcome]


def select_metadata(response: dict[str, Any]) -> dict[str, Any]:
    # Newer versions of boto3 move an Expires header that is no date to ExpiresString.
    raw_expires = response["ResponseMetadata"]["HTTPHeaders"].get("expires")
    fields = response | {"Expires": response.get("ExpiresString", raw_expires)}
    return {name: fields[name] for name in METADATA_FIELDS if fields.get(name)}


def decode_headers(metadata: dict[str, Any]) -> dict[str, Any]:
    """boto3 decodes received headers as Latin-1, but encodes those that it sends as UTF-8."""
    return {
        name: value.encode("latin-1").decode() if isinstance(value, str) else decode_headers(value)
        for name, value in metadata.items()
    }


def compute_fingerprint(*responses: dict[str, Any]) -> str:
    versions = [
        [each["ETag"], each["ContentLength"], each["LastModified"], select_metadata(each)]
        for each in responses
    ]
    return hashlib.sha256(json.dumps(versions, default=str, sort_keys=True).encode()).hexdigest()


def sync_object(source: Bucket, target: Bucket, entry: Entry) -> Outcome:
    key = entry.key
    if not entry.is_in_source:
        if entry.fingerprint is None:
            return Outcome(None, "only in Homeward, and not a recorded copy", is_failure=True)
        target.client.delete_object(Bucket=target.name, Key=key)
        return Outcome(None, "deleted")
    if entry.is_in_target and entry.fingerprint == compute_fingerprint(
        source.head_object(key), target.head_object(key)
    ):
        return Outcome(entry.fingerprint)
    response = source.client.get_object(Bucket=source.name, Key=key)
    part_size = max(MIN_PART_SIZE, math.ceil(response["ContentLength"] / MAX_PART_COUNT))
    with closing(response["Body"]) as body:
        target.client.upload_fileobj(
            body,
            target.name,
            key,
            ExtraArgs=decode_headers(select_metadata(response)),
            Config=TransferConfig(multipart_chunksize=part_size, use_threads=False),
        )
    return Outcome(compute_fingerprint(response, target.head_object(key)), "copied")


def check_object(source: Bucket, target: Bucket, entry: Entry) -> Outcome:
    if not (entry.is_in_source and entry.is_in_target):
        message = "missing in Homeward" if entry.is_in_source else "only in Homeward"
        return Outcome(entry.fingerprint, message, is_failure=True)
    expected, actual = source.digest_object(entry.key), target.digest_object(entry.key)
    if expected == actual:
        return Outcome(entry.fingerprint)
    names = [name for name in expected | actual if expected.get(name) != actual.get(name)]
    # Without a fingerprint, the next sync copies the object.
    return Outcome(None, f"differs in {', '.join(names)}", is_failure=True)


def list_entries(
    source: Bucket, target: Bucket, database: sqlite3.Connection
) -> Iterator[list[Entry]]:
    """Joins the two listings on disk, because they may not fit in memory."""
    database.execute("CREATE TEMP TABLE listings (key TEXT, is_source INTEGER)")
    for bucket in (source, target):
        rows = ((key, bucket is source) for key in bucket.list_keys())
        database.executemany("INSERT INTO listings VALUES (?, ?)", rows)
    database.execute(
        "CREATE TEMP TABLE entries AS SELECT key, max(is_source), max(NOT is_source), fingerprint"
        " FROM listings LEFT JOIN copies USING (key) GROUP BY key"
    )
    cursor = database.execute("SELECT * FROM entries")
    while batch := cursor.fetchmany(BATCH_SIZE):
        yield [Entry(*row) for row in batch]


def apply_action(
    action: Action, source: Bucket, target: Bucket, database: sqlite3.Connection
) -> bool:
    """Returns whether `action` succeeded for every key of either bucket."""

    def process_entry(entry: Entry) -> Outcome:
        try:
            return action(source, target, entry)
        except (BotoCoreError, ClientError) as error:
            return Outcome(entry.fingerprint, str(error), is_failure=True)
        except UnicodeDecodeError as error:
            message = f"header_value={error.object!r} is not UTF-8, so boto3 cannot send it"
            return Outcome(entry.fingerprint, message, is_failure=True)

    database.execute("CREATE TABLE IF NOT EXISTS copies (key TEXT PRIMARY KEY, fingerprint TEXT)")
    key_count = failure_count = 0
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for batch in list_entries(source, target, database):
            for entry, outcome in zip(batch, executor.map(process_entry, batch), strict=True):
                if outcome.fingerprint != entry.fingerprint:
                    row = (entry.key, outcome.fingerprint)
                    database.execute("REPLACE INTO copies VALUES (?, ?)", row)
                if outcome.message:
                    print(f"{entry.key!a}: {outcome.message}")
                key_count += 1
                failure_count += outcome.is_failure
            database.commit()
    print(f"key_count={key_count} failure_count={failure_count}")
    return failure_count == 0


def main() -> int:
    actions: dict[str, Action] = {"sync": sync_object, "check": check_object}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions)
    parser.add_argument("old_bucket")
    parser.add_argument("homeward_bucket")
    arguments = parser.parse_args()
    source = Bucket("old", arguments.old_bucket)
    target = Bucket("homeward", arguments.homeward_bucket)
    with closing(sqlite3.connect(f"migration_{source.name}_{target.name}.sqlite")) as database:
        return 0 if apply_action(actions[arguments.action], source, target, database) else 1


if __name__ == "__main__":
    sys.exit(main())
