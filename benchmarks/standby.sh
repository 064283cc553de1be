#!/usr/bin/env bash
# Usage: benchmarks/standby.sh [SIZE [RATE]]
#
# Measures a standby in fra of a versioned bucket in sin, under uploads in usw that overwrite keys.
# STAGES selects among these, which run in this order (default: all):
#   seed      uploads without a standby, then the rates at which one gets those rows and bytes
#   follow    uploads with the standby, and the lags of its rows and bytes
#   backlog   the same over links of SLOW_LINK (default: 10Mbps), so that bytes fall behind
#   outage    uploads while fra is cut off
#   failover  a failover and a failback under uploads and a checked history with deletes
#   loss      sin is killed under a backlog: the time to service, and what is lost
# STAGES=compare instead alternates uploads into that bucket and into one without a standby.
# Defaults: 4KB and 3000. Variables: those of lib.sh, and LINK (default: 1Gbps).
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:-}"
size=${1:-4KB}
rate=${2:-3000}
link=${LINK:-1Gbps}
duration=${DURATION:-30s}

# Usage: call_cluster URL CURL_OPTION...
call_cluster() {
  curl --silent --show-error --fail --noproxy '*' --cacert "$cluster_directory/ca.crt" \
    --config <(echo "user = $credentials") "$@"
}

get_standby_status() {
  call_cluster "$admin_endpoint/api/buckets/standby?bucket=clips"
}

# Returns once the standby's status matches the jq filter $1, or fails after 10 minutes.
wait_for_status() {
  local deadline=$((SECONDS + 600))
  until get_standby_status | jq --exit-status "$1" >/dev/null; do
    ((SECONDS < deadline))
    sleep 0.1
  done
}

wait_for_catch_up() {
  wait_for_status '.state == "FOLLOWING" and .row_lag_s == 0 and .awaited_bytes + .primary_awaited_bytes == 0'
}

# Usage: call_s3 PATH CURL_OPTION...
call_s3() {
  call_cluster "$(jq --raw-output '.regions.sin.endpoints[0]' "$cluster_directory/cluster.json")/$1" \
    --aws-sigv4 aws:amz:sin:s3 --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}"
}

enable_versioning() {
  call_s3 "$1?versioning=" --request PUT \
    --data-binary '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'
}

# Usage: run_load DURATION [BUCKET]
# Failed uploads are part of the result.
run_load() {
  run_homeward bench --region usw --size "$size" --rate "$rate" --keys zipf --read-fraction 0 \
    --bucket "${2:-clips}" --warm-up 2s --duration "$1" | grep --invert-match '^{' || true
}

set_standby_links() {
  run_homeward dev link sin fra --bandwidth "$1" >/dev/null
  run_homeward dev link usw fra --bandwidth "$1" >/dev/null
}

list_region_pids() {
  jq --arg region "$1" '.nodes[] | select(.region == $region) | .pid' "$cluster_directory/cluster.json"
}

get_region_cpu_millis() {
  local pids
  mapfile -t pids < <(list_region_pids "$1")
  get_cpu_millis "${pids[@]}"
}

# The row lag includes the way back of the standby's acknowledgement.
measure_lags() {
  run_load "$duration" &
  local load_pid=$!
  while kill -0 "$load_pid" 2>/dev/null; do
    get_standby_status &
    sleep 0.25
  done >"$cluster_directory/samples.json"
  wait
  jq --slurp --raw-output '
    def summarize: sort | "p50 \(.[length / 2 | floor]) s, p99 \(.[length * 0.99 | floor]) s";
    "\(length) samples. Row lag: \(map(.row_lag_s) | summarize). Byte lag: \(map(.byte_lag_s) | summarize)."
  ' "$cluster_directory/samples.json"
}

