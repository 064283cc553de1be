#!/usr/bin/env bash
# Usage: benchmarks/operations.sh [GROUP...]
#
# Times each S3 operation through boto3 in usw, 180 ms from home, and checks every answer. It
# prints the median in round trips beside the least that the design allows. Groups (default: all):
#   reads       HEAD, GET and ranges of bytes that are nearby, at home and in a third region
#   writes      deletes, and copies of small objects
#   multipart   each step of an upload, and one of PART_COUNT (10000) parts
#   large       an object of SIZE_MB (2000): completion, ranges, a distant GET and both copies
#   listings    deep and wide trees of KEY_COUNT (100000) keys, before and after their deletion
# Needs client-tests/install. Variables: REPEAT_COUNT (20), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
# shellcheck source=client-tests/environment.sh
source "$root/client-tests/environment.sh"
print_help_if_requested "$@"

(($# > 0)) || set -- reads writes multipart large listings
start_cluster --home-nodes 8 --index-nodes 5
export_client_environment
for group; do
  if [[ $group == listings ]]; then
    run_homeward bench --region usw --keys zipf-prefix --size 100B --read-fraction 0 --retries 2 \
      --rate 2500 --warm-up 0 --duration "$((${KEY_COUNT:-100000} / 2500))s" >/dev/null
  fi
  python3 "$root/benchmarks/operations.py" "$cluster_directory" "$server_root/bin/homeward" "$group"
done
