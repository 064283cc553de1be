import { getJson } from "./api.js";
import { createBadge, createElement, createTable, replaceContent } from "./elements.js";
import { formatBytes } from "./format.js";

const MAX_EXTENT_ROW_COUNT = 50;
const MAX_KEY_BYTES = 1024;

/** The latest query of each element, so that a late answer to an older one is dropped. */
const latestQueries = new Map();

function describeLocation(key, { state, size, extents }) {
  const rows = extents
    .slice(0, MAX_EXTENT_ROW_COUNT)
    .map((extent) => [
      extent.region,
      extent.nodes
        .map((name) => (extent.unreachable_nodes?.includes(name) ? `${name} (unreachable)` : name))
        .join(", "),
      extent.layout,
      formatBytes(extent.bytes),
    ]);
  const omittedCount = extents.length - rows.length;
  return [
    createElement(
      "p",
      "",
      createBadge({ HOME: "good", PENDING: "warning" }[state] ?? "bad", state),
      ` ${key}, ${formatBytes(size)}`,
    ),
    createTable(["Region", "Nodes", "Layout", "Bytes"], 3, rows),
    omittedCount > 0 ? `and ${omittedCount} more extents` : "",
  ];
}

async function fetchLocation(query) {
  const keyByteCount = new TextEncoder().encode(query.key).length;
  if (keyByteCount > MAX_KEY_BYTES) {
    throw new Error(`The key has ${keyByteCount} bytes, but the limit is ${MAX_KEY_BYTES}.`);
  }
  return getJson("/api/locate", query);
}

/** Shows where an object's bytes are in the element `id`, and returns its state, or null. */
export function showLocation(id, bucket, key) {
  replaceContent(id, createElement("p", "muted", "Locating…"));
  return refreshLocation(id, bucket, key);
}

/** Like showLocation, but keeps the previous answer until the new one arrives. */
export async function refreshLocation(id, bucket, key) {
  const query = { bucket, key };
  latestQueries.set(id, query);
  const { state, content } = await fetchLocation(query).then(
    (answer) => ({ state: answer.state, content: describeLocation(key, answer) }),
    (error) => ({ state: null, content: [createElement("p", "bad", error.message)] }),
  );
  if (latestQueries.get(id) === query) {
    const time = new Date().toLocaleString("en", { dateStyle: "medium", timeStyle: "medium" });
    replaceContent(id, ...content, createElement("p", "muted", `As of ${time}`));
  }
  return state;
}
