import { createBadge, createElement, showOptionalTable } from "./elements.js";
import { formatBytes, formatDuration } from "./format.js";

const BADGE_KINDS = { FOLLOWING: "accent", REPAIRING: "warning", SEEDING: "warning" };

function describeState({ state, primary, standby, primary_awaited_bytes: byteCount }) {
  const note = `${primary} still reads ${formatBytes(byteCount)} from ${standby}`;
  return createElement(
    "div",
    "",
    createBadge(BADGE_KINDS[state] ?? "bad", state.toLowerCase().replace("_", " ")),
    byteCount > 0 ? createElement("p", "muted", note) : "",
  );
}

function describeStandby(standby) {
  return [
    `${standby.bucket}: ${standby.primary} → ${standby.standby}`,
    describeState(standby),
    formatDuration(standby.row_lag_s),
    formatDuration(standby.byte_lag_s),
    formatBytes(standby.awaited_bytes),
  ];
}

export function showStandbys(standbys) {
  showOptionalTable(
    "standbys",
    ["Bucket", "State", "Row lag", "Byte lag", "Awaited"],
    2,
    standbys.map(describeStandby),
  );
}
