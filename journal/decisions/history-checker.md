# Checking histories

## Problem

A fault test needs an oracle that needs no knowledge of the store: was any object lost, stale, torn
or resurrected? Under faults many writes end without a definite outcome, and a plain search for a
linearization doubles with each of them.

## Decisions

- Every PUT writes a different value, and its bytes name the write, so any read identifies it.
- A write without a definite outcome is applied only directly before an operation that needs it.
  Deletes, and values that nobody saw, are interchangeable, so only the first to expire is tried.
  A history of 5,000 operations on one key, with a third of its writes indefinite, takes under 1 s.
- An error response is stronger than no response. The usual model lets both take effect at any later
  time, and would accept a refused upload that overtakes a later delete. Here the first expires when
  a later write takes effect.
- A listing is a read of every key under its prefix. Atomicity across keys is not promised, so it is
  not checked.
- The conditions of indefinite writes are ignored. This can miss a violation but never invents one.
- The workload keeps at most four writes per key in flight, because the search is exponential in
  that number, and during a failover all writes overlap.
- The load generator has its own signer and HTTP client. An SDK retries and queues, which hides
  errors and waiting time.
