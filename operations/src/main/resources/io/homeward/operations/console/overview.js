import {
  createAreaChart,
  createBadge,
  createDefinitions,
  createElement,
  createTable,
  replaceContent,
} from "./elements.js";
import { formatBandwidth, formatBytes, formatDuration, formatNumber } from "./format.js";
import { estimateSecondsToZero, History } from "./history.js";

const RANKING_ROW_COUNT = 6;
const URGENT_FILL_SECONDS = 3600;
const HEALTH_CLASSES = { ALIVE: "good", DOWN: "bad", UNKNOWN: "warning" };

const histories = new Map();

function recordSample(name, value) {
  if (!histories.has(name)) {
    histories.set(name, new History());
  }
  const history = histories.get(name);
  history.add(performance.now() / 1000, value);
  return history;
}

function describeDiskUse(usage) {
  if (!usage.capacity_bytes) {
    return formatBytes(null);
  }
  const meter = Object.assign(createElement("meter", ""), {
    low: 0.7,
    high: 0.9,
    optimum: 0,
    value: 1 - usage.free_bytes / usage.capacity_bytes,
  });
  return createElement("span", "", `${formatBytes(usage.free_bytes)} free`, meter);
}

function describeRegion(name, region, uploads) {
  const backlog = recordSample(`backlog ${name}`, region.pending_bytes);
  // stored_bytes is null while a node is silent, and free_bytes would then seem to drop.
  const freeSpace = recordSample(
    `free ${name}`,
    region.stored_bytes === null ? null : region.free_bytes,
  );
  const drainSeconds = estimateSecondsToZero(backlog);
  const fillSeconds = estimateSecondsToZero(freeSpace);
  const badges = [
    region.is_home && createBadge("accent", "home region"),
    !region.is_reachable && createBadge("bad", "unreachable"),
    region.state !== "ACTIVE" && createBadge("warning", region.state.toLowerCase()),
  ];
  return createElement(
    "section",
    "",
    createElement("h2", "", name, ...badges.filter(Boolean)),
    createDefinitions([
      [
        "Uploads",
        `${formatNumber(uploads?.uploads_per_second ?? null, "/s")}, ${formatBandwidth(uploads?.bytes_per_second ?? null)}`,
      ],
      [
        "Latency p50 / p99",
        `${formatNumber(uploads?.p50_millis ?? null)} / ${formatNumber(uploads?.p99_millis ?? null, " ms")}`,
      ],
      ["Backlog", formatBytes(region.pending_bytes)],
      [
        "Oldest pending",
        formatDuration(region.pending_bytes === 0 ? null : region.oldest_pending_seconds),
      ],
      ["Time to drain", drainSeconds === Infinity ? "not shrinking" : formatDuration(drainSeconds)],
      ["Disks", describeDiskUse(region)],
      [
        "Time until full",
        createElement(
          "span",
          fillSeconds !== null && fillSeconds < URGENT_FILL_SECONDS ? "bad" : "",
          fillSeconds === Infinity ? "not filling" : formatDuration(fillSeconds),
        ),
      ],
    ]),
    createAreaChart(`Backlog of ${name} in the last five minutes`, backlog.samples),
  );
}

function describeLink(link) {
  const rate = recordSample(`link ${link.from} ${link.to}`, link.transferred_bytes).getRate();
  return [
    `${link.from} → ${link.to}`,
    formatNumber(link.round_trip_millis, " ms"),
    // A node that restarts resets its share of the counter.
    formatBandwidth(rate < 0 ? null : rate),
    formatNumber(link.queue_millis, " ms"),
  ];
}

function describeNode(node, groups) {
  const isRefusing =
    node.endpoint !== null && node.health === "ALIVE" && !node.is_ready_for_uploads;
  const badges = [
    createBadge(HEALTH_CLASSES[node.health], node.health.toLowerCase()),
    node.state !== "ACTIVE" && createBadge("warning", node.state.toLowerCase()),
    isRefusing && createBadge("warning", "not ready for uploads"),
  ];
  return [
    node.name,
    createElement("span", "", ...badges.filter(Boolean)),
    node.roles.join(", "),
    formatNumber(groups.filter((group) => group.leader === node.name).length),
    formatNumber(node.replica_count),
    formatBytes(node.stored_bytes),
    describeDiskUse(node),
  ];
}

function createRanking(heading, rates) {
  const rows = rates
    .slice(0, RANKING_ROW_COUNT)
    .map((rate) => [
      rate.name,
      formatNumber(rate.uploads_per_second, "/s"),
      formatBandwidth(rate.bytes_per_second),
    ]);
  return createTable([heading, "Uploads", "Bandwidth"], 1, rows);
}

/** Shows the answers of /api/status and /api/uploads. */
export function showOverview(status, uploads) {
  const aliveCount = status.nodes.filter((node) => node.health === "ALIVE").length;
  const healthyCount = status.groups.filter((group) => group.state === "HEALTHY").length;
  replaceContent(
    "summary",
    `${aliveCount} of ${status.nodes.length} nodes alive · ${healthyCount} of ${status.groups.length} consensus groups healthy · ` +
      `${formatNumber(status.under_replicated_extent_count)} under-replicated extents`,
  );
  replaceContent("warnings", ...status.warnings.map((text) => createElement("li", "", text)));
  replaceContent(
    "regions",
    ...Object.entries(status.regions).map(([name, region]) =>
      describeRegion(name, region, uploads.regions[name]),
    ),
  );
  replaceContent(
    "links",
    createTable(
      ["Direction", "Round trip", "Copies and reads", "Queueing"],
      1,
      status.links.map(describeLink),
    ),
  );
  replaceContent("access-keys", createRanking("Access key", uploads.access_keys));
  replaceContent("prefixes", createRanking("Prefix", uploads.prefixes));
  replaceContent(
    "nodes",
    createTable(
      ["Node", "Health", "Roles", "Groups led", "Replicas", "Stored", "Disk"],
      3,
      status.nodes.map((node) => describeNode(node, status.groups)),
    ),
  );
}
