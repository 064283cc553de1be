// Drives Chromium through the console's forms, and through faults of the cluster behind it.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import {
  CreateBucketCommand,
  DeleteBucketCommand,
  DeleteObjectCommand,
  PutBucketNotificationConfigurationCommand,
  PutBucketVersioningCommand,
  PutObjectCommand,
} from "@aws-sdk/client-s3";
import {
  Bucket,
  clipFile,
  cluster,
  launchBrowser,
  openPage,
  runCommand,
  runDevCommand,
  TIMEOUT_MILLIS,
  takeScreenshot,
  writer,
} from "./browser-harness.js";

const SERVING_NODE = "usw-5";

async function waitForRefresh(page) {
  // The second request starts after the first answer has been shown.
  await page.waitForRequest(/\/api\/status/);
  await page.waitForRequest(/\/api\/status/);
}

/** Waits for a row of the table in `selector` whose rendered text matches `pattern`. */
async function waitForRow(page, selector, pattern) {
  const deadline = Date.now() + TIMEOUT_MILLIS;
  while (true) {
    const rows = await page.locator(`${selector} tr`).allInnerTexts();
    if (rows.some((row) => pattern.test(row))) return;
    assert.ok(Date.now() < deadline, `None of rows=${JSON.stringify(rows)} matches ${pattern}`);
    await page.waitForTimeout(200);
  }
}

/** Playwright sends the key only after a challenge, which the page's own headers would suppress. */
async function fetchAnswer(route) {
  return (await route.fetch({ headers: {} })).json();
}

function findRegionFigure(page, region, term) {
  return page
    .locator("#regions section", { hasText: new RegExp(`^${region}`) })
    .locator(`dt:text-is('${term}') + dd`);
}

async function locateObject(page, bucket, key) {
  await page.getByLabel("Bucket").fill(bucket);
  await page.getByLabel("Key", { exact: true }).fill(key);
  await page.getByRole("button", { name: "Locate" }).click();
}

async function checkLocate(page) {
  const result = page.locator("#location");
  for (const Key of ["two  spaces", "late"]) {
    await writer.send(new PutObjectCommand({ Bucket, Key, Body: "x" }));
  }
  await locateObject(page, "missing-bucket", "key");
  await result.locator(".bad").getByText("missing-bucket").waitFor();

  const heldRoute = new Promise((resolve) => page.route(/locate.*key=late/, resolve));
  await locateObject(page, Bucket, "late");
  const route = await heldRoute;
  await locateObject(page, Bucket, "two  spaces");
  await result.getByText("spaces").waitFor();
  await route.continue();
  await (await route.request().response()).finished();
  await page.unrouteAll();
  await waitForRefresh(page);
  assert.match(await result.innerText(), /two {2}spaces/);

  const repeatedRoute = new Promise((resolve) => page.route(/api\/locate/, resolve));
  await locateObject(page, Bucket, "two  spaces");
  const heldRepetition = await repeatedRoute;
  assert.equal(await result.innerText(), "Locating…");
  await heldRepetition.continue();
  await page.unrouteAll();

  await locateObject(page, Bucket, "é".repeat(9000));
  await result.getByText("18000 bytes, but the limit is 1024").waitFor();
  await locateObject(page, "b".repeat(20_000), "key");
  await result.getByText("Malformed request").waitFor();

  await writer.send(new CreateBucketCommand({ Bucket: "temporary" }));
  const option = page.locator('#buckets option[value="temporary"]');
  await option.waitFor({ state: "attached" });
  await page.getByLabel("Bucket").fill("temporary");
  await writer.send(new DeleteBucketCommand({ Bucket: "temporary" }));
  await option.waitFor({ state: "detached" });
  assert.equal(await page.getByLabel("Bucket").inputValue(), "temporary");
}

async function checkDeleteMarker(page) {
  const object = { Bucket: "versioned", Key: "deleted" };
  await writer.send(new CreateBucketCommand(object));
  await writer.send(
    new PutBucketVersioningCommand({ ...object, VersioningConfiguration: { Status: "Enabled" } }),
  );
  await writer.send(new PutObjectCommand({ ...object, Body: "x" }));
  await writer.send(new DeleteObjectCommand(object));
  await locateObject(page, object.Bucket, object.Key);
  await page.locator("#location .bad").waitFor();
  assert.match(await page.locator("#location").innerText(), /is a delete marker.*As of .*\d:\d/s);
}

