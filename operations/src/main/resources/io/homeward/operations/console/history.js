const RETENTION_SECONDS = 300;
const RATE_WINDOW_SECONDS = 30;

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
  getRate() {
    const last = this.samples.at(-1);
    const first = this.samples.find(
      (sample) => sample.seconds >= last.seconds - RATE_WINDOW_SECONDS,
    );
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
