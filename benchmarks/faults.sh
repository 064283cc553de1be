#!/usr/bin/env bash
# Usage: benchmarks/faults.sh [FAULT...]
#
# Uploads through four gateways of usw, and prints the latencies of the 10 s that follow each fault.
#   none
#   kill:NODE, pause:NODE   NODE is "leader", which leads the last shard, or "nearby", the fifth of usw
#   stall:NODE              it is paused for 300 ms of every 600
# Variables: RATE (1000) uploads/s of SIZE (20KB), WARM_UP (30s), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

readonly NEARBY_NODE=usw-5

run_load() {
  "$homeward" bench --dir "$cluster_directory/client" --region usw --rate "${RATE:-1000}" \
    --size "${SIZE:-20KB}" --read-fraction 0 --output "$cluster_directory/result.json" "$@" >/dev/null || true
}

wait_for_healthy_groups() {
  local deadline=$((SECONDS + 120))
  until run_homeward status --json | jq -e 'all(.groups[]; .state == "HEALTHY")' >/dev/null; do
    ((SECONDS < deadline)) || {
      echo "The groups did not recover within 120 s" >&2
      return 1
    }
  done
}

# Usage: inject_fault KIND PID
inject_fault() {
  case $1 in
    none) ;;
    kill) kill -KILL "$2" ;;
    pause) kill -STOP "$2" && sleep 10 && kill -CONT "$2" ;;
    stall)
      for _ in {1..17}; do
        kill -STOP "$2" && sleep 0.3 && kill -CONT "$2" && sleep 0.3
      done
      ;;
    *)
      echo "Unknown fault '$1'" >&2
      return 1
      ;;
  esac
}

# Prints when the groups had their next leaders, in milliseconds after the time $1.
print_election_times() {
  local time node fault_millis
  fault_millis=$(date --utc --date "$1" +%s%3N)
  grep -H 'has its leader here' "$cluster_directory"/logs/*.log | sed -E 's|.*/(.*)\.log:([^ ]*) .*|\2 \1|' | sort |
    while read -r time node; do
      echo "$node $(($(date --date "$time" +%s%3N) - fault_millis))"
    done | awk '$2 >= 0 { text = text " " $1 ":" $2 } END { print "  elected:" text }'
}

measure_fault() {
  local node=$NEARBY_NODE pid start_second fault_time
  [[ $1 != *:leader ]] || node=$(run_homeward status --json | jq -r '.groups[-1].leader')
  pid=$(jq --arg node "$node" '.nodes[] | select(.name == $node) | .pid' "$cluster_directory/cluster.json")
  start_second=$((EPOCHSECONDS + 3))
  run_load --start-at "$start_second" --warm-up 4s --duration 10s &
  sleep "$(jq -n "$start_second + 4.5 - now")"
  fault_time=$(date --utc +%T.%3N)
  inject_fault "${1%:*}" "$pid"
  wait
  warn_if_saturated "$cluster_directory/result.json"
  jq -r --arg fault "$1 ($node at $fault_time)" '.operations.put as $put
    | "\($fault): \($put.failure_count) of \($put.count) failed, p50 \($put.p50_ms), p99 \($put.p99_ms) ms; "
    + "longest in each second: \([.upload_timeline[].max_ms | round] | join(" "))"' "$cluster_directory/result.json"
  [[ $1 != *:leader ]] || print_election_times "$fault_time"
  [[ $1 != kill:* ]] || run_homeward dev start "$node" >/dev/null
  wait_for_healthy_groups
}

(($# > 0)) || set -- none stall:leader pause:leader kill:leader pause:nearby kill:nearby
start_cluster --regions sin,usw --link-bandwidth 5Gbps
mkdir "$cluster_directory/client"
jq --arg node "$NEARBY_NODE" '.regions.usw.endpoints -= [.nodes[] | select(.name == $node) | .endpoint]' \
  "$cluster_directory/cluster.json" >"$cluster_directory/client/cluster.json"
# Cold nodes carry only a part of the load.
RATE=$((${RATE:-1000} / 4)) run_load --warm-up 0 --duration 10s
run_load --warm-up 0 --duration "${WARM_UP:-30s}"
for fault; do
  measure_fault "$fault"
done
