import assert from "node:assert/strict";
import test from "node:test";
import {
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

/** Samples every 2 s a burst of 220 MB in 10 s, which leaves at 2.5 MB/s as two extents. */
function estimateAfterBurst(seconds, firstSampleSeconds = 0) {
  const [backlog, sent, uploaded] = [new History(), new History(), new History()];
  for (let time = firstSampleSeconds; time <= seconds; time += 2) {
    const uploadedBytes = Math.min(time, 10) * 22e6;
    const sentBytes = Math.max(0, time - 10) * 2.5e6;
    backlog.add(time, uploadedBytes - Math.floor(sentBytes / 110e6) * 110e6);
    sent.add(time, sentBytes);
    uploaded.add(time, uploadedBytes);
  }
  return estimateDrainSeconds(backlog, sent, uploaded);
}

test("estimates the drain from the link's rate while no extent has arrived", () => {
  assert.equal(estimateAfterBurst(8), Infinity);
  for (const seconds of [16, 40, 54, 80]) {
    assert.equal(estimateAfterBurst(seconds), 98 - seconds);
  }
  assert.equal(estimateAfterBurst(98), 0);
});

// Expected to fail: see the README's known issues.
test("known bug: a reload does not change the drain estimate", () => {
  assert.throws(() => assert.equal(estimateAfterBurst(46, 40), estimateAfterBurst(46)), {
    code: "ERR_ASSERTION",
    actual: 82,
    expected: 52,
  });
});

test("gives no drain estimate after a counter was reset", () => {
  const backlog = createHistory([0, 800], [2, 800]);
  const idle = createHistory([0, 0], [2, 0]);
  assert.equal(estimateDrainSeconds(backlog, createHistory([0, 500], [2, 10]), idle), null);
});
