// Checks minio-js with its default settings. Takes a directory of files.
import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import path from "node:path";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { Client } from "minio";

const BUCKET = "clips";
// Enough for upload ids that begin with 16 decimal digits.
const STREAM_COUNT = 40;

function createClient(endpoint) {
  const url = new URL(endpoint);
  return new Client({
    endPoint: url.hostname,
    port: Number(url.port),
    useSSL: url.protocol === "https:",
    region: process.env.AWS_REGION,
    accessKey: process.env.AWS_ACCESS_KEY_ID,
    secretKey: process.env.AWS_SECRET_ACCESS_KEY,
  });
}

const directory = process.argv[2];
const writer = createClient(process.env.UPLOAD_ENDPOINT);
const reader = createClient(process.env.READ_ENDPOINT);

async function listKeys() {
  const entries = await reader.listObjectsV2(BUCKET, "minio/", true).toArray();
  return entries.map((entry) => entry.name);
}

const contentsByKey = new Map();
for (const name of await readdir(directory)) {
  const file = path.join(directory, name);
  await writer.fPutObject(BUCKET, `minio/${name}`, file);
  contentsByKey.set(`minio/${name}`, await readFile(file));
}
// A stream of unknown size becomes a multipart upload.
await Promise.all(
  Array.from({ length: STREAM_COUNT }, (_, index) => {
    const content = Buffer.from(`stream ${index}`);
    contentsByKey.set(`minio/stream-${index}`, content);
    return writer.putObject(BUCKET, `minio/stream-${index}`, Readable.from([content]));
  }),
);
await Promise.all(
  [...contentsByKey].map(async ([key, content]) => {
    assert.ok(content.equals(await buffer(await reader.getObject(BUCKET, key))), key);
  }),
);
assert.deepEqual(await listKeys(), [...contentsByKey.keys()].toSorted());
await writer.removeObjects(BUCKET, [...contentsByKey.keys()]);
assert.deepEqual(await listKeys(), []);

// Pages of one entry, so that every key and common prefix becomes a marker.
const markerKeys = [
  "a b",
  "a%",
  "a%!",
  "a&b/c",
  "a+",
  "a+!",
  "b ",
  "b !",
  "b\u00a0",
  "c/d",
  "é",
].map((name) => `minio/${name}`);
await Promise.all(markerKeys.map((key) => writer.putObject(BUCKET, key, "x")));
for (const IncludeVersion of [false, true]) {
  const names = [];
  let page;
  do {
    page = await reader.listObjectsQuery(BUCKET, "minio/", page?.nextMarker, {
      Delimiter: "/",
      MaxKeys: 1,
      IncludeVersion,
      keyMarker: page?.keyMarker,
    });
    names.push(...page.objects.map((entry) => entry.name ?? entry.prefix));
  } while (page.isTruncated && names.length <= markerKeys.length);
  assert.deepEqual(
    names,
    markerKeys.map((key) => key.replace(/\/[cd]$/, "/")),
  );
}
await writer.removeObjects(
  BUCKET,
  markerKeys.map((name) => ({ name })),
);
assert.deepEqual(await listKeys(), []);
