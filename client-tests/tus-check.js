// Checks @tus/s3-store: an upload starts at a tus server in one region and resumes at another.
// Takes a file of more than 20 MB.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { DeleteObjectsCommand, GetObjectCommand, S3Client } from "@aws-sdk/client-s3";
import { S3Store } from "@tus/s3-store";
import { Server } from "@tus/server";

const Bucket = "clips";
const TUS_VERSION = { "Tus-Resumable": "1.0.0" };
// Not a multiple of the part size, so the store keeps an incomplete part.
const INTERRUPTION_OFFSET = 20_000_000;

async function startServer(endpoint) {
  const datastore = new S3Store({ s3ClientConfig: { bucket: Bucket, endpoint } });
  const server = new Server({ path: "/files", datastore }).listen({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  server.unref();
  return `http://127.0.0.1:${server.address().port}/files`;
}

async function sendRequest(method, url, headers, body) {
  const response = await fetch(url, { method, headers: { ...TUS_VERSION, ...headers }, body });
  assert.ok(response.ok, `${method} ${response.status} ${await response.text()}`);
  return response.headers;
}

function sendBytes(url, offset, bytes) {
  const headers = { "Content-Type": "application/offset+octet-stream", "Upload-Offset": offset };
  return sendRequest("PATCH", url, headers, bytes);
}

const content = await readFile(process.argv[2]);
const firstServer = await startServer(process.env.UPLOAD_ENDPOINT);
const secondServer = await startServer(process.env.READ_ENDPOINT);

const created = await sendRequest("POST", firstServer, { "Upload-Length": content.length });
const Key = created.get("Location").split("/").at(-1);
await sendBytes(`${firstServer}/${Key}`, 0, content.subarray(0, INTERRUPTION_OFFSET));
const offset = Number((await sendRequest("HEAD", `${secondServer}/${Key}`)).get("Upload-Offset"));
assert.equal(offset, INTERRUPTION_OFFSET);
await sendBytes(`${secondServer}/${Key}`, offset, content.subarray(offset));

const client = new S3Client({ endpoint: process.env.UPLOAD_ENDPOINT });
const object = await client.send(new GetObjectCommand({ Bucket, Key }));
assert.ok(content.equals(await object.Body.transformToByteArray()));
const Objects = [{ Key }, { Key: `${Key}.info` }];
await client.send(new DeleteObjectsCommand({ Bucket, Delete: { Objects } }));
