import { getJson } from "./api.js";
import { createBadge, createElement, createTable, replaceContent } from "./elements.js";
import { formatBytes } from "./format.js";

const MAX_EXTENT_ROW_COUNT = 50;

/** Shows where an object's bytes are in the element `id`, and returns its state, or null. */
export async function showLocation(id, bucket, key) {
  try {
    const { state, size, extents } = await getJson("/api/locate", { bucket, key });
    const rows = extents
      .slice(0, MAX_EXTENT_ROW_COUNT)
      .map((extent) => [
        extent.region,
        extent.nodes.join(", "),
        extent.layout,
        formatBytes(extent.bytes),
      ]);
    const omittedCount = extents.length - rows.length;
    replaceContent(
      id,
      createElement(
        "p",
        "",
        createBadge(state === "HOME" ? "good" : "warning", state),
        ` ${key}, ${formatBytes(size)}`,
      ),
      createTable(["Region", "Nodes", "Layout", "Bytes"], 3, rows),
      omittedCount > 0 ? `and ${omittedCount} more extents` : "",
    );
    return state;
  } catch (error) {
    replaceContent(id, createElement("p", "bad", error.message));
    return null;
  }
}
