#!/usr/bin/env bash
# Usage: benchmarks/main-job.sh [BENCH_OPTION...]
#
# Starts a local cluster, uploads in usw with immediate reads from fra, and prints the p99 wait
# beyond the home round trip, and the CPU time of all nodes per upload, including the copy home.
# The options go to "homeward bench". The default load offers 1.4 times the link's bandwidth.
# Variables: LINK_BANDWIDTH (300Mbps), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 1000
fi
start_cluster --link-bandwidth "${LINK_BANDWIDTH:-300Mbps}"
mapfile -t server_pids < <(list_node_pids)
measure_uploads "$cluster_directory" wait_for_drain --dir "$cluster_directory" "$@"