measure_seed() {
  local usage start_time row_time region
  local -A cpu_millis
  run_load "$duration"
  wait_for_drain
  usage=$(run_homeward bucket usage clips --json)
  for region in sin fra; do cpu_millis[$region]=$(get_region_cpu_millis "$region"); done
  start_time=$EPOCHREALTIME
  call_cluster "$admin_endpoint/api/buckets/standby/add" --header 'Content-Type: application/json' \
    --data '{"bucket": "clips", "region": "fra"}' >/dev/null
  wait_for_status '.state == "FOLLOWING"'
  row_time=$EPOCHREALTIME
  wait_for_catch_up
  jq --raw-output --argjson rows "$(jq -n "$row_time - $start_time")" \
    --argjson all "$(jq -n "$EPOCHREALTIME - $start_time")" '
    "Seeded \(.version_count) versions: rows in \($rows * 10 | round / 10) s, bytes in \($all * 10 | round / 10) s, "
    + "\(.version_count / $all | round) a second, \(.bytes * 8 / 1e6 / $all | round) Mbps."' <<<"$usage"
  for region in sin fra; do
    echo "CPU in $region: $(($(get_region_cpu_millis "$region") - cpu_millis[$region])) ms"
  done
}

compare_uploads() {
  local bucket
  call_s3 control --request PUT
  enable_versioning control
  for bucket in control clips control clips control clips; do
    run_load "$duration" "$bucket" | sed --quiet "s/^put /$bucket /p"
    wait_for_catch_up
  done
}

measure_backlog() {
  set_standby_links "${SLOW_LINK:-10Mbps}"
  measure_lags
  set_standby_links "$link"
}

measure_outage() {
  run_homeward dev partition fra sin >/dev/null
  run_homeward dev partition fra usw >/dev/null
  run_load "$duration"
  run_homeward dev heal >/dev/null
}

measure_failover() {
  run_load "$duration" &
  run_homeward bench record --versions --rate 10 --duration "$duration" "$cluster_directory/history" &
  for region in fra sin; do
    sleep 6
    run_homeward bucket failover clips --region "$region"
  done
  wait
  run_homeward check "$cluster_directory/history"
}

measure_loss() {
  local loss_time answer
  set_standby_links "${SLOW_LINK:-10Mbps}"
  run_load 45s >/dev/null &
  sleep 40
  loss_time=$EPOCHREALTIME
  list_region_pids sin | xargs kill -KILL
  set_standby_links "$link" &
  answer=$(run_homeward bucket failover clips --accept-data-loss | tail --lines 1)
  echo "$answer"
  jq --null-input --raw-output "\"Service after \($EPOCHREALTIME - $loss_time | round) s. \"
    + \"The printed time is \(($loss_time - $(date --date "$(grep -o '20[^ ]*Z' <<<"$answer")" +%s.%N)) * 1000 | round) ms before the loss.\""
  wait
  echo "Versions whose bytes only sin had: $(run_homeward lost-keys | wc --lines)"
  echo "Bytes still awaited, which must be theirs: $(get_standby_status | jq .primary_awaited_bytes)"
}

start_cluster --index-regions usw,fra --link-bandwidth "$link"
credentials=$(jq --raw-output '.access_key + ":" + .secret_key' "$cluster_directory/cluster.json")
admin_endpoint=$(jq --raw-output '[.nodes[] | select(.region == "fra")][0].admin_endpoint' "$cluster_directory/cluster.json")
enable_versioning clips
run_load "${WARM_UP:-20s}" >/dev/null

for stage in ${STAGES:-seed follow backlog outage failover loss}; do
  echo "== $stage"
  if [[ $stage != seed ]]; then
    run_homeward bucket standby add clips --region fra >/dev/null
    wait_for_catch_up
  fi
  case $stage in
    seed) measure_seed ;;
    compare) compare_uploads ;;
    follow) measure_lags ;;
    backlog) measure_backlog ;;
    outage) measure_outage ;;
    failover) measure_failover ;;
    loss) measure_loss ;;
    *) echo "STAGES has the unknown stage=$stage" >&2 && exit 2 ;;
  esac
done
