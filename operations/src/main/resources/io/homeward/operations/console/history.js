const RETENTION_SECONDS = 300;
const RATE_WINDOW_SECONDS = 30;

/** A steady load always leaves its last seconds pending, and that backlog never drains. */
const STEADY_DELAY_SECONDS = 20;

/** Counters of bytes grow smoothly, so three refreshes give their current rate. */
export const COUNTER_WINDOW_SECONDS = 7;

/** The samples of one figure that this page has seen. A null value is unknown. */
export class History {
  samples = [];

  add(seconds, value) {
    if (value === null) {
      this.samples = [];
    } else {
      this.samples = this.samples.filter((sample) => sample.seconds > seconds - RETENTION_SECONDS);
      this.samples.push({ seconds, value });
    }
  }

  /** Returns the recent change per second, or null without two recent samples. */
  getRate(windowSeconds = RATE_WINDOW_SECONDS) {
    const last = this.samples.at(-1);
    const first = this.samples.find((sample) => sample.seconds >= last.seconds - windowSeconds);
    return first === last ? null : (last.value - first.value) / (last.seconds - first.seconds);
  }
}

/**
 * The growth of the sum of several nodes' counters. A node counts between two samples that both
 * have it, so one that stops, returns or restarts causes no jump.
 */
export class CounterSum {
  #total = 0;
  #previousCounts = new Map();

  /** Takes the counters by node name, and returns the total so far, or null if there are none. */
  addCounts(countsByNode) {
    const counts = new Map(Object.entries(countsByNode));
    for (const [name, count] of counts) {
      this.#total += Math.max(0, count - (this.#previousCounts.get(name) ?? count));
    }
    this.#previousCounts = counts;
    return counts.size === 0 ? null : this.#total;
  }
}

/** Returns Infinity if the figure is not falling, and null if that is unknown. */
export function estimateSecondsToZero(history) {
  const value = history.samples.at(-1)?.value;
  const rate = history.getRate();
  if (value === 0) {
    return 0;
  }
  if (rate === null) {
    return null;
  }
  return rate < 0 ? value / -rate : Infinity;
}

/**
 * Returns the seconds until the backlog of `region`, an entry of the status, is home. `sent` counts
 * the bytes that it has sent home, and `uploaded` those uploaded to it. Returns "steady" if the link
 * keeps up with the uploads, Infinity if the backlog grows, and null if that is unknown.
 */
export function estimateDrainSeconds(region, sent, uploaded) {
  if (region.pending_bytes === 0) {
    return 0;
  }
  const [sendRate, uploadRate] = [sent, uploaded].map((counter) =>
    counter.getRate(COUNTER_WINDOW_SECONDS),
  );
  if (
    [region.pending_bytes, region.copied_bytes, sendRate, uploadRate].some((x) => (x ?? -1) < 0)
  ) {
    return null;
  }
  const remainingBytes = Math.max(0, region.pending_bytes - region.copied_bytes);
  if (
    uploadRate > 0 &&
    region.oldest_pending_seconds <= STEADY_DELAY_SECONDS &&
    remainingBytes <= sent.getRate() * STEADY_DELAY_SECONDS
  ) {
    return "steady";
  }
  return sendRate <= uploadRate ? Infinity : remainingBytes / (sendRate - uploadRate);
}
