import assert from "node:assert/strict";
import test from "node:test";
import {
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
