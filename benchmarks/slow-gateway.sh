#!/usr/bin/env bash
# Usage: benchmarks/slow-gateway.sh [FAULT:BALANCING...]
#
# Uploads through the five gateways of usw while the fifth is slow, and prints the latencies from
# the 8th second of the fault on. BALANCING is that of "homeward bench". FAULT is one of:
#   none
#   stall   the node is paused for STALL (0.3) seconds, and then runs for as long
# Variables: RATE (3000) uploads/s of SIZE (20KB), WARM_UP (30s), DURATION_SECONDS (12), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

run_load() {
  run_homeward bench --region usw --rate "${RATE:-3000}" --size "${SIZE:-20KB}" --read-fraction 0 \
    --output "$cluster_directory/result.json" "$@" >/dev/null || true
}

query_slow_node() {
  jq -r ".nodes[] | select(.name == \"usw-5\") | $1" "$cluster_directory/cluster.json"
}

fetch_readiness() {
  curl --silent --max-time 5 --cacert "$cluster_directory/ca.crt" "$(query_slow_node .admin_endpoint)/ready/uploads"
}

# Usage: inject_fault FAULT PID SECONDS
inject_fault() {
  local end=$((SECONDS + $3))
  case $1 in
    none) ;;
    stall)
      while ((SECONDS < end)); do
        kill -STOP "$2" && sleep "${STALL:-0.3}" && kill -CONT "$2" && sleep "${STALL:-0.3}"
      done
      ;;
    *)
      echo "Unknown fault '$1'" >&2
      return 1
      ;;
  esac
}

measure_fault() {
  local seconds=${DURATION_SECONDS:-12} start_second=$((EPOCHSECONDS + 3)) readiness deadline
  run_load --balancing "${1#*:}" --start-at "$start_second" --warm-up 10s --duration "${seconds}s" &
  sleep "$(jq -n "$start_second + 2 - now")"
  inject_fault "${1%:*}" "$(query_slow_node .pid)" $((8 + seconds))
  readiness=$(fetch_readiness)
  wait
  deadline=$((SECONDS + 60))
  until [[ $(fetch_readiness) == ready ]] || ((SECONDS > deadline)); do sleep 1; done
  jq -r --arg name "$1" --arg readiness "$readiness at the end, $(fetch_readiness) $((SECONDS + 60 - deadline)) s later" '
    .operations.put as $put
    | "\($name): \($put.failure_count) of \($put.count) failed, p50 \($put.p50_ms), p99 \($put.p99_ms) ms; \($readiness)"' \
    "$cluster_directory/result.json"
}

(($# > 0)) || set -- none:even stall:even stall:pool stall:least-requests
start_cluster --regions sin,usw --link-bandwidth 5Gbps
# Cold nodes carry only a part of the load.
RATE=$((${RATE:-3000} / 4)) run_load --warm-up 0 --duration 10s
run_load --warm-up 0 --duration "${WARM_UP:-30s}"
for scenario; do
  measure_fault "$scenario"
done
grep -H 'sends clients\|accepts clients' "$cluster_directory"/logs/*.log | sed 's|.*/||' || true