async function checkLayout(page) {
  await page.locator("#nodes").getByText("fra-5").selectText();
  await waitForRefresh(page);
  assert.equal(await page.evaluate(() => getSelection().toString()), "fra-5");

  await page.setViewportSize({ width: 390, height: 800 });
  for (const label of ["Key", "Video"]) {
    assert.ok((await page.getByLabel(label, { exact: true }).boundingBox()).width >= 200, label);
  }
  await takeScreenshot(page, "narrow.png");
  await page.setViewportSize({ width: 1280, height: 900 });
}

/** Fills a bucket whose webhook fails, and calls `runChecks` while the lag grows. */
async function checkUsageAndEvents(page, runChecks) {
  let statusCode = 503;
  const webhook = createServer((_, response) => response.writeHead(statusCode).end());
  await once(webhook.listen(0, "127.0.0.1"), "listening");
  try {
    const url = `http://127.0.0.1:${webhook.address().port}/`;
    const target = runCommand("notification-target", "add", "hook", "--webhook", url, "--json");
    const rule = { QueueArn: JSON.parse(target).arn, Events: ["s3:ObjectCreated:*"] };
    await writer.send(new CreateBucketCommand({ Bucket: "watched" }));
    await writer.send(
      new PutBucketNotificationConfigurationCommand({
        Bucket: "watched",
        NotificationConfiguration: { QueueConfigurations: [rule] },
      }),
    );
    for (const Key of ["first", "second"]) {
      await writer.send(new PutObjectCommand({ Bucket: "watched", Key, Body: "x".repeat(1500) }));
    }
    await waitForRow(page, "#usage", /^watched\s+2\s+2\s+3\.0 kB$/);
    await runChecks();
    await waitForRow(page, "#subscribers", /^watched → hook\s+late.*status=503\s+\d\s+\d/s);
    statusCode = 200;
    await waitForRow(page, "#subscribers", /^watched → hook\s+delivering\s+0\s+0 s$/);
  } finally {
    webhook.close();
    webhook.closeAllConnections();
  }
}

/** This cluster has one home, so the standby is added to the status. */
async function checkStandby(page) {
  await page.getByText("nodes alive").waitFor();
  assert.ok(await page.getByRole("heading", { name: "Standbys" }).isHidden());
  let standby = {
    bucket: Bucket,
    primary: "sin",
    standby: "fra",
    state: "FOLLOWING",
    row_lag_s: 0.3,
    byte_lag_s: 4,
    awaited_bytes: 2e6,
    primary_awaited_bytes: 5e3,
  };
  await page.route(/\/api\/status/, async (route) => {
    const status = await fetchAnswer(route);
    await route.fulfill({ json: { ...status, standbys: [standby] } });
  });
  await waitForRow(
    page,
    "#standbys",
    /^clips: sin → fra\s+following\s+sin still reads 5\.0 kB from fra\s+0\.3 s\s+4 s\s+2\.0 MB$/,
  );
  standby = { ...standby, state: "UNREACHABLE", byte_lag_s: null, awaited_bytes: null };
  await waitForRow(page, "#standbys", /unreachable.*0\.3 s\s+–\s+–$/s);
  await page.unrouteAll({ behavior: "wait" });
}

/** Makes every region a home in the answers, one of which is silent. */
async function checkSilentHome(page) {
  await page.route(/\/api\/status/, async (route) => {
    const status = await fetchAnswer(route);
    for (const region of Object.values(status.regions)) region.is_home = true;
    Object.assign(status.regions.usw, { pending_bytes: null, min_pending_bytes: 5e6 });
    await route.fulfill({ json: status });
  });
  const buckets = Array.from({ length: 23 }, (_, index) => {
    const count = index < 11 ? 100 - index : null;
    return { bucket: `bucket-${index}`, object_count: count, version_count: count, bytes: count };
  });
  await page.route(/\/api\/usage/, (route) => route.fulfill({ json: { buckets } }));
  await page.reload();
  await findRegionFigure(page, "usw", "Backlog").getByText("≥ 5.0 MB").waitFor();
  await waitForRow(page, "#usage", /^bucket-11 no answer/);
  await page.locator("#usage").getByText("and 2 more of unknown size").waitFor();
  const demoRegions = ["Upload in", "Play from"].map((name) => page.getByLabel(name).inputValue());
  assert.deepEqual((await Promise.all(demoRegions)).sort(), ["fra", "usw"]);
  await page.unrouteAll({ behavior: "wait" });
}

