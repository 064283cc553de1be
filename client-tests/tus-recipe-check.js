// Runs the tus server of docs/resumable-uploads.md in two regions, the first behind a proxy that
// injects faults. Takes the path of the server's module.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { S3 } from "@aws-sdk/client-s3";

const Bucket = "clips";
const MIB = 1024 * 1024;
const VIDEO = randomBytes(26 * MIB);
const TUS_VERSION = { "Tus-Resumable": "1.0.0" };
const s3 = new S3({ endpoint: process.env.UPLOAD_ENDPOINT });

// The proxy answers 503 to the requests that match, before or after the gateway has handled them.
let fault;

async function getAddress(server) {
  if (!server.listening) await once(server, "listening");
  server.unref();
  return `http://127.0.0.1:${server.address().port}`;
}

function forwardRequest(request, response) {
  const { method, headers, url } = request;
  const stage = fault?.pattern.test(`${method} ${url}`) ? fault.stage : undefined;
  const refuseRequest = () => response.writeHead(503).end();
  if (stage === "before") {
    request.resume().on("end", refuseRequest);
    return;
  }
  const upstream = http.request(
    process.env.UPLOAD_ENDPOINT + url,
    { method, headers },
    (answer) => {
      if (stage === "after") answer.resume().on("end", refuseRequest);
      else answer.pipe(response.writeHead(answer.statusCode, answer.headers));
    },
  );
  request.pipe(upstream).on("error", () => response.destroy());
}

async function startServer(endpoint) {
  Object.assign(process.env, { ENDPOINT: endpoint, HOST: "127.0.0.1", PORT: "0" });
  const { server } = await import(`${process.argv[2]}?${encodeURIComponent(endpoint)}`);
  return `${await getAddress(server)}/files`;
}

const proxy = await getAddress(http.createServer(forwardRequest).listen(0, "127.0.0.1"));
const firstServer = await startServer(proxy);
const secondServer = await startServer(process.env.READ_ENDPOINT);

async function createUpload(size = VIDEO.length) {
  const headers = { ...TUS_VERSION, "Upload-Length": size };
  const response = await fetch(firstServer, { method: "POST", headers });
  assert.equal(response.status, 201);
  return response.headers.get("Location").split("/").at(-1);
}

function sendHead(id) {
  return fetch(`${secondServer}/${id}`, { method: "HEAD", headers: TUS_VERSION });
}

async function getOffset(id) {
  const response = await sendHead(id);
  assert.equal(response.status, 200);
  return Number(response.headers.get("Upload-Offset"));
}

// `isAccepted` is false after an error status or a closed connection.
function startPatch(server, id, offset) {
  const request = http.request(`${server}/${id}`, {
    method: "PATCH",
    agent: false,
    headers: {
      ...TUS_VERSION,
      "Content-Type": "application/offset+octet-stream",
      "Upload-Offset": offset,
    },
  });
  const isAccepted = new Promise((resolve) => {
    request.on("response", (response) => resolve(response.statusCode === 204));
    request.on("error", () => resolve(false));
  }).finally(() => request.destroy());
  return { request, isAccepted };
}

function sendRange(server, id, startOffset, endOffset) {
  const { request, isAccepted } = startPatch(server, id, startOffset);
  request.end(VIDEO.subarray(startOffset, endOffset));
  return isAccepted;
}

// Like a tus client: asks for the offset, sends the rest, and repeats after a failure.
async function resumeUpload(id, endOffset = VIDEO.length) {
  for (let attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
    const offset = await getOffset(id);
    if (offset === endOffset || (await sendRange(secondServer, id, offset, endOffset))) return;
  }
  assert.fail(`The upload did not reach endOffset=${endOffset}`);
}

async function findMultipartUpload(Key) {
  const { Uploads } = await s3.listMultipartUploads({ Bucket, Prefix: Key });
  return { Bucket, Key, UploadId: Uploads[0].UploadId };
}

async function assertStored(Key, size = VIDEO.length) {
  const object = await s3.getObject({ Bucket, Key });
  const content = await object.Body.transformToByteArray();
  assert.ok(VIDEO.subarray(0, size).equals(content), "The stored video differs");
  assert.equal(await getOffset(Key), size);
  const { Contents } = await s3.listObjectsV2({ Bucket, Prefix: Key });
  assert.equal(Contents.length, 2, "Only the object and its descriptor remain");
  await s3.deleteObjects({ Bucket, Delete: { Objects: Contents.map(({ Key }) => ({ Key })) } });
}

afterEach(() => {
  fault = undefined;
});

for (const [name, pattern, stage] of [
  ["a refused part", /^PUT .*partNumber=2\b/, "before"],
  ["a part whose answer is lost", /^PUT .*partNumber=2\b/, "after"],
  ["a refused completion", /^POST .*uploadId=/, "before"],
  ["a completion whose answer is lost", /^POST .*uploadId=/, "after"],
]) {
  test(`resumes after ${name}`, async () => {
    const id = await createUpload();
    fault = { pattern, stage };
    assert.equal(await sendRange(firstServer, id, 0, VIDEO.length), false);
    await resumeUpload(id);
    await assertStored(id);
  });
}

test("a request that ends late at another server changes nothing", {
  timeout: 300_000,
}, async (t) => {
  const id = await createUpload();
  const stale = startPatch(firstServer, id, 0);
  stale.request.write(VIDEO.subarray(0, 9 * MIB));
  const upload = await findMultipartUpload(id);
  while (!(await s3.listParts(upload)).Parts) await sleep(100, undefined, { signal: t.signal });
  await resumeUpload(id, 19 * MIB);

  stale.request.end();
  await stale.isAccepted;

  assert.equal(await getOffset(id), 19 * MIB);
  await resumeUpload(id);
  await assertStored(id);
});

test("an upload that the store has dropped is gone, not complete", async () => {
  const id = await createUpload();
  assert.ok(await sendRange(firstServer, id, 0, MIB));
  await s3.abortMultipartUpload(await findMultipartUpload(id));
  assert.equal((await sendHead(id)).status, 410);
});

test("termination leaves nothing", async () => {
  const id = await createUpload();
  assert.ok(await sendRange(firstServer, id, 0, MIB));
  await fetch(`${secondServer}/${id}`, { method: "DELETE", headers: TUS_VERSION });
  assert.equal((await s3.listObjectsV2({ Bucket, Prefix: id })).KeyCount, 0);
  assert.equal((await s3.listMultipartUploads({ Bucket, Prefix: id })).Uploads, undefined);
});

for (const endOffsets of [[0], [1, 2, 3], [MIB, 5 * MIB, 5 * MIB + 1, 10 * MIB]]) {
  test(`stores a file whose requests end at ${endOffsets}`, async () => {
    const id = await createUpload(endOffsets.at(-1));
    for (const endOffset of endOffsets) {
      await resumeUpload(id, endOffset);
      assert.equal(await getOffset(id), endOffset);
    }
    await assertStored(id, endOffsets.at(-1));
  });
}
