import { getJson } from "./api.js";
import { createBadge, createElement, createTable, replaceContent } from "./elements.js";
import { formatBytes, formatNumber } from "./format.js";

const MAX_ROW_COUNT = 10;

let isLoading = false;

function describeBucket(usage) {
  const reason = usage.is_counting ? "counting" : "no answer";
  const badges = usage.bytes === null ? [createBadge("warning", reason)] : [];
  return [
    createElement("span", "", usage.bucket, " ", ...badges),
    formatNumber(usage.object_count),
    formatNumber(usage.version_count),
    formatBytes(usage.bytes),
  ];
}

/** Shows the largest buckets, and then those of unknown size. It never fails, and one request runs at a time. */
export async function refreshUsage() {
  if (isLoading) {
    return;
  }
  isLoading = true;
  try {
    const { buckets } = await getJson("/api/usage");
    const largest = buckets
      .filter((usage) => usage.bytes !== null)
      .sort((first, second) => second.bytes - first.bytes);
    const unranked = buckets.filter((usage) => usage.bytes === null);
    const omittedCount = unranked.length - MAX_ROW_COUNT;
    replaceContent(
      "usage",
      createTable(
        ["Bucket", "Objects", "Versions", "Size"],
        1,
        [largest, unranked].flatMap((list) => list.slice(0, MAX_ROW_COUNT)).map(describeBucket),
      ),
      omittedCount > 0 ? `and ${omittedCount} more of unknown size` : "",
    );
  } catch (error) {
    replaceContent("usage", createElement("span", "bad", `Usage is unknown: ${error.message}`));
  } finally {
    isLoading = false;
  }
}