async function checkRevokedKey(browser, url) {
  const key = JSON.parse(runCommand("key", "create", "--monitoring", "--json"));
  const page = await openPage(browser, {
    httpCredentials: { username: key.access_key, password: key.secret_key },
  });
  await page.goto(url);
  await page.getByText("nodes alive").waitFor();
  const refusal = page.waitForResponse((response) => response.status() === 401);
  runCommand("key", "revoke", key.access_key);
  // This header opens the browser's sign-in prompt.
  assert.equal(await (await refusal).headerValue("WWW-Authenticate"), null);
  await page.locator("#summary").getByText("Your key is no longer valid").waitFor();
  await takeScreenshot(page, "revoked.png");
  const [response] = await Promise.all([
    page.waitForResponse(`${url}/`),
    page.getByRole("link", { name: "Sign in again" }).click(),
  ]);
  assert.match(await response.headerValue("WWW-Authenticate"), /^Basic/);
  await page.getByText(/^Send an admin or monitoring key.*Reload this page/s).waitFor();
  await takeScreenshot(page, "refused.png");
  await page.close();
}

async function checkUploadBeforeStatus(page, url) {
  const heldRoute = new Promise((resolve) => page.route(/\/api\/status/, resolve, { times: 1 }));
  await page.goto(url);
  const route = await heldRoute;
  assert.ok(await page.getByRole("button", { name: "Upload" }).isDisabled());
  await route.continue();
}

async function checkDoubleClickAtPhoneWidth(page) {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.getByLabel("Video").setInputFiles(clipFile);
  const heldRoute = new Promise((resolve) => page.route(/\/api\/demo/, resolve, { times: 1 }));
  await page.getByRole("button", { name: "Upload" }).click();
  const route = await heldRoute;
  await page.getByRole("button", { name: "Cancel" }).dispatchEvent("click", { detail: 2 });
  await route.continue();
  const status = page.locator("#demo-status");
  await status.getByText(/Saved in|cancelled/).waitFor();
  assert.match(await status.innerText(), /^Saved in usw/);
  assert.ok((await page.locator("video").boundingBox()).width >= 300);
  await takeScreenshot(page, "narrow-demo.png");
  await page.setViewportSize({ width: 1280, height: 900 });
}

async function checkReloadInPartition(browser, page, url) {
  const key = JSON.parse(runCommand("key", "create", "--monitoring", "--json"));
  const monitoringPage = await openPage(browser, {
    httpCredentials: { username: key.access_key, password: key.secret_key },
  });
  await monitoringPage.goto(url);
  const signInLink = page.getByRole("link", { name: "Sign in with a monitoring key" });
  runDevCommand("partition", "usw", "sin");
  runDevCommand("partition", "usw", "fra");
  try {
    await signInLink.waitFor();
    assert.equal((await page.reload()).status(), 503);
    const signInUrl = new URL(await signInLink.getAttribute("href"), url).href;
    // A browser asks for another key after this answer.
    assert.equal((await page.request.get(signInUrl)).status(), 401);
    await monitoringPage.goto(signInUrl);
    await monitoringPage.getByText("5 of 15 nodes alive, 10 unknown").waitFor();
    await monitoringPage.getByText(`This is the view of ${SERVING_NODE}`).waitFor();
    await takeScreenshot(monitoringPage, "cut-off.png");
  } finally {
    runDevCommand("heal");
  }
  await monitoringPage.close();
  await page.getByText("15 of 15 nodes alive").waitFor();
}

async function checkCutLink(page, first, second) {
  const downRows = page.locator("#links tr", { hasText: "down" });
  runDevCommand("partition", first, second);
  await page.getByText(`The link between ${first} and ${second} is down.`).waitFor();
  for (const direction of [`${first} → ${second}`, `${second} → ${first}`]) {
    await downRows.getByText(direction).waitFor();
  }
  await takeScreenshot(page, `cut-${first}-${second}.png`);
  assert.equal(await page.getByLabel("Upload in").inputValue(), "usw");
  assert.equal(await page.getByLabel("Play from").inputValue(), "fra");
  runDevCommand("heal");
  await downRows.first().waitFor({ state: "detached" });
}

