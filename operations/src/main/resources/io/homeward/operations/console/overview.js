import {
  createAreaChart,
  createBadge,
  createDefinitions,
  createElement,
  createTable,
  replaceContent,
} from "./elements.js";
import {
  formatBandwidth,
  formatBytes,
  formatDuration,
  formatNumber,
  formatOrBound,
} from "./format.js";
import {
  COUNTER_WINDOW_SECONDS,
  CounterSum,
  estimateDrainSeconds,
  estimateSecondsToZero,
  History,
} from "./history.js";

const RANKING_ROW_COUNT = 6;
const URGENT_FILL_SECONDS = 3600;
const HEALTH_CLASSES = { ALIVE: "good", DOWN: "bad", UNKNOWN: "warning" };

const histories = new Map();
const counterSums = new Map();
let lastStatus = null;

function recordSample(name, value) {
  if (!histories.has(name)) {
    histories.set(name, new History());
  }
  const history = histories.get(name);
  history.add(performance.now() / 1000, value);
  return history;
}

function recordCounters(name, countsByNode) {
  if (!counterSums.has(name)) {
    counterSums.set(name, new CounterSum());
  }
  return recordSample(name, counterSums.get(name).addCounts(countsByNode));
}

function describeDiskUse(usage, suffix = "") {
  if (!usage.capacity_bytes) {
    return formatBytes(null);
  }
  const meter = Object.assign(createElement("meter", ""), {
    low: 0.7,
    high: 0.9,
    optimum: 0,
    value: 1 - usage.free_bytes / usage.capacity_bytes,
  });
  return createElement("span", "", `${formatBytes(usage.free_bytes)} free${suffix}`, meter);
}

/**
 * Returns the bytes that each node of a region has sent to each home region. Those of a detour
 * count on the link to its transit region.
 */
function collectBytesSentHome(name, status) {
  const links = status.links.filter((link) => link.from === name);
  const nextRegions = links
    .filter((link) => status.regions[link.to].is_home)
    .flatMap((link) => [link.to, link.transit_region]);
  return Object.fromEntries(
    links
      .filter((link) => nextRegions.includes(link.to))
      .flatMap((link) =>
        Object.entries(link.transferred_bytes_by_node).map(([node, count]) => [
          `${node} ${link.to}`,
          count,
        ]),
      ),
  );
}

function formatDrainTime(seconds) {
  if (seconds === "steady") {
    return "keeping up";
  }
  return seconds === Infinity ? "not shrinking" : formatDuration(seconds);
}

function describeRegion(name, status, uploads) {
  const region = status.regions[name];
  const backlog = recordSample(`backlog ${name}`, region.pending_bytes);
  const storageNodes = status.nodes.filter(
    (node) => node.region === name && node.roles.includes("storage"),
  );
  const countedIds = storageNodes.filter((node) => node.free_bytes !== null).map((node) => node.id);
  const diskSuffix =
    countedIds.length < storageNodes.length
      ? ` on ${countedIds.length} of ${storageNodes.length} nodes`
      : "";
  // Each set of nodes has its own history, so that a node's failure does not look like a write.
  const freeSpace = recordSample(`free ${name} ${countedIds}`, region.free_bytes);
  const drainSeconds = estimateDrainSeconds(
    region,
    recordCounters(`sent ${name}`, collectBytesSentHome(name, status)),
    recordCounters(`uploaded ${name}`, region.uploaded_bytes_by_node),
  );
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
      ["Backlog", formatOrBound(formatBytes, region.pending_bytes, region.min_pending_bytes)],
      [
        "Oldest pending",
        region.min_pending_bytes === 0
          ? formatDuration(null)
          : formatOrBound(
              formatDuration,
              region.oldest_pending_seconds,
              region.min_oldest_pending_seconds,
            ),
      ],
      ["Time to drain", formatDrainTime(drainSeconds)],
      ["Disks", describeDiskUse(region, diskSuffix)],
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

function describePath(link) {
  if (link.is_up === false) {
    return createBadge("bad", "down");
  }
  if (link.path === "DETOUR") {
    return createBadge("warning", `via ${link.transit_region}`);
  }
  return link.is_up ? "direct" : formatNumber(null);
}

function describeLink(link) {
  const rate = recordCounters(
    `link ${link.from} ${link.to}`,
    link.transferred_bytes_by_node,
  ).getRate(COUNTER_WINDOW_SECONDS);
  return [
    `${link.from} → ${link.to}`,
    describePath(link),
    formatNumber(link.is_up === false ? null : link.round_trip_millis, " ms"),
    formatBandwidth(rate),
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
    formatNumber(
      node.health === "ALIVE" ? groups.filter((group) => group.leader === node.name).length : null,
    ),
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

function describeGroups(groups) {
  const availableCount = groups.filter((group) => group.leader !== null).length;
  const degradedCount = groups.filter((group) => group.state === "DEGRADED").length;
  const suffix = degradedCount > 0 ? `, ${degradedCount} of them short of a voter` : "";
  const scope = availableCount < groups.length ? " from here" : "";
  return `${availableCount} of ${groups.length} consensus groups available${scope}${suffix}`;
}

function describeNodeCounts(nodes) {
  const countNodes = (health) => nodes.filter((node) => node.health === health).length;
  const suffix = countNodes("UNKNOWN") > 0 ? `, ${countNodes("UNKNOWN")} unknown` : "";
  return `${countNodes("ALIVE")} of ${nodes.length} nodes alive${suffix}`;
}

/** Shows the answers of /api/status and /api/uploads. */
export function showOverview(status, uploads) {
  replaceContent(
    "summary",
    `${describeNodeCounts(status.nodes)} · ${describeGroups(status.groups)} · ` +
      `${formatNumber(status.under_replicated_extent_count)} under-replicated extents`,
  );
  replaceContent("warnings", ...status.warnings.map((text) => createElement("li", "", text)));
  replaceContent(
    "regions",
    ...Object.keys(status.regions).map((name) =>
      describeRegion(name, status, uploads.regions[name]),
    ),
  );
  replaceContent(
    "links",
    createTable(
      ["Direction", "Path", "Round trip", "Copies and reads", "Queueing"],
      2,
      status.links.map(describeLink),
    ),
  );
  replaceContent("access-keys", createRanking("Access key", uploads.access_keys));
  replaceContent("prefixes", createRanking("Prefix", uploads.prefixes));
  showNodes(status.nodes, status.groups);
  document.body.classList.remove("outdated");
  document.getElementById("sign-in").hidden = true;
  lastStatus = status;
}

/** Marks the last overview as outdated, because the node that serves the page does not answer. */
export function showOutage(error) {
  replaceContent(
    "summary",
    createElement("span", "bad", `These figures are outdated: ${error.message}`),
  );
  if (lastStatus !== null) {
    showNodes(
      lastStatus.nodes.map((node) => ({ ...node, health: "UNKNOWN" })),
      lastStatus.groups,
    );
  }
  document.body.classList.add("outdated");
  document.getElementById("sign-in").hidden = !error.isKeyUnconfirmed;
  document.getElementById("sign-in-again").hidden = !error.isKeyRefused;
}

function showNodes(nodes, groups) {
  replaceContent(
    "nodes",
    createTable(
      ["Node", "Health", "Roles", "Groups led", "Replicas", "Stored", "Disk"],
      3,
      nodes.map((node) => describeNode(node, groups)),
    ),
  );
}
