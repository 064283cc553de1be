#!/usr/bin/env bash
# Usage: benchmarks/standby.sh [SIZE [RATE]]
#
# Uploads in usw to a bucket in sin, first without a standby. Then times the seeding of one in fra,
# repeats the load while it samples the standby's lags, and fails over under a third load.
# Defaults: 4KB and 3000. Variables: those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:-}"
size=${1:-4KB}
rate=${2:-3000}

run_load() {
  run_homeward bench --region usw --size "$size" --rate "$rate" --read-fraction 0 --warm-up 0 \
    --duration "${1:-${DURATION:-30s}}" || true
}

get_standby_status() {
  run_homeward bucket standby status clips --json
}

start_cluster --index-regions usw,fra
run_load "${WARM_UP:-20s}" >/dev/null
echo "== Without a standby"
run_load
wait_for_drain

run_homeward bucket usage clips
start_seconds=$SECONDS
run_homeward bucket standby add clips --region fra >/dev/null
until get_standby_status | jq -e '.state == "FOLLOWING"' >/dev/null; do :; done
echo "== Rows seeded after $((SECONDS - start_seconds)) s"
until get_standby_status | jq -e '.awaited_bytes == 0' >/dev/null; do :; done
echo "== Bytes seeded after $((SECONDS - start_seconds)) s"

echo "== With a standby"
run_load &
while [[ -n $(jobs -r) ]]; do
  get_standby_status
  sleep 1
done >"$cluster_directory/samples.json"
wait
jq --slurp --compact-output '{row_lags_s: map(.row_lag_s) | sort, byte_lags_s: map(.byte_lag_s) | sort}' \
  "$cluster_directory/samples.json"

echo "== With a failover"
run_load &
sleep 5
run_homeward bucket failover clips
wait
run_homeward fsck
