// Checks the AWS SDK for JavaScript with its default settings. Takes a directory of files.
import assert from "node:assert/strict";
import { createReadStream } from "node:fs";
import { readdir, readFile } from "node:fs/promises";
import path from "node:path";
import {
  DeleteObjectsCommand,
  GetObjectCommand,
  HeadObjectCommand,
  ListObjectsV2Command,
  PutObjectCommand,
  S3Client,
} from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const Bucket = "clips";
const directory = process.argv[2];
const writer = new S3Client({ endpoint: process.env.UPLOAD_ENDPOINT });
const reader = new S3Client({ endpoint: process.env.READ_ENDPOINT });

async function listKeys() {
  const page = await reader.send(new ListObjectsV2Command({ Bucket, Prefix: "js/" }));
  return (page.Contents ?? []).map((entry) => entry.Key);
}

async function verifyDownload(Key, expected) {
  const object = await reader.send(new GetObjectCommand({ Bucket, Key }));
  assert.ok(expected.equals(await object.Body.transformToByteArray()), Key);
}

const keys = [];
for (const name of await readdir(directory)) {
  const file = path.join(directory, name);
  const content = await readFile(file);
  const [managed, streamed, presigned] = ["managed", "streamed", "presigned"].map(
    (method) => `js/${method}/${name}`,
  );
  await new Upload({
    client: writer,
    params: { Bucket, Key: managed, Body: createReadStream(file) },
  }).done();
  await writer.send(new PutObjectCommand({ Bucket, Key: streamed, Body: createReadStream(file) }));
  const url = await getSignedUrl(
    writer,
    new PutObjectCommand({ Bucket, Key: presigned, Metadata: { owner: "ana" } }),
  );
  const response = await fetch(url, { method: "PUT", body: content });
  assert.equal(response.status, 200, await response.text());
  for (const key of [managed, streamed, presigned]) {
    await verifyDownload(key, content);
    keys.push(key);
  }
}

// With a Buffer as the body, the SDK signs this header as UTF-8 and sends it as ISO-8859-1.
const titled = { Bucket, Key: "js/titled" };
const Metadata = { title: "café" };
await writer.send(new PutObjectCommand({ ...titled, Metadata, Body: Buffer.from("x") }));
assert.deepEqual((await reader.send(new HeadObjectCommand(titled))).Metadata, Metadata);
keys.push(titled.Key);

const multipart = { Bucket, Key: "js/multipart", Body: Buffer.alloc(6 << 20) };
const { Location } = await new Upload({ client: writer, params: multipart }).done();
assert.equal(Location, `${process.env.UPLOAD_ENDPOINT}/${Bucket}/${multipart.Key}`);
keys.push(multipart.Key);

assert.deepEqual(await listKeys(), keys.toSorted());
await writer.send(
  new DeleteObjectsCommand({ Bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } }),
);
assert.deepEqual(await listKeys(), []);
