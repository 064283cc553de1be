#!/usr/bin/env bash
# Usage: benchmarks/large-object.sh [BYTE_COUNT]
# Sends a file (default: 4 GB) through gateways that have 1 GiB of heap and direct memory together:
# as one presigned PUT, and in parts with the AWS CLI. It compares each download, and prints the
# times and the gateway's peak memory. Needs client-tests/install, and disk for 7 times the file.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
# shellcheck source=client-tests/environment.sh
source "$root/client-tests/environment.sh"
print_help_if_requested "$@"

measure_seconds() {
  local label=$1 start_seconds=$SECONDS
  shift
  "$@"
  echo "$label: $((SECONDS - start_seconds)) s"
}

presign_url() {
  python -c 'import boto3, sys
print(boto3.client("s3").generate_presigned_url(sys.argv[1], {"Bucket": "clips", "Key": "large"}))' "$1"
}

compare_single_download() {
  curl --silent --show-error --fail "$(presign_url get_object)" | cmp - "$file"
}

compare_ranged_download() {
  aws s3 cp s3://clips/large - | cmp - "$file"
}

delete_object() {
  aws s3 rm --only-show-errors s3://clips/large
  until run_homeward status --json | jq --exit-status 'all(.regions[]; .stored_bytes == 0)' >/dev/null; do
    sleep 1
  done
}

start_cluster --node-memory 1GiB --set extents.grace_period=5s
export_client_environment
file=$cluster_directory/large
head --bytes "${1:-4000000000}" /dev/urandom >"$file"

measure_seconds "One PUT" curl --silent --show-error --fail --upload-file "$file" "$(presign_url put_object)"
measure_seconds "One GET" compare_single_download
delete_object
measure_seconds "aws s3 cp, upload" aws s3 cp --only-show-errors "$file" s3://clips/large
measure_seconds "aws s3 cp, download" compare_ranged_download
grep VmHWM "/proc/$(jq '.nodes[] | select(.name == "usw-1").pid' "$cluster_directory/cluster.json")/status"
