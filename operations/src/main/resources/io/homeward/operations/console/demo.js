import { postJson, sleep } from "./api.js";
import { createElement, replaceContent, setOptions } from "./elements.js";
import { formatBytes, formatNumber } from "./format.js";
import { refreshLocation, showLocation } from "./location.js";

const POLL_MILLIS = 1000;
const MAX_UPLOAD_ATTEMPT_COUNT = 5;
const STALL_TIMEOUT_MILLIS = 15_000;

const form = document.getElementById("demo-form");
const video = document.querySelector("video");
let gateways = [];
let currentDemo = new AbortController();

/** Offers the regions that have a gateway, whatever their health, and suggests two distant ones. */
export function updateDemoRegions(status) {
  gateways = status.nodes.filter((node) => node.endpoint !== null);
  const regions = [...new Set(gateways.map((node) => node.region))];
  // The region of group 0, the cluster map, is the default home, which has the demo's bucket.
  const getRank = (region) =>
    Number(status.regions[region].is_home) + Number(region === status.groups[0].region);
  const [first, second = first] = regions.toSorted((left, right) => getRank(left) - getRank(right));
  setOptions(form.elements.uploadRegion, regions, first);
  setOptions(form.elements.playRegion, regions, second);
  enableUpload();
}

/** The Cancel button shows exactly while an upload runs. */
function enableUpload() {
  form.elements.upload.disabled = gateways.length === 0 || !form.elements.cancel.hidden;
}

function selectGateway(region) {
  const candidates = gateways.filter((node) => node.region === region);
  return (candidates.find((node) => node.is_ready_for_uploads) ?? candidates[0]).name;
}

function showStatus(text, className = "") {
  replaceContent("demo-status", createElement("span", className, text));
}

/** Uses XMLHttpRequest, because fetch reports no upload progress. */
function sendFile(url, file, signal, onProgress) {
  const request = new XMLHttpRequest();
  let stallTimer;
  return new Promise((resolve, reject) => {
    const recordProgress = (sentBytes) => {
      onProgress(sentBytes);
      clearTimeout(stallTimer);
      const message = `no progress for ${STALL_TIMEOUT_MILLIS / 1000} s`;
      stallTimer = setTimeout(
        () => reject(new DOMException(message, "TimeoutError")),
        STALL_TIMEOUT_MILLIS,
      );
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", () => reject(signal.reason));
    request.upload.onprogress = (event) => recordProgress(event.loaded);
    request.onerror = () => reject(new Error("network error"));
    request.onload = () =>
      request.status === 200 ? resolve() : reject(new Error(`HTTP status ${request.status}`));
    request.open("PUT", url);
    request.send(file);
    recordProgress(0);
  }).finally(() => {
    clearTimeout(stallTimer);
    request.abort();
  });
}

/** Returns the milliseconds taken. It retries, because a new bucket's CORS rule arrives late. */
async function uploadFile(url, file, signal, onProgress) {
  for (let attempt = 1; ; attempt++) {
    const startMillis = performance.now();
    try {
      await sendFile(url, file, signal, onProgress);
      return performance.now() - startMillis;
    } catch (error) {
      signal.throwIfAborted();
      if (attempt === MAX_UPLOAD_ATTEMPT_COUNT || error.name === "TimeoutError") {
        throw new Error(`The upload to ${new URL(url).origin} failed: ${error.message}.`);
      }
      await sleep(attempt * POLL_MILLIS);
    }
  }
}

async function followObject(bucket, key, signal) {
  let state = await showLocation("demo-location", bucket, key);
  while (state !== "HOME") {
    await sleep(POLL_MILLIS);
    if (signal.aborted) {
      return;
    }
    state = await refreshLocation("demo-location", bucket, key);
  }
}

function playVideo(url, region, prefix, signal) {
  const showPlayback = (text, className) => () => showStatus(`${prefix} ${text}`, className);
  const showLoading = showPlayback(`Loading from ${region}…`);
  video.addEventListener("waiting", showLoading, { signal });
  video.addEventListener("playing", showPlayback(`Playing from ${region}.`), { signal });
  video.addEventListener(
    "error",
    showPlayback(`Playback from ${region} failed: it is unreachable, or this is no video.`, "bad"),
    { signal },
  );
  showLoading();
  video.src = url;
}

async function runDemo(file, uploadRegion, playRegion, signal) {
  const key = `${uploadRegion}/${file.name}`;
  const showProgress = (sentBytes) =>
    showStatus(
      `Uploading in ${uploadRegion}: ${formatBytes(sentBytes)} of ${formatBytes(file.size)}`,
    );
  showProgress(0);
  const demo = await postJson(
    "/api/demo",
    { key, upload_node: selectGateway(uploadRegion), play_node: selectGateway(playRegion) },
    signal,
  );
  const millis = await uploadFile(demo.upload_url, file, signal, showProgress).catch((error) => {
    throw new Error(`${error.message} If its last byte had left, the video may still be stored.`);
  });
  document.getElementById("demo-result").hidden = false;
  const prefix = `Saved in ${uploadRegion} after ${formatNumber(millis, " ms")}.`;
  playVideo(demo.play_url, playRegion, prefix, signal);
  followObject(demo.bucket, key, signal);
}

form.elements.cancel.addEventListener("click", (event) => {
  // The second click of a double click on Upload can land on this button, which appears there.
  if (event.detail <= 1) {
    currentDemo.abort(new Error("The upload was cancelled."));
  }
});

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { file, uploadRegion, playRegion, cancel } = form.elements;
  currentDemo.abort();
  currentDemo = new AbortController();
  document.getElementById("demo-result").hidden = true;
  video.pause();
  cancel.hidden = false;
  enableUpload();
  try {
    await runDemo(file.files[0], uploadRegion.value, playRegion.value, currentDemo.signal);
  } catch (error) {
    showStatus(error.message, "bad");
  } finally {
    cancel.hidden = true;
    enableUpload();
  }
});