async function checkDetour(page) {
  await waitForRow(page, "#links", /^usw → sin\s+direct/);
  runDevCommand("link", "sin", "usw", "--down");
  try {
    await waitForRow(page, "#links", /^usw → sin\s+via fra/);
    await waitForRow(page, "#links", /^usw → fra\s+direct/);
    await takeScreenshot(page, "detour.png");
  } finally {
    runDevCommand("link", "sin", "usw", "--up");
  }
}

async function checkDemoFailures(page) {
  const status = page.locator("#demo-status");
  const uploadButton = page.getByRole("button", { name: "Upload" });
  const file = { name: "text.mp4", mimeType: "video/mp4", buffer: Buffer.from("no video") };
  await page.getByLabel("Video").setInputFiles(file);
  await uploadButton.click();
  await status.getByText("Playback from fra failed").waitFor();

  await page.getByLabel("Video").setInputFiles(clipFile);
  await page.getByLabel("Upload in").selectOption("fra");
  runDevCommand("pause", "fra");
  try {
    await uploadButton.click();
    await status.getByText("Uploading in fra: 0 B of").waitFor();
    await page.getByRole("button", { name: "Cancel" }).click();
    await status.getByText("cancelled").waitFor();
    await uploadButton.click();
    await status.getByText("no progress").waitFor();
  } finally {
    runDevCommand("resume", "fra");
  }
}

async function checkPausedNode(page) {
  const disks = findRegionFigure(page, "usw", "Disks");
  await disks.getByText(/free$/).waitFor();
  runDevCommand("pause", "usw-2");
  try {
    await disks.getByText(/\d.*free on 4 of 5 nodes/).waitFor();
    await findRegionFigure(page, "usw", "Time until full")
      .getByText(/\d|not filling/)
      .waitFor();
    assert.match(runCommand("status"), /^usw +ACTIVE .*>= \d[^?\n]*$/m);
    const status = await (await page.waitForResponse(/\/api\/status/)).json();
    assert.equal(status.regions.usw.uploaded_bytes, null);
    assert.equal(status.links.find((link) => link.from === "usw").transferred_bytes, null);
    const groupsLed = page.locator("#nodes tr", { hasText: "usw-2" }).locator("td").nth(3);
    assert.doesNotMatch(await groupsLed.innerText(), /\d/);
    const linkRate = page.locator("#links tr", { hasText: "usw → sin" }).locator("td").nth(3);
    await linkRate.getByText("bps").waitFor();
  } finally {
    runDevCommand("resume", "usw-2");
  }
}

async function checkUnreachableHolder(page) {
  const fetchExtent = () =>
    page.evaluate(
      async () => (await (await fetch("/api/locate?bucket=clips&key=late")).json()).extents?.[0],
    );
  async function waitForExtent(predicate) {
    for (let attemptIndex = 0; attemptIndex < 60; attemptIndex++) {
      const extent = await fetchExtent();
      if (extent && predicate(extent)) return extent;
      await page.waitForRequest(/\/api\/status/);
    }
    assert.fail(`The extent did not satisfy predicate=${predicate}`);
  }
  const [holder] = (await waitForExtent((extent) => extent.region === "sin")).nodes;
  runDevCommand("pause", holder);
  try {
    await waitForExtent((extent) => extent.unreachable_nodes.includes(holder));
    await locateObject(page, Bucket, "late");
    await page.locator("#location").getByText(`${holder} (unreachable)`).waitFor();
    await page.getByText(/(\d+) of \1 consensus groups available, \d+ of them short/).waitFor();
  } finally {
    runDevCommand("resume", holder);
  }
}

