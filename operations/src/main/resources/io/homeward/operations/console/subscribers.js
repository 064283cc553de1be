import { createBadge, createElement, showOptionalTable } from "./elements.js";
import { formatDuration, formatNumber } from "./format.js";

/** A target that keeps up has an event pending for less than this. */
const LATE_SECONDS = 10;

function describeState(subscriber) {
  if (subscriber.detachment_reason !== null) {
    return [createBadge("bad", "detached"), createNote(subscriber.detachment_reason)];
  }
  if (subscriber.lag_seconds === null) {
    return [createBadge("warning", "unknown")];
  }
  if (subscriber.lag_seconds >= LATE_SECONDS) {
    const error = subscriber.last_error;
    return [createBadge("warning", "late"), error ? createNote(`Last error: ${error}`) : ""];
  }
  return [createBadge("accent", subscriber.is_backfilling ? "backfilling" : "delivering")];
}

function createNote(text) {
  return createElement("p", "muted", text);
}

function describeSubscriber(subscriber) {
  return [
    `${subscriber.bucket} → ${subscriber.target}`,
    createElement("div", "", ...describeState(subscriber)),
    formatNumber(subscriber.pending_count),
    formatDuration(subscriber.lag_seconds),
  ];
}

/** Shows each notification target of each bucket. */
export function showSubscribers(subscribers) {
  showOptionalTable(
    "subscribers",
    ["Bucket and target", "State", "Pending", "Lag"],
    2,
    subscribers.map(describeSubscriber),
  );
}
