#!/usr/bin/env bash
# Usage: benchmarks/events.sh SIZE RATE [ROUND_COUNT]
#
# Alternates uploads from usw to a plain bucket and to one with versioning and a webhook, on a warm
# cluster. Prints each run's latency and cost like upload-cost.sh, and every 5 s the delay from
# a commit's proposal to the arrival of its event. The webhook's CPU time is not counted.
# Defaults: 3 rounds. Variables: BATCH_SIZE (1) of the webhook, and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

# Usage: put_bucket_document PATH DOCUMENT
put_bucket_document() {
  local cluster_file=$cluster_directory/cluster.json
  curl --silent --show-error --fail-with-body --noproxy '*' --request PUT --data-binary "$2" \
    --aws-sigv4 aws:amz:sin:s3 --user "$(jq -r '.access_key + ":" + .secret_key' "$cluster_file")" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$(jq -r '.regions.sin.endpoints[0]' "$cluster_file")/$1"
}

start_cluster --regions sin,usw --link-bandwidth 5Gbps
mapfile -t server_pids < <(list_node_pids)
port=$((${BASE_PORT:-9100} + 99))
"$homeward" bench receive-events --port "$port" --duration 1h --interval 5s \
  > >(grep --line-buffered --invert-match '^0 events') &
# shellcheck disable=SC2064 # It needs this process id.
trap "kill $!; stop_cluster" EXIT
arn=$(run_homeward notification-target add bench --webhook "http://127.0.0.1:$port" \
  --batch-size "${BATCH_SIZE:-1}" --json | jq -r .arn)
put_bucket_document notified ''
put_bucket_document 'notified?versioning=' '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'
put_bucket_document 'notified?notification=' "<NotificationConfiguration><QueueConfiguration><Queue>$arn</Queue>
  <Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>"

load=(--dir "$cluster_directory" --region usw --size "$1" --read-fraction 0)
"$homeward" bench "${load[@]}" --bucket notified --rate 1500 --warm-up 0 --duration 40s >/dev/null || true
for ((round = 0; round < ${3:-3}; round++)); do
  for bucket in notified clips; do
    echo "== $bucket"
    measure_uploads "$cluster_directory" wait_for_drain "${load[@]}" --bucket "$bucket" --rate "$2" || true
  done
done
