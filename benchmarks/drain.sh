#!/usr/bin/env bash
# Usage: benchmarks/drain.sh [OBJECT_SIZE [BACKLOG_SIZE [ROUND_TRIP [BANDWIDTH]]]]
#
# Builds a backlog in usw behind a slow link, opens the link, and prints the payload rate of the
# drain. Defaults: 20KB objects, a 2GB backlog, 180ms and 500Mbps. Sizes are decimal (KB, MB, GB),
# and BANDWIDTH is in Mbps. Variables: those of lib.sh, and
#   UPLOAD_MBPS  the offered load while the backlog builds (default: 800)
#   HOME_READS   if 1, uploads continue at half the link's rate for as long as the backlog alone
#                would take, and sin reads each one at once
#   SMALL_RATE   uploads/s of 1 KB around the opening and during the drain, whose latency is printed
#   KNOWN_RATE   if 1, an earlier backlog drains at the full rate before the link slows down
#   OUTAGE       seconds for which the link is cut before it opens (default: 0)
#   LOST_NODES   how many nodes of usw are killed before the link opens (default: 0)
#   OVERFLOW     true or false: adds fra, whose links have the same bandwidth, and sets links.overflow
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

object_bytes=$(numfmt --from=si "$(tr -d B <<<"${1:-20KB}")")
backlog_bytes=$(numfmt --from=si "$(tr -d B <<<"${2:-2GB}")")
round_trip=${3:-180ms}
link_mbps=$(tr -dc 0-9 <<<"${4:-500Mbps}")
upload_rate=$(jq -n "${UPLOAD_MBPS:-800} * 125000 / $object_bytes")
upload_millis=$(jq -n "$backlog_bytes / ${UPLOAD_MBPS:-800} / 125 | ceil")

if [[ -n ${OVERFLOW:-} ]]; then
  start_cluster --link-bandwidth "${link_mbps}Mbps" --set "links.overflow=$OVERFLOW"
  run_homeward dev link sin fra --bandwidth 20Mbps >/dev/null
else
  start_cluster --regions sin,usw
fi
admin_endpoint=$(jq -r '.nodes[0].admin_endpoint' "$cluster_directory/cluster.json")
credentials=$(jq -r '"user = " + .access_key + ":" + .secret_key' "$cluster_directory/cluster.json")

# Prints the time, the pending bytes and the bytes that the link has carried. It starts no JVM.
sample_backlog() {
  curl --silent --fail --config - "$admin_endpoint/api/status" <<<"$credentials" |
    jq -c --argjson lost "$lost_node_bytes" '{time: now, pending: .regions.usw.pending_bytes,
      received: ([.links[] | select(.to == "sin").transferred_bytes] | add | if . then . + $lost else . end)}'
}

earlier_bytes=0
if ((${KNOWN_RATE:-0} == 1)); then
  run_homeward dev link sin usw --rtt "$round_trip" --bandwidth "${link_mbps}Mbps" >/dev/null
  earlier_bytes=$(run_homeward bench --region usw --size 1MB --rate "$((link_mbps / 6))" \
    --read-fraction 0 --warm-up 0 --duration 8s --timeout 10min | tail -n 1 | jq .uploaded_bytes)
  wait_for_drain
fi

run_homeward dev link sin usw --rtt "$round_trip" --bandwidth 20Mbps >/dev/null
if ((object_bytes == backlog_bytes)); then
  # The load generator's arrivals are random, so it cannot upload exactly one object.
  endpoint=$(jq -r '.regions.usw.endpoints[0]' "$cluster_directory/cluster.json")
  head -c "$object_bytes" /dev/urandom |
    curl --silent --show-error --fail --config <(echo "$credentials") --aws-sigv4 aws:amz:usw:s3 \
      --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --header 'Transfer-Encoding:' \
      --header "Content-Length: $object_bytes" --upload-file - "$endpoint/clips/video"
  uploaded_bytes=$object_bytes
else
  uploaded_bytes=$(run_homeward bench --region usw --size "$object_bytes" --rate "$upload_rate" \
    --read-fraction 0 --list-rate 0 --warm-up 0 --duration "${upload_millis}ms" --timeout 10min |
    tail -n 1 | jq .uploaded_bytes)
fi
uploaded_bytes=$((uploaded_bytes + earlier_bytes))
sleep 3 # The last extents are sealed after 2 s without a write.

