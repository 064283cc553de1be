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
for load; do
  read -r operation rate region object_count size <<<"$load"
  echo "== $load"
  measure_reads "$cluster_directory" "$operation" "$rate" "${object_count:-100000}" "${size:-20KB}" "$region" \
    --dir "$cluster_directory"
done
measure_idle_cpu
