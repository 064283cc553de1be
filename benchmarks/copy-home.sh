#!/usr/bin/env bash
# Usage: benchmarks/copy-home.sh [LOAD_PERCENT [BANDWIDTH [SECONDS]]]
#
# Uploads 52 KB objects through usw at a share of the link's rate. Prints the link's load in each
# second, the time from an upload's answer until it is HOME, and the mean size of the extents.
# Defaults: 50, 500Mbps and 70. Variables: those of lib.sh, and
#   PROBES  if 0, the time until HOME is not measured, so that its polling costs no server CPU
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

link_mbps=$(tr -dc 0-9 <<<"${2:-500Mbps}")
upload_rate=$((link_mbps * 1250 * ${1:-50} / 52000))
duration_seconds=${3:-70}

start_cluster --regions sin,usw --home-nodes 8 --link-bandwidth "${link_mbps}Mbps"
cluster_file=$cluster_directory/cluster.json
admin_endpoint=$(jq -r '.nodes[0].admin_endpoint' "$cluster_file")
credentials=$(jq -r '"user = " + .access_key + ":" + .secret_key' "$cluster_file")
mapfile -t endpoints < <(jq -r '.regions.usw.endpoints[]' "$cluster_file")
mapfile -t server_pids < <(list_node_pids)

call_admin_api() {
  curl --silent --fail --config - "$admin_endpoint/api/$1" <<<"$credentials"
}

# Uploads object number $1, and prints the seconds until it is HOME.
measure_delay() {
  local start_time
  curl --silent --fail --config - --aws-sigv4 aws:amz:usw:s3 --request PUT --data-binary probe \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "${endpoints[$1 % ${#endpoints[@]}]}/clips/probe-$1" <<<"$credentials"
  start_time=$EPOCHREALTIME
  until [[ $(call_admin_api "locate?bucket=clips&key=probe-$1") == *'"HOME"'* ]]; do sleep 0.5; done
  jq -n "$EPOCHREALTIME - $start_time"
}

sample_status() {
  call_admin_api status | jq -c '{time: now, sent: ([.links[].transferred_bytes] | add),
    uploaded: .regions.usw.uploaded_bytes,
    replicas: ([.nodes[] | select(.region == "sin") | .replica_count] | add)}'
}

load=(bench --region usw --size 52KB --rate "$upload_rate" --read-fraction 0 --warm-up 0)
run_homeward "${load[@]}" --duration "${WARM_UP:-20s}" >/dev/null
wait_for_drain
sleep 5 # Extents that were coded again have retired their replicas.
samples=$cluster_directory/samples.json
delays=$cluster_directory/delays.json
result=$cluster_directory/result.json
touch "$delays"
sample_status >"$samples"
start_millis=$(get_cpu_millis "${server_pids[@]}")
run_homeward "${load[@]}" --duration "${duration_seconds}s" --output "$result" >/dev/null &
load_pid=$!
probe_count=0
while kill -0 "$load_pid" 2>/dev/null; do
  sample_status >>"$samples" &
  for _ in 1 2; do
    ((${PROBES:-1} == 0)) || measure_delay "$probe_count" >>"$delays" &
    probe_count=$((probe_count + 1))
    sleep 0.5
  done
done
wait
wait_for_drain
sleep 5
cpu_millis=$(($(get_cpu_millis "${server_pids[@]}") - start_millis))
final_sample=$(sample_status)

# Eight home nodes store an extent as six replicas.
jq -r --slurp --argjson link "$link_mbps" --argjson final "$final_sample" --argjson cpu "$cpu_millis" \
  --slurpfile delays "$delays" --slurpfile result "$result" '
  def tenths: . * 10 | round / 10;
  def get_rates(field): [range(1; length) as $i
    | ((.[$i] | field) - (.[$i - 1] | field)) as $bytes
    | $bytes / (.[$i].time - .[$i - 1].time) / 1250 / $link | round];
  sort_by(.time) | $result[0] as $run | ($delays | sort) as $sorted
  | "Uploads, % of the link, each second: \(get_rates(.uploaded) | join(" "))",
    "Copies, % of the link, each second: \(get_rates(.sent) | join(" "))",
    "Mean extent \($run.uploaded_bytes / (($final.replicas - .[0].replicas) / 6) / 1e6 | tenths) MB, "
    + "each byte crossed \(($final.sent - .[0].sent) / $run.uploaded_bytes * 1000 | round / 1000) times",
    "PUT p99 excess \($run.operations.put.p99_excess_ms) ms, "
    + "server CPU per upload \($cpu / $run.total_upload_count * 1000 | round / 1000) ms",
    (select($sorted != []) | "Until HOME, of \($sorted | length) uploads: p50 \($sorted[$sorted | length / 2 | floor] | tenths) s, "
    + "p99 \($sorted[$sorted | length * 0.99 | floor] | tenths) s")' "$samples"
