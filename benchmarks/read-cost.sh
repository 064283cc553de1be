#!/usr/bin/env bash
# Usage: benchmarks/read-cost.sh "OPERATION RATE REGION [OBJECT_COUNT SIZE]"...
#
# Runs one read load after the other on a warm cluster of 8 home and 5 nearby nodes, and prints each
# one's latency, and the CPU time and the counts of counts.sh of all nodes per request. OPERATION is
# GET, HEAD or LIST. The objects are uploaded at home, once. Defaults: 100000, and 20KB.
# The CPU time includes that of the idle cluster, which is printed last.
# Variables: those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

start_cluster --regions sin,usw --home-nodes 8 --index-nodes 5 --link-bandwidth 5Gbps
mapfile -t server_pids < <(list_node_pids)
declare -A filled_datasets
for load; do
  read -r operation rate region object_count size <<<"$load"
  dataset=(--objects "${object_count:-100000}" --size "${size:-20KB}")
  if [[ -z ${filled_datasets[${dataset[*]}]:-} ]]; then
    run_homeward bench read --fill "${dataset[@]}"
    filled_datasets[${dataset[*]}]=true
    # The last extents are closed and coded.
    sleep 10
  fi
  echo "== $load"
  options=("${dataset[@]}" --operation "$operation" --rate "$rate" --region "$region" --threads 4)
  run_homeward bench read "${options[@]}" --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null
  start_counts "$cluster_directory" "${server_pids[@]}"
  start_millis=$(get_cpu_millis "${server_pids[@]}")
  run_homeward bench read "${options[@]}" --warm-up 4s --duration "${DURATION:-30s}" >"$cluster_directory/result"
  cpu_millis=$(($(get_cpu_millis "${server_pids[@]}") - start_millis))
  sed '1d; $d' "$cluster_directory/result"
  # The four seconds in which the client opens its connections count for CPU only.
  request_count=$(tail -n 1 "$cluster_directory/result" |
    jq --arg name "${operation,,}" '(.operations[$name] | .count - .failure_count) * (1 + 4 / .duration_s)')
  print_counts "$cluster_directory" "$request_count" "${server_pids[@]}"
  echo "server CPU per request: $(jq -n "$cpu_millis / $request_count * 1000 | round / 1000") ms"
done
start_millis=$(get_cpu_millis "${server_pids[@]}")
sleep 4
echo "idle cluster: $((($(get_cpu_millis "${server_pids[@]}") - start_millis) / 4)) ms of CPU per second"
