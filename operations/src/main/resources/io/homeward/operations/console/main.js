import { getJson, sleep } from "./api.js";
import { updateDemoRegions } from "./demo.js";
import { createElement, replaceContent, setOptions } from "./elements.js";
import { showLocation } from "./location.js";
import { showOverview } from "./overview.js";

const REFRESH_MILLIS = 2000;

const locateForm = document.getElementById("locate-form");

async function refreshOverview() {
  const [status, uploads] = await Promise.all([getJson("/api/status"), getJson("/api/uploads")]);
  showOverview(status, uploads);
  updateDemoRegions(status);
  setOptions(locateForm.elements.bucket, uploads.buckets);
}

locateForm.addEventListener("submit", (event) => {
  event.preventDefault();
  showLocation("location", locateForm.elements.bucket.value, locateForm.elements.key.value);
});

while (true) {
  // Each refresh calls every node, so a hidden tab makes none.
  if (!document.hidden) {
    await refreshOverview().catch((error) =>
      replaceContent(
        "summary",
        createElement("span", "bad", `These figures are outdated: ${error.message}`),
      ),
    );
  }
  await sleep(REFRESH_MILLIS);
}
