#!/usr/bin/env bash
# Usage: benchmarks/rolling-restart.sh [BENCH_OPTION...]
#
# Uploads through an extra gateway in usw while all other nodes of sin and usw restart one by one.
# Prints the latencies without and with the restart, and how long the restart took.
# Variables: those of lib.sh. DURATION (120s) should cover the restart.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

start_cluster --regions sin,usw
export HOMEWARD_SKIP_BUILD=1
run_homeward dev add usw --roles gateway >/dev/null
run_homeward region add usw >/dev/null
cluster_file=$cluster_directory/cluster.json
AWS_ACCESS_KEY_ID=$(jq -r .access_key "$cluster_file")
AWS_SECRET_ACCESS_KEY=$(jq -r .secret_key "$cluster_file")
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
endpoint=$(jq -r '.nodes[] | select(.name == "usw-6") | .endpoint' "$cluster_file")
(($# > 0)) || set -- --rate 300

echo "Without a restart:"
"$homeward" bench --endpoint "$endpoint" --rtt 180ms --warm-up 15s --duration 15s "$@" | sed '$d'

echo "During the restart:"
"$homeward" bench --endpoint "$endpoint" --rtt 180ms --duration "${DURATION:-120s}" "$@" | sed '$d' &
bench_pid=$!
sleep 5
start_seconds=$SECONDS
# The extra gateway comes last, and the command refuses it.
run_homeward rolling-restart --drain-time 0 --command \
  "[ \$HOMEWARD_NODE != usw-6 ] && '$homeward' dev restart \$HOMEWARD_NODE --dir '$cluster_directory'" \
  >"$cluster_directory/restart.log" 2>&1 || grep -q 'failed for node=usw-6' "$cluster_directory/restart.log"
echo "Ten nodes restarted in $((SECONDS - start_seconds)) s"
wait "$bench_pid"
