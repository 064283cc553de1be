import { getJson } from "./api.js";
import { createBadge, createElement, createTable, replaceContent } from "./elements.js";
import { formatBytes } from "./format.js";

const MAX_EXTENT_ROW_COUNT = 50;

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

/** Shows where an object's bytes are in the element `id`, and returns its state, or null. */
export async function showLocation(id, bucket, key) {
  const query = { bucket, key };
  const previous = latestQueries.get(id);
  latestQueries.set(id, query);
  if (previous?.bucket !== bucket || previous.key !== key) {
    replaceContent(id, createElement("p", "muted", "Locating…"));
  }
  const { state, content } = await getJson("/api/locate", query).then(
    (answer) => ({ state: answer.state, content: describeLocation(key, answer) }),
    (error) => ({ state: null, content: [createElement("p", "bad", error.message)] }),
  );
  if (latestQueries.get(id) === query) {
    replaceContent(id, ...content);
  }
  return state;
}
