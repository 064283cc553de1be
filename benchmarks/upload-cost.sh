#!/usr/bin/env bash
# Usage: benchmarks/upload-cost.sh "SIZE RATE [REGION [SHIP_HOME_FIRST [BENCH_OPTION...]]]"...
#
# Runs one load after the other on a warm cluster of 8 home and 5 nearby nodes, and prints each
# one's latency, and the CPU time and the counts of counts.sh of all nodes per upload, including the
# coded copy home. Compare it with peer.sh. Defaults: usw, and false.
# Variables: COMPILE_DURATION (60s) of small uploads before the first load, LINK_BANDWIDTH (5Gbps),
# and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

start_cluster --regions sin,usw --home-nodes 8 --index-nodes 5 --link-bandwidth "${LINK_BANDWIDTH:-5Gbps}"
mapfile -t server_pids < <(list_node_pids)
# Large uploads alone would take hours to get the request path compiled. Cold nodes may refuse some.
run_homeward bench --region usw --size 4KB --rate 1500 --read-fraction 0 --warm-up 0 \
  --duration "${COMPILE_DURATION:-60s}" >/dev/null || true
for load; do
  read -r size rate region ship_home_first option_text <<<"$load"
  read -r -a bench_options <<<"$option_text"
  echo "== $load"
  run_homeward bucket set clips --ship-home-first "${ship_home_first:-false}" >/dev/null
  # A rate above the capacity shows in its count of failures, and the other loads still run.
  measure_uploads "$cluster_directory" wait_for_drain --dir "$cluster_directory" \
    --region "${region:-usw}" --size "$size" --rate "$rate" --read-fraction 0 "${bench_options[@]}" || true
done
