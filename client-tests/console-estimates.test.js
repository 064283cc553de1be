import assert from "node:assert/strict";
import test from "node:test";
import {
  CounterSum,
  estimateDrainSeconds,
  estimateSecondsToZero,
  History,
} from "../operations/src/main/resources/io/homeward/operations/console/history.js";

function createHistory(...samples) {
  const history = new History();
  for (const [seconds, value] of samples) {
    history.add(seconds, value);
  }
  return history;
}

test("extrapolates a falling series to zero", () => {
  assert.equal(estimateSecondsToZero(createHistory([0, 1000], [10, 800])), 40);
  assert.equal(estimateSecondsToZero(createHistory([0, 0])), 0);
});

test("never reaches zero while the series does not fall", () => {
  assert.equal(estimateSecondsToZero(createHistory([0, 800], [10, 1000])), Infinity);
  assert.equal(estimateSecondsToZero(createHistory([0, 800], [10, 800])), Infinity);
});

test("gives no estimate from one sample or an unknown value", () => {
  assert.equal(estimateSecondsToZero(createHistory([0, 800])), null);
  assert.equal(estimateSecondsToZero(createHistory([0, 800], [10, null])), null);
});

test("takes the rate from recent samples only", () => {
  assert.equal(createHistory([0, 0], [100, 5000], [110, 4000]).getRate(), -100);
});

test("sums counters without a jump when a node stops, returns or restarts", () => {
  const sum = new CounterSum();
  const samples = [{ a: 100, b: 900 }, { a: 110 }, { a: 120, b: 950 }, { a: 5, b: 960 }, {}];
  assert.deepEqual(
    samples.map((counts) => sum.addCounts(counts)),
    [0, 10, 20, 30, null],
  );
});

/** Samples every 2 s a burst of 220 MB in 10 s, which leaves at 2.5 MB/s as two extents. */
function estimateAfterBurst(seconds, firstSampleSeconds = 0) {
  const [sent, uploaded] = [new History(), new History()];
  let region;
  for (let time = firstSampleSeconds; time <= seconds; time += 2) {
    const uploadedBytes = Math.min(time, 10) * 22e6;
    const sentBytes = Math.max(0, time - 10) * 2.5e6;
    region = {
      pending_bytes: uploadedBytes - Math.floor(sentBytes / 110e6) * 110e6,
      copied_bytes: sentBytes % 110e6,
      oldest_pending_seconds: time,
    };
    sent.add(time, sentBytes);
    uploaded.add(time, uploadedBytes);
  }
  return estimateDrainSeconds(region, sent, uploaded);
}

test("estimates the drain from the link's rate while no extent has arrived", () => {
  assert.equal(estimateAfterBurst(8), Infinity);
  for (const seconds of [16, 40, 54, 80]) {
    assert.equal(estimateAfterBurst(seconds), 98 - seconds);
  }
  assert.equal(estimateAfterBurst(98), 0);
});

test("a reload does not change the drain estimate", () => {
  assert.equal(estimateAfterBurst(46, 40), 52);
});

test("tells a steady load from a growing backlog, whichever rate is momentarily higher", () => {
  const uploaded = createHistory([0, 0], [24, 24e6], [30, 30e6]);
  for (const lastSentBytes of [28e6, 30e6]) {
    const sent = createHistory([0, 0], [24, 23e6], [30, lastSentBytes]);
    const region = { pending_bytes: 4e6, copied_bytes: 0, oldest_pending_seconds: 4 };
    assert.equal(estimateDrainSeconds(region, sent, uploaded), "steady");
  }
  const slowlySent = createHistory([0, 0], [24, 2.4e6], [30, 3e6]);
  const region = { pending_bytes: 27e6, copied_bytes: 0, oldest_pending_seconds: 27 };
  assert.equal(estimateDrainSeconds(region, slowlySent, uploaded), Infinity);
});

test("gives no drain estimate after a counter was reset, or without the copies' progress", () => {
  const region = { pending_bytes: 800, copied_bytes: 0, oldest_pending_seconds: 60 };
  const idle = createHistory([0, 0], [2, 0]);
  assert.equal(estimateDrainSeconds(region, createHistory([0, 500], [2, 10]), idle), null);
  const sent = createHistory([0, 10], [2, 500]);
  assert.equal(estimateDrainSeconds({ ...region, copied_bytes: null }, sent, idle), null);
});
