import { getJson, sleep } from "./api.js";
import { updateDemoRegions } from "./demo.js";
import { setOptions } from "./elements.js";
import { showLocation } from "./location.js";
import { showOutage, showOverview } from "./overview.js";
import { showStandbys } from "./standbys.js";
import { showSubscribers } from "./subscribers.js";
import { refreshUsage } from "./usage.js";

const REFRESH_MILLIS = 2000;

const locateForm = document.getElementById("locate-form");

async function refreshOverview() {
  const [status, uploads] = await Promise.all([getJson("/api/status"), getJson("/api/uploads")]);
  showOverview(status, uploads);
  showStandbys(status.standbys);
  showSubscribers(status.subscribers);
  updateDemoRegions(status);
  const { bucket } = locateForm.elements;
  setOptions(bucket.list, uploads.buckets);
  // The default shows only until the user types, and is set once.
  bucket.defaultValue ||= uploads.buckets[0] ?? "";
}

locateForm.addEventListener("submit", (event) => {
  event.preventDefault();
  showLocation("location", locateForm.elements.bucket.value.trim(), locateForm.elements.key.value);
});

while (true) {
  // Each refresh calls every node, so a hidden tab makes none.
  if (!document.hidden) {
    refreshUsage();
    await refreshOverview().catch(showOutage);
  }
  await sleep(REFRESH_MILLIS);
}
