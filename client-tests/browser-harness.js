// What the browser checks share. The first argument is the directory of a local cluster, which holds
// clip.mp4; see client-tests/run.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import path from "node:path";
import { S3Client } from "@aws-sdk/client-s3";
import { chromium } from "playwright-core";

export const TIMEOUT_MILLIS = 180_000;
export const Bucket = "clips";

const directory = process.argv[2];
export const clipFile = path.join(directory, "clip.mp4");
export const cluster = JSON.parse(readFileSync(path.join(directory, "cluster.json"), "utf8"));
export const writer = new S3Client({ endpoint: process.env.UPLOAD_ENDPOINT });

/** Returns the command's standard output. */
export function runCommand(...commandArguments) {
  const homeward = path.join(import.meta.dirname, "../bin/homeward");
  return execFileSync(homeward, [...commandArguments, "--dir", directory], { encoding: "utf8" });
}

export function runDevCommand(...commandArguments) {
  runCommand("dev", ...commandArguments);
}

export function launchBrowser() {
  return chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-background-networking", "--disable-component-update", "--disable-quic"],
  });
}

export async function openPage(browser, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 }, ...options });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  return page;
}

export async function takeScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({
      path: path.join(process.env.SCREENSHOT_DIRECTORY, name),
      fullPage: true,
    });
  }
}
