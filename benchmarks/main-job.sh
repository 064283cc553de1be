#!/usr/bin/env bash
# Usage: benchmarks/main-job.sh [BENCH_OPTION...]
#
# Starts a local cluster whose home codes 4+2, and uploads in usw with immediate reads from fra.
# Prints each wait of an upload, the p99 beyond the home round trip, and the CPU time of all nodes
# per upload, including the copy home.
# The options go to "homeward bench". The default load offers 1.4 times the link's bandwidth.
# Variables: LINK_BANDWIDTH (300Mbps), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 1000
fi
start_cluster --home-nodes 8 --index-nodes 5 --link-bandwidth "${LINK_BANDWIDTH:-300Mbps}"
mapfile -t server_pids < <(list_node_pids)
measure_uploads "$cluster_directory" wait_for_drain --dir "$cluster_directory" "$@"
