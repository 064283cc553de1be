#!/usr/bin/env bash
# Usage: benchmarks/index-failover.sh [BENCH_OPTION...]
#
# Starts a local cluster and uploads in usw. The home node that leads the last shard is killed in
# one run and paused in another. Prints the failed uploads and the longest wait of each run, and
# how long the node takes afterwards to be a voter of every group again.
# The options go to "homeward bench". Variables: REPEAT_COUNT (1), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 1000 --size 20KB
fi

wait_for_healthy_groups() {
  local deadline=$((SECONDS + 120))
  until run_homeward status --json | jq -e 'all(.groups[]; .state == "HEALTHY")' >/dev/null; do
    ((SECONDS < deadline)) || {
      echo "The groups did not recover within 120 s" >&2
      return 1
    }
  done
}

start_cluster
result_file=$cluster_directory/result.json
run_homeward bench "$@" --warm-up 0 --duration 15s >/dev/null
for ((repeat = 0; repeat < ${REPEAT_COUNT:-1}; repeat++)); do
  for fault in kill:start pause:resume; do
    leader=$(run_homeward status --json | jq -r '.groups[-1].leader')
    run_homeward bench "$@" --read-fraction 0 --warm-up 3s --duration 10s \
      --output "$result_file" >/dev/null &
    sleep 7
    run_homeward dev "${fault%:*}" "$leader" >/dev/null
    wait $! || true
    start_millis=$(date +%s%3N)
    run_homeward dev "${fault#*:}" "$leader" >/dev/null
    wait_for_healthy_groups
    jq -r --arg fault "${fault%:*} $leader" --arg recovery $(($(date +%s%3N) - start_millis)) '
      .operations.put
      | "\($fault): \(.failure_count) of \(.count) uploads failed, longest wait \(.max_ms) ms, "
      + "healthy \($recovery) ms after its return"' "$result_file"
  done
done
