import { createBadge, createTable, replaceContent } from "./elements.js";
import { formatBytes, formatDuration } from "./format.js";

const BADGE_KINDS = { FOLLOWING: "accent", SEEDING: "warning" };

function describeStandby(standby) {
  return [
    standby.bucket,
    `${standby.primary} → ${standby.standby}`,
    createBadge(BADGE_KINDS[standby.state] ?? "bad", standby.state.toLowerCase().replace("_", " ")),
    formatDuration(standby.row_lag_s),
    formatBytes(standby.awaited_bytes),
  ];
}

/** Shows the section only while a bucket has a standby. */
export function showStandbys(standbys) {
  document.getElementById("standbys").parentElement.hidden = standbys.length === 0;
  replaceContent(
    "standbys",
    createTable(
      ["Bucket", "Regions", "State", "Row lag", "Awaited"],
      3,
      standbys.map(describeStandby),
    ),
  );
}
