// Drives Chromium through a cross-origin upload, playback from another region, and the console.
// Takes the directory of a local cluster, which holds clip.mp4; see client-tests/run.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import {
  GetObjectCommand,
  PutBucketCorsCommand,
  PutObjectCommand,
  S3Client,
} from "@aws-sdk/client-s3";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";
import {
  Bucket,
  clipFile,
  cluster,
  launchBrowser,
  openPage,
  runDevCommand,
  TIMEOUT_MILLIS,
  takeScreenshot,
  writer,
} from "./browser-harness.js";

const HOSTILE_PREFIX = `<img src=x onerror="window.isInjected=1">/`;
const HOSTILE_KEY = `${HOSTILE_PREFIX}<script>window.isInjected=1</script>&😀`;

const consoleUrl = cluster.nodes.find((node) => node.region === "usw").admin_endpoint;
const reader = new S3Client({ endpoint: process.env.READ_ENDPOINT });

function setHomeBandwidth(rate) {
  runDevCommand("link", "sin", "usw", "--bandwidth", rate);
}

async function waitForPlayback(page, seconds) {
  await page.waitForFunction(
    (minimum) => document.querySelector("video").currentTime > minimum,
    seconds,
  );
}

/** An application page on its own origin, which holds no secret key. */
async function checkApplicationPage(browser, origin) {
  const rule = {
    AllowedOrigins: [origin],
    AllowedMethods: ["GET", "PUT", "POST"],
    AllowedHeaders: ["*"],
    ExposeHeaders: ["ETag"],
  };
  await writer.send(new PutBucketCorsCommand({ Bucket, CORSConfiguration: { CORSRules: [rule] } }));
  const putUrl = await getSignedUrl(writer, new PutObjectCommand({ Bucket, Key: "app/put.mp4" }));
  const form = await createPresignedPost(writer, { Bucket, Key: "app/form.mp4" });
  const playUrl = await getSignedUrl(reader, new GetObjectCommand({ Bucket, Key: "app/form.mp4" }));
  const page = await openPage(browser);
  await page.goto(origin);
  await page.setInputFiles("input", clipFile);

  const results = await page.evaluate(
    async ({ putUrl, form }) => {
      const file = document.querySelector("input").files[0];
      const body = new FormData();
      for (const [name, value] of [...Object.entries(form.fields), ["file", file]]) {
        body.append(name, value);
      }
      const responses = [
        await fetch(putUrl, { method: "PUT", body: file }),
        await fetch(form.url, { method: "POST", body }),
        await fetch(putUrl.replace("put.mp4", "other.mp4"), { method: "PUT", body: "x" }),
      ];
      return responses.map((response) => ({
        status: response.status,
        etag: response.headers.get("ETag"),
      }));
    },
    { putUrl, form },
  );

  assert.deepEqual(
    results.map((result) => result.status),
    [200, 204, 403],
  );
  assert.match(results[0].etag, /^"[0-9a-f]{32}"$/);
  assert.equal(results[1].etag, results[0].etag);
  await page.evaluate(
    (src) => Object.assign(document.querySelector("video"), { src, currentTime: 40 }),
    playUrl,
  );
  await waitForPlayback(page, 40.5);
  await page.close();
}

async function checkConsole(browser) {
  assert.equal((await fetch(consoleUrl)).status, 401);
  assert.equal((await fetch(`${consoleUrl}/api/uploads`)).status, 401);
  const page = await openPage(browser, {
    httpCredentials: { username: cluster.access_key, password: cluster.secret_key },
  });
  const problems = [];
  const hosts = new Set();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => hosts.add(new URL(request.url()).hostname));
  await page.goto(consoleUrl);
  await page.locator("#nodes").getByText("fra-5").waitFor();

  // The ranking covers only the last seconds, so the upload repeats until it has been shown.
  const hostileRow = page.locator("#prefixes").getByText(`${Bucket}/${HOSTILE_PREFIX}`);
  const deadline = Date.now() + TIMEOUT_MILLIS;
  do {
    assert.ok(Date.now() < deadline, "The console does not show the hostile prefix");
    await writer.send(
      new PutObjectCommand({ Bucket, Key: HOSTILE_KEY, Body: "x".repeat(100_000) }),
    );
  } while (!(await hostileRow.isVisible()));
  await page.getByLabel("Key", { exact: true }).fill(HOSTILE_KEY);
  await page.getByRole("button", { name: "Locate" }).click();
  await page.locator("#location").getByText(HOSTILE_KEY).waitFor();
  await takeScreenshot(page, "hostile-key.png");

  await page.getByLabel("Video").setInputFiles(clipFile);
  await page.getByLabel("Upload in").selectOption("usw");
  await page.getByLabel("Play from").selectOption("fra");
  await page.getByRole("button", { name: "Upload" }).click();
  await waitForPlayback(page, 1);
  await page.locator("#demo-status").getByText("Playing from fra").waitFor();
  await page.locator("#demo-location").getByText("PENDING").waitFor();
  // Two clips wait for a link of 2 Mbps, so no extent arrives while the estimate appears.
  const regionPanel = page.locator("#regions section", { hasText: "usw" });
  await regionPanel
    .locator('dt:text("Time to drain") + dd', { hasText: /^\d+ (s|min)$/ })
    .waitFor();
  await regionPanel.locator('dt:text("Oldest pending") + dd', { hasText: /^[1-9]/ }).waitFor();
  await takeScreenshot(page, "console.png");
  setHomeBandwidth("1Gbps");
  await page.locator("#demo-location").getByText("HOME", { exact: true }).waitFor();
  await takeScreenshot(page, "moved-home.png");

  assert.equal(await page.evaluate(() => window.isInjected), undefined);
  assert.equal(await page.locator("img").count(), 0);
  assert.deepEqual(problems, []);
  assert.deepEqual(
    [...hosts].filter((host) => host !== "" && host !== new URL(consoleUrl).hostname),
    [],
  );
}

const application = createServer((_, response) => {
  response.setHeader("Content-Type", "text/html");
  response.end(`<input type="file"><video crossorigin autoplay muted></video>`);
}).listen(0, "127.0.0.1");
await once(application, "listening");
const browser = await launchBrowser();
try {
  // So slow that the clips stay pending for minutes.
  setHomeBandwidth("2Mbps");
  await checkApplicationPage(browser, `http://127.0.0.1:${application.address().port}`);
  await checkConsole(browser);
} finally {
  await browser.close();
  application.close();
}