/** Replaces the figures of the status with those of a drain, a steady load, and a detour. */
async function checkDrainTime(page) {
  const drainTime = findRegionFigure(page, "usw", "Time to drain");
  const oldBacklog = { pending_bytes: 2e9, copied_bytes: 1.999e9, oldest_pending_seconds: 600 };
  let backlog = oldBacklog;
  let homeLink = {};
  let uploadRate = 0;
  await page.route(/\/api\/status/, async (route) => {
    const status = await fetchAnswer(route);
    const seconds = performance.now() / 1000;
    Object.assign(status.regions.usw, backlog, {
      uploaded_bytes_by_node: { "usw-1": seconds * uploadRate },
    });
    for (const link of status.links) link.transferred_bytes_by_node = { "usw-1": seconds * 1e5 };
    Object.assign(
      status.links.find((link) => link.from === "usw" && link.to === "sin"),
      homeLink,
    );
    await route.fulfill({ json: status });
  });
  await page.reload();
  // Without the copies' progress, it would be hours.
  await drainTime.getByText(/^\d+ s$/).waitFor();
  backlog = { pending_bytes: 4e5, copied_bytes: 0, oldest_pending_seconds: 4 };
  uploadRate = 1e5;
  await drainTime.getByText("keeping up").waitFor();
  backlog = oldBacklog;
  uploadRate = 0;
  homeLink = { path: "DETOUR", transit_region: "fra", transferred_bytes_by_node: { "usw-1": 0 } };
  await page.reload();
  await drainTime.getByText(/^\d+ s$/).waitFor();
  await page.unrouteAll({ behavior: "wait" });
}

/**
 * The reads in a worker's window start together and end together. The link is so slow that the
 * rest of the copy then lasts for several refreshes.
 */
async function checkCopyProgress(page) {
  const hasProgress = async (response) => {
    if (!response.url().includes("/api/status")) return false;
    const region = (await response.json()).regions?.usw;
    console.log(`pending_bytes=${region?.pending_bytes} copied_bytes=${region?.copied_bytes}`);
    return region?.copied_bytes > 0;
  };
  runDevCommand("link", "usw", "sin", "--bandwidth", "4Mbps");
  try {
    await Promise.all([
      page.waitForResponse(hasProgress),
      writer.send(new PutObjectCommand({ Bucket, Key: "slow", Body: Buffer.alloc(40e6) })),
    ]);
  } finally {
    runDevCommand("link", "usw", "sin", "--bandwidth", "1Gbps");
  }
}

async function checkServingNodeDown(page) {
  await page.locator("#nodes .good").first().waitFor();
  runDevCommand("kill", SERVING_NODE);
  try {
    await page.getByText(/These figures are outdated: The node at .* is down/).waitFor();
    assert.equal(await page.locator("#nodes .good").count(), 0);
    await takeScreenshot(page, "outdated.png");
  } finally {
    runDevCommand("start", SERVING_NODE);
  }
  await page.locator("#nodes .good").first().waitFor();
}

const browser = await launchBrowser();
try {
  const problems = [];
  const openAdminPage = async () => {
    const newPage = await openPage(browser, {
      httpCredentials: { username: cluster.access_key, password: cluster.secret_key },
    });
    return newPage.on("pageerror", (error) => problems.push(error.message));
  };
  const page = await openAdminPage();
  const url = cluster.nodes.find((node) => node.name === SERVING_NODE).admin_endpoint;
  await checkUploadBeforeStatus(page, url);
  await page.getByLabel("Upload in").selectOption("usw");
  await page.getByLabel("Play from").selectOption("fra");
  await Promise.all([
    checkUsageAndEvents(page, async () => {
      await checkLocate(page);
      await checkDeleteMarker(page);
      await checkLayout(page);
      await checkDoubleClickAtPhoneWidth(page);
    }),
    checkRevokedKey(browser, url),
    ...[checkStandby, checkDrainTime, checkSilentHome].map(async (runCheck) => {
      const otherPage = await openAdminPage();
      await otherPage.goto(url);
      await runCheck(otherPage);
      await otherPage.close();
    }),
  ]);
  await checkCutLink(page, "fra", "sin");
  await checkCutLink(page, "fra", "usw");
  await checkDemoFailures(page);
  await checkPausedNode(page);
  await checkUnreachableHolder(page);
  await checkServingNodeDown(page);
  await checkReloadInPartition(browser, page, url);
  await checkCopyProgress(page);
  await checkDetour(page);
  assert.deepEqual(problems, []);
} finally {
  await browser.close();
}
