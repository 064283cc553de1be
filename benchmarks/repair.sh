#!/usr/bin/env bash
# Usage: benchmarks/repair.sh [OBJECT_COUNT]
#
# Stores OBJECT_COUNT (57000) objects of 256 KB on six home nodes, which gives each 5 GB and needs
# 32 GB of disk. Under uploads in both regions and reads at home, it then kills one home node. It
# prints the p99 of each 10 s, before the repair and during it.
# Variables: UPLOAD_RATE (200) in each region, READ_RATE (300), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

dataset=(--objects "${1:-57000}" --size 256KB)
node=sin-6

# Usage: print_p99 LABEL OPERATION BENCH_OPTION...
print_p99() {
  "$homeward" bench "${@:3}" --dir "$client_directory" --warm-up 3s --duration 10s | tail -n 1 |
    jq -j --arg name "$1" --arg operation "$2" \
      '(.tools.saturated | map(" SATURATED " + .) | add // "") as $warning
      | .operations[$operation] | "\($name) p99=\(.p99_ms) failed=\(.failure_count)\($warning); "'
}

measure_interval() {
  local upload=(--rate "${UPLOAD_RATE:-200}" --size 20KB --read-fraction 0) pids=()
  print_p99 home-get get read "${dataset[@]}" --rate "${READ_RATE:-300}" >"$client_directory/1.out" &
  pids+=($!)
  print_p99 home-put put --region sin "${upload[@]}" >"$client_directory/2.out" &
  pids+=($!)
  print_p99 nearby-put put --region usw "${upload[@]}" >"$client_directory/3.out"
  wait "${pids[@]}"
  echo "$1: $(cat "$client_directory"/*.out)"
}

count_under_replicated_extents() {
  run_homeward status --json | jq '.under_replicated_extent_count'
}

start_cluster --regions sin,usw --home-nodes 6 --index-nodes 5
client_directory=$cluster_directory/client
mkdir "$client_directory"
jq --arg node "$node" '.regions.sin.endpoints -= [.nodes[] | select(.name == $node) | .endpoint]' \
  "$cluster_directory/cluster.json" >"$client_directory/cluster.json"

"$homeward" bench read --dir "$client_directory" --fill "${dataset[@]}"
# Meanwhile the last extents are sealed and coded.
for _ in 1 2 3; do measure_interval "warm-up at $SECONDS s"; done
echo "$node holds $(du -sm "$cluster_directory/data/$node" | cut -f1) MiB"
run_homeward dev kill "$node" >/dev/null
repair_start_seconds=$((SECONDS + 30))
measure_interval "before the repair"
# The load takes about 6 s to start and warm up, so it is measured from the repair's start.
sleep $((repair_start_seconds - 6 > SECONDS ? repair_start_seconds - 6 - SECONDS : 0))
(
  extent_count=1
  while ((extent_count > 0)); do
    sleep 2
    extent_count=$(count_under_replicated_extents)
  done
  echo "The repair took $((SECONDS - repair_start_seconds)) s"
) &
repair_pid=$!
while kill -0 "$repair_pid" 2>/dev/null; do measure_interval "during the repair"; done
wait "$repair_pid"
measure_interval "after the repair"
