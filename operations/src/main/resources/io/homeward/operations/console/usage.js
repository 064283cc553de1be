import { getJson } from "./api.js";
import { createBadge, createElement, createTable, replaceContent } from "./elements.js";
import { formatBytes, formatNumber } from "./format.js";

const MAX_ROW_COUNT = 10;

let isLoading = false;

function describeBucket(usage) {
  const badges = usage.is_counting ? [createBadge("warning", "counting")] : [];
  return [
    createElement("span", "", usage.bucket, " ", ...badges),
    formatNumber(usage.object_count),
    formatNumber(usage.version_count),
    formatBytes(usage.bytes),
  ];
}

/** Shows the largest buckets. It never fails, and one request runs at a time. */
export async function refreshUsage() {
  if (isLoading) {
    return;
  }
  isLoading = true;
  try {
    const { buckets } = await getJson("/api/usage");
    const largest = buckets.sort((first, second) => second.bytes - first.bytes);
    replaceContent(
      "usage",
      createTable(
        ["Bucket", "Objects", "Versions", "Size"],
        1,
        largest.slice(0, MAX_ROW_COUNT).map(describeBucket),
      ),
    );
  } catch (error) {
    replaceContent("usage", createElement("span", "bad", `Usage is unknown: ${error.message}`));
  } finally {
    isLoading = false;
  }
}
