#!/usr/bin/env bash
# Usage: benchmarks/encryption-cost.sh "SIZE RATE"...
#
# Sends each load to two gateway-only nodes at the same time, of which one does not encrypt, so that
# both meet the same noise. Prints the CPU time of each per upload, and that of all nodes.
# Variables: ROUND_COUNT (3), SETTING (encryption.by_default=false), which may name another
# difference of the second gateway, such as s3.access_log=access.log, and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

setting=${SETTING:-encryption.by_default=false}
start_cluster --regions sin --link-bandwidth 5Gbps
export HOMEWARD_NODE_JAVA_OPTIONS
HOMEWARD_NODE_JAVA_OPTIONS=$(list_production_options)
run_homeward dev add sin --count 2 --roles gateway >/dev/null
run_homeward dev restart sin-7 --set "sin-7:$setting" >/dev/null

query_cluster() {
  jq -r "$1" "$cluster_directory/cluster.json"
}
AWS_ACCESS_KEY_ID=$(query_cluster .access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .secret_key)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
mapfile -t server_pids < <(list_node_pids)

# Usage: measure_gateway NODE DURATION SIZE RATE. Prints microseconds per upload.
measure_gateway() {
  local node=".nodes[] | select(.name == \"$1\")" pid start_millis result_file=$cluster_directory/$1.json
  pid=$(query_cluster "$node.pid")
  start_millis=$(get_cpu_millis "$pid")
  "$homeward" bench --endpoint "$(query_cluster "$node.endpoint")" --size "$3" --rate "$4" \
    --read-fraction 0 --warm-up 0 --duration "$2" --output "$result_file" >/dev/null || true
  jq --argjson cpu $(($(get_cpu_millis "$pid") - start_millis)) \
    '$cpu * 1000 / .total_upload_count | round' "$result_file" >"$cluster_directory/$1.micros"
}

# Usage: measure_round DURATION SIZE RATE
measure_round() {
  local start_millis
  start_millis=$(get_cpu_millis "${server_pids[@]}")
  measure_gateway sin-6 "$@" &
  measure_gateway sin-7 "$@"
  wait $!
  echo "size=$2 microseconds per upload: $(<"$cluster_directory/sin-6.micros") by default," \
    "$(<"$cluster_directory/sin-7.micros") with $setting; all nodes $(jq --slurp \
      "$(($(get_cpu_millis "${server_pids[@]}") - start_millis)) * 1000 / (map(.total_upload_count) | add) | round" \
      "$cluster_directory"/sin-[67].json)"
}

for load; do
  read -r size rate <<<"$load"
  measure_round "${WARM_UP:-20s}" "$size" "$rate" >/dev/null
  for ((round = 0; round < ${ROUND_COUNT:-3}; round++)); do
    measure_round "${DURATION:-30s}" "$size" "$rate"
  done
done
