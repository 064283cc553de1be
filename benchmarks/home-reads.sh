#!/usr/bin/env bash
# Usage: benchmarks/home-reads.sh [BENCH_OPTION...]
#
# Uploads in usw while the home region reads every upload at once, as a transcoder does, and prints
# how many bytes crossed the link for each uploaded byte. The options go to "homeward bench".
# Variables: those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --rate 100 --size daily --max-size 30MB --duration 30s --warm-up 0
fi
start_cluster --regions sin,usw
run_homeward bench --read-region sin --read-fraction 1 "$@" >"$cluster_directory/bench.out" || true
wait_for_drain 600
sed '$d' "$cluster_directory/bench.out"
uploaded_bytes=$(tail -n 1 "$cluster_directory/bench.out" | jq .uploaded_bytes)
echo "Link bytes per uploaded byte: $(jq -n "$(get_link_bytes usw sin) / $uploaded_bytes")"
