import { postJson, sleep } from "./api.js";
import { createElement, replaceContent, setOptions } from "./elements.js";
import { formatNumber } from "./format.js";
import { showLocation } from "./location.js";

const POLL_MILLIS = 1000;
const MAX_UPLOAD_ATTEMPT_COUNT = 5;

const form = document.getElementById("demo-form");
let gateways = [];
let currentKey = null;

/** Offers the regions that have a live gateway, and suggests two that are not home. */
export function updateDemoRegions(status) {
  gateways = status.nodes.filter((node) => node.endpoint !== null && node.health === "ALIVE");
  const regions = [...new Set(gateways.map((node) => node.region))];
  const distantRegions = regions.filter((region) => !status.regions[region].is_home);
  setOptions(form.elements.uploadRegion, regions, distantRegions[0]);
  setOptions(form.elements.playRegion, regions, distantRegions[1]);
}

function selectGateway(region) {
  const candidates = gateways.filter((node) => node.region === region);
  return (candidates.find((node) => node.is_ready_for_uploads) ?? candidates[0]).name;
}

/** Returns the milliseconds taken. It retries, because a new bucket's CORS rule arrives late. */
async function uploadFile(url, file) {
  for (let attempt = 1; ; attempt++) {
    const startMillis = performance.now();
    try {
      const response = await fetch(url, { method: "PUT", body: file });
      if (!response.ok) {
        throw new Error(`HTTP status ${response.status}`);
      }
      return performance.now() - startMillis;
    } catch (error) {
      if (attempt === MAX_UPLOAD_ATTEMPT_COUNT) {
        throw new Error(`The upload to ${new URL(url).origin} failed: ${error.message}`);
      }
      await sleep(attempt * POLL_MILLIS);
    }
  }
}

async function followObject(bucket, key) {
  currentKey = key;
  while (currentKey === key && (await showLocation("demo-location", bucket, key)) !== "HOME") {
    await sleep(POLL_MILLIS);
  }
}

async function runDemo(file, uploadRegion, playRegion) {
  const key = `${uploadRegion}/${file.name}`;
  replaceContent("demo-status", `Uploading in ${uploadRegion}…`);
  const demo = await postJson("/api/demo", {
    key,
    upload_node: selectGateway(uploadRegion),
    play_node: selectGateway(playRegion),
  });
  const millis = await uploadFile(demo.upload_url, file);
  replaceContent(
    "demo-status",
    `Saved in ${uploadRegion} after ${formatNumber(millis, " ms")}. Playing from ${playRegion}.`,
  );
  document.getElementById("demo-result").hidden = false;
  document.querySelector("video").src = demo.play_url;
  followObject(demo.bucket, key);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { file, uploadRegion, playRegion } = form.elements;
  const button = form.querySelector("button");
  button.disabled = true;
  try {
    await runDemo(file.files[0], uploadRegion.value, playRegion.value);
  } catch (error) {
    replaceContent("demo-status", createElement("span", "bad", error.message));
  } finally {
    button.disabled = false;
  }
});
