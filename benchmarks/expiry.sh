#!/usr/bin/env bash
# Usage: benchmarks/expiry.sh [OBJECT_COUNT [UPLOAD_RATE]]
#
# Stores OBJECT_COUNT (500000) small objects at home. Measures uploads from usw at UPLOAD_RATE (500)
# per second, first alone and then while a lifecycle rule expires those objects.
# Variables: those of lib.sh. ExpiryBenchmark in shard-leader measures one shard with more rows.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

count_objects() {
  run_homeward bucket usage clips --json | jq .object_count
}

measure_put_latency() {
  run_homeward bench --region usw --rate "$upload_rate" --size 20KB --read-fraction 0 --warm-up 3s \
    --duration "$1" | sed '$d'
}

# Prints the expiries of all nodes so far.
count_expiries() {
  scrape_nodes | awk '/^homeward_lifecycle_expirations_total/ { sum += $NF } END { printf "%.0f\n", sum }'
}

upload_rate=${2:-500}
start_cluster --regions sin,usw
cluster_file=$cluster_directory/cluster.json
credentials=$(jq -r '.access_key + ":" + .secret_key' "$cluster_file")
run_homeward bench read --fill --objects "${1:-500000}" --size 100B
measure_put_latency "${WARM_UP:-15s}" >/dev/null
echo "== Without expiry, among $(count_objects) objects"
measure_put_latency "${DURATION:-20s}"

curl --silent --fail-with-body --aws-sigv4 aws:amz:us-east-1:s3 --user "$credentials" --request PUT \
  --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --header 'Content-Type: application/xml' \
  "$(jq -r '.regions.sin.endpoints[0]' "$cluster_file")/clips?lifecycle=" --data '<LifecycleConfiguration><Rule>
  <Status>Enabled</Status><Filter><ObjectSizeLessThan>1000</ObjectSizeLessThan></Filter>
  <Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>'
start_seconds=$EPOCHREALTIME
echo "== With expiry"
measure_put_latency "${DURATION:-20s}"
echo "expiries per second: $(jq -n "$(count_expiries) / ($EPOCHREALTIME - $start_seconds) | round")"
