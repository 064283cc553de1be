#!/usr/bin/env bash
# Usage: benchmarks/storage-node-failure.sh [BENCH_OPTION...]
#
# Pauses and later kills one nearby node under load, and prints the upload latency on the other
# gateways over the 10 s that follow each fault, and over 10 s without a fault.
# Variables: WARM_UP (30s), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 500
fi
node=usw-5
start_cluster --regions sin,usw
client_directory=$cluster_directory/client
mkdir "$client_directory"
jq --arg node "$node" '.regions.usw.endpoints -= [.nodes[] | select(.name == $node) | .endpoint]' \
  "$cluster_directory/cluster.json" >"$client_directory/cluster.json"
pid=$(jq --arg node "$node" '.nodes[] | select(.name == $node) | .pid' "$cluster_directory/cluster.json")

"$homeward" bench --dir "$client_directory" "$@" --warm-up 0 --duration "${WARM_UP:-30s}" >/dev/null
for signal in CONT STOP KILL; do
  start=$((EPOCHSECONDS + 4))
  "$homeward" bench --dir "$client_directory" "$@" --read-fraction 0 --start-at "$start" \
    --warm-up 5s --duration 10s | tail -n 1 | jq -r --arg signal "$signal" '.operations.put
    | "SIG\($signal): \(.failure_count) of \(.count) failed, p50 \(.p50_ms) ms, "
    + "p99 \(.p99_ms) ms, max \(.max_ms) ms"' &
  sleep "$(jq -n "$start + 5.2 - now")"
  kill "-$signal" "$pid"
  wait $!
  [[ $signal == KILL ]] || kill -CONT "$pid"
done
