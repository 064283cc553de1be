#!/usr/bin/env bash
# Usage: benchmarks/slow-connections.sh [CONNECTIONS_PER_GATEWAY [GATEWAY_COUNT [upload|download]]]
# Holds 10,000 slow uploads open on each of 2 gateways in usw (by default). Each sends 2,000 bytes
# every 5 s for 50 s. Meanwhile it times small PUTs on the same gateways, and afterwards it reads
# every object back. Slow downloads read 16 KiB every 5 s. Needs client-tests/install.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
# shellcheck source=client-tests/environment.sh
source "$root/client-tests/environment.sh"
print_help_if_requested "$@"

start_cluster
export_client_environment
client_pids=()
for ((index = 0; index < ${2:-2}; index++)); do
  endpoint=$(jq --raw-output ".regions.usw.endpoints[$index]" "$cluster_directory/cluster.json")
  python "$root/benchmarks/slow_connections.py" "$endpoint" "${1:-10000}" "${3:-upload}" &
  client_pids+=($!)
done
for pid in "${client_pids[@]}"; do
  wait "$pid"
done
grep VmHWM "/proc/$(jq '.nodes[] | select(.name == "usw-1").pid' "$cluster_directory/cluster.json")/status"
