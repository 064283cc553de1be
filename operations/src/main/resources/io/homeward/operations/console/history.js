const RETENTION_SECONDS = 300;
const RATE_WINDOW_SECONDS = 30;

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
 * Returns the seconds until a region's `backlog` is home, from the counters of the bytes that it
 * has `sent` home and that were `uploaded` to it. The backlog falls only by whole extents, so its
 * own rate says little. Returns Infinity if it is not shrinking, and null if that is unknown.
 */
export function estimateDrainSeconds(backlog, sent, uploaded) {
  const pendingBytes = backlog.samples.at(-1)?.value;
  if (pendingBytes === 0) {
    return 0;
  }
  const [sendRate, uploadRate] = [sent, uploaded].map((counter) =>
    counter.getRate(COUNTER_WINDOW_SECONDS),
  );
  // A node that restarts resets its share of a counter.
  if (pendingBytes === undefined || [sendRate, uploadRate].some((rate) => (rate ?? -1) < 0)) {
    return null;
  }
  if (sendRate <= uploadRate) {
    return Infinity;
  }
  const lastDrop =
    backlog.samples.findLast(
      (sample, index) => sample.value === 0 || sample.value < backlog.samples[index - 1]?.value,
    ) ?? backlog.samples[0];
  const sentAtDrop = sent.samples.find((sample) => sample.seconds >= lastDrop.seconds);
  const copiedBytes = sent.samples.at(-1).value - (sentAtDrop ?? sent.samples.at(-1)).value;
  return Math.max(0, pendingBytes - Math.max(0, copiedBytes)) / (sendRate - uploadRate);
}
