#!/usr/bin/env bash
# Usage: benchmarks/main-job.sh [BENCH_OPTION...]
#
# Starts a local cluster, uploads in usw with immediate reads from fra, and prints the p99 wait
# beyond the home round trip, and the CPU time of all nodes per upload, including the copy home.
# The options go to "homeward bench". The default load offers 1.25 times the link's bandwidth.
# Variables: WARM_UP (20s), DURATION (30s), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 3000
fi
start_cluster
mapfile -t node_pids < <(list_node_pids)
result_file=$cluster_directory/result.json

# CPU is counted from an empty backlog to an empty backlog, so the JIT warms up in a run of its own.
run_homeward bench "$@" --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null
wait_for_drain
start_millis=$(get_cpu_millis "${node_pids[@]}")
# The first seconds of this run open the client's connections, and count for CPU only.
settle_seconds=3
run_homeward bench "$@" --warm-up "${settle_seconds}s" --duration "${DURATION:-30s}" \
  --output "$result_file" | sed '$d'
wait_for_drain
cpu_millis=$(($(get_cpu_millis "${node_pids[@]}") - start_millis))

jq -r --argjson cpu "$cpu_millis" '
  (.operations.put // .operations.large_put) as $put
  | "p99 excess over RTT: \($put.p99_excess_ms // "infinite") ms, "
  + "server CPU per upload: \($cpu / .total_upload_count * 1000 | round / 1000) ms"' "$result_file"
