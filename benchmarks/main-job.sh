#!/usr/bin/env bash
# Usage: benchmarks/main-job.sh [BENCH_OPTION...]
#
# Starts a local cluster, uploads in usw with immediate reads from fra, and prints the p99 wait
# beyond the home round trip, and the CPU time of all nodes per upload, including the copy home.
# The options go to "homeward bench". The default load offers 1.25 times the link's bandwidth.
# Variables: those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 3000
fi
start_cluster
mapfile -t server_pids < <(list_node_pids)
measure_uploads "$cluster_directory" wait_for_drain --dir "$cluster_directory" "$@"