# The status leaves out what a killed node has sent.
lost_node_bytes=0
sample_backlog >/dev/null # The first status is slow, and would miss the start of the drain.
for ((number = 1; number <= ${LOST_NODES:-0}; number++)); do
  node_endpoint=$(jq -r ".nodes[] | select(.name == \"usw-$number\") | .admin_endpoint" "$cluster_directory/cluster.json")
  lost_node_bytes=$(curl --silent --fail --config - "$node_endpoint/metrics" <<<"$credentials" |
    awk -v bytes="$lost_node_bytes" '/^homeward_link_paced_bytes/ { bytes += $NF } END { printf "%.0f", bytes }')
  run_homeward dev kill "usw-$number" >/dev/null
done

small_result=$cluster_directory/small-uploads.json
if [[ -n ${SMALL_RATE:-} ]]; then
  run_homeward bench --region usw --size 1KB --rate "$SMALL_RATE" --read-fraction 0 --warm-up 4s \
    --duration "$((backlog_bytes / link_mbps / 125))ms" --output "$small_result" >/dev/null &
  sleep 6
fi

[[ -z ${OVERFLOW:-} ]] || run_homeward dev link sin fra --bandwidth "${link_mbps}Mbps" >/dev/null
if ((${OUTAGE:-0} > 0)); then
  run_homeward dev partition sin usw >/dev/null
  run_homeward dev link sin usw --bandwidth "${link_mbps}Mbps" >/dev/null
  sleep "$OUTAGE"
  run_homeward dev heal >/dev/null
else
  run_homeward dev link sin usw --bandwidth "${link_mbps}Mbps" >/dev/null
fi
opened_time=$(date +%s.%N)

reader_result=$cluster_directory/home-reads.json
if ((${HOME_READS:-0} == 1)); then
  run_homeward bench --region usw --read-region sin --read-fraction 1 --size 1MB --list-rate 0 \
    --rate "$(jq -n "$link_mbps / 16")" --warm-up 0 --timeout 10min \
    --duration "$((backlog_bytes / link_mbps / 125))ms" --output "$reader_result" >/dev/null &
fi

samples=$cluster_directory/samples.json
deadline=$((SECONDS + 600))
until sample_backlog | tee -a "$samples" | jq -e '.pending == 0' >/dev/null; do
  ((SECONDS < deadline)) || {
    echo "The backlog did not drain within 600 s" >&2
    exit 1
  }
  sleep 0.2
done
wait
if [[ -f $small_result ]]; then
  jq -r '.operations.put | "small uploads: \(.failure_count) of \(.count) failed, "
    + "p50 \(.p50_ms) ms, p99 \(.p99_ms) ms, longest wait \(.max_ms) ms"' "$small_result"
  warn_if_saturated "$small_result"
  uploaded_bytes=$((uploaded_bytes + $(jq .uploaded_bytes "$small_result")))
fi
if [[ -f $reader_result ]]; then
  uploaded_bytes=$((uploaded_bytes + $(jq .uploaded_bytes "$reader_result")))
fi

# The steady rate leaves out the first and the last tenth. Bytes that cross twice are not payload.
jq -r --slurp --argjson uploaded "$uploaded_bytes" --argjson link "$link_mbps" \
  --argjson opened "$opened_time" '
  def percent(bytes; seconds): bytes / seconds / 125000 / $link * 1000 | round / 10;
  def tenths: . * 10 | round / 10;
  .[0].time as $start | (.[-1].time - $start) as $seconds
  | map(select(.received != null)) as $all
  | ($uploaded - $all[0].received) as $payload
  | ($all[-1].received / $uploaded) as $crossings
  | ($all | map(select((.received - $all[0].received) / $payload | . > 0.1 and . < 0.9))) as $middle
  | ([range(5; $all | length) as $i | $all[$i - 5] as $from | $all[$i]
      | select(percent(.received - $from.received; .time - $from.time) >= 90) | $from.time]
     | first) as $full
  | ($all | group_by(.time - $opened | floor) | map(first)) as $each_second
  | "percent of the link in each second: \([range(1; [$each_second | length, 40] | min) as $i
      | $each_second[$i - 1] as $from | $each_second[$i]
      | percent(.received - $from.received; .time - $from.time) | round])",
    "\($payload / 1e6 | round) MB in \($seconds | tenths) s: "
  + "\(percent($payload; $seconds))% of the link overall, "
  + (if ($middle | length) < 2 then "" else
      "\(percent(($middle[-1].received - $middle[0].received) / $crossings;
                 $middle[-1].time - $middle[0].time))% steady, " end)
  + "90% reached after \(if $full then $full - $opened | tenths else "-" end) s, "
  + "each byte crossed \($crossings * 1000 | round / 1000) times"' "$samples"
