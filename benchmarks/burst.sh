#!/usr/bin/env bash
# Usage: benchmarks/burst.sh
#
# Offers 2.5 times the link's bandwidth until the nearby disks fill, and then drains the backlog.
# The defaults are the customer's burst at a scale of 1:1000, with disks that fill late in the hour;
# they need about 30 GB. Each line covers one interval of clips and thumbnails.
# Variables: LINK_MBPS (10), DRAIN_MBPS (LINK_MBPS), NEARBY_CAPACITY (4500MB), INTERVAL_COUNT (12),
# INTERVAL_SECONDS (300), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

link_mbps=${LINK_MBPS:-10}
drain_mbps=${DRAIN_MBPS:-$link_mbps}
interval_seconds=${INTERVAL_SECONDS:-300}
clip_rate=$(jq -n "2.5 * $link_mbps * 1e6 / 8 / 750000")

# Offers load for one interval. Refused uploads are expected, so only the saved result counts.
offer_load() {
  local name=$1
  shift
  run_homeward bench --region usw --warm-up 0 --duration "${interval_seconds}s" \
    --output "$cluster_directory/$name.json" "$@" >/dev/null || true
}

get_pending_bytes() {
  run_homeward status --json | jq .regions.usw.pending_bytes
}

start_cluster --regions sin,usw --link-bandwidth "${link_mbps}Mbps" \
  --nearby-capacity "${NEARBY_CAPACITY:-4500MB}"
for ((interval = 1; interval <= ${INTERVAL_COUNT:-12}; interval++)); do
  offer_load thumbnails --size 20KB --rate 2 --read-region usw &
  offer_load clips --size 750KB --rate "$clip_rate" --read-region usw
  wait $!
  jq -sr --argjson seconds $((interval * interval_seconds)) --argjson pending "$(get_pending_bytes)" '
    def describe: "\(.operations.put.failure_count)/\(.operations.put.count) refused, "
      + "p50 \(.operations.put.p50_ms) ms, \(.wrong_answer_count) wrong";
    "\($seconds) s: backlog \($pending / 1e6 | round) MB; "
    + "accepted \(.[0].uploaded_bytes * 8 / .[0].duration_s / 1e5 | round / 10) Mbps; "
    + "clips \(.[0] | describe); thumbnails \(.[1] | describe)"' \
    "$cluster_directory/clips.json" "$cluster_directory/thumbnails.json"
done

run_homeward dev link sin usw --bandwidth "${drain_mbps}Mbps" >/dev/null
pending_bytes=$(get_pending_bytes)
SECONDS=0
wait_for_drain $((pending_bytes * 8 * 2 / (drain_mbps * 1000000) + 120))
echo "Drained $((pending_bytes / 1000000)) MB in $SECONDS s at a link rate of $drain_mbps Mbps"
run_homeward fsck
