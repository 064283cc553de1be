#!/usr/bin/env bash
# Runs a cluster with the production JVM options, and its load, on separate machines.
#
#   benchmarks/machines.sh prepare HOST_LIST BUNDLE_DIRECTORY [CHECKOUT]
#   BUNDLE_DIRECTORY/machines.sh run INDEX WORK_DIRECTORY OUTPUT_DIRECTORY PHASE...
#   benchmarks/machines.sh report OUTPUT_DIRECTORY...
#
# "prepare" packs the build of CHECKOUT (default: this one) and a generated cluster. HOST_LIST has
# one line per machine, "HOST REGION ROLE,ROLE...", and the first line's region is the home. The
# roles are index, storage, gateway and load; a load machine uploads to the gateways of its region.
# With "standby" among its roles, a gateway gets no load. A host may have several lines, each with
# its own "run"; their nodes share a failure domain.
# Variables: SHARD_COUNT (4), and SETTINGS, such as '{log: {level: debug}}'.
#
# Copy the bundle to every machine, and start "run" on all of them with the same phases. INDEX is
# the machine's line, from 0. A PHASE is "UPLOADS_PER_SECOND SECONDS [BENCH_OPTION...]", with the
# rate of all load machines together; at rate 0 the backlog drains. The first WARM_UP_SECONDS (5) of
# a phase with uploads, at most half of it, are not measured. The node stops after the last phase, and its data is
# deleted. Clocks must agree.
# Variables: ROUND_TRIP (180ms), HOMEWARD_JAVA_OPTIONS, and PHASE_COMMAND, which runs on this
# machine beside each phase with the measured seconds in $1. The report includes its output.
# node-faults.sh is such a command. A node starts again after SIGTERM, but not after SIGKILL.
#
# "report" takes the output directories of all machines, and prints each phase's results and where
# its time went. The machines need Python 3 and xz, and exchange UDP echoes on port 8999.
set -euo pipefail
export AWS_EC2_METADATA_DISABLED=true

script_directory=$(cd "$(dirname "$0")" && pwd)
readonly JVM_START_SECONDS=6 START_TIMEOUT_SECONDS=120

prepare_bundle() {
  local host_list=$1 bundle=$2 checkout=${3:-$script_directory/..} archive cluster
  mkdir -p "$(dirname "$bundle")"
  mkdir "$bundle" "$bundle/homeward"
  archive=$("$checkout/bin/package" "$bundle")
  tar -xzf "$archive" -C "$bundle/homeward" --strip-components 1
  rm "$archive"
  cp "$0" "$bundle/machines.sh"
  cp "$script_directory"/{node-faults.sh,sample_machine.py} "$bundle/"
  awk 'NF { sub(/\r$/, ""); print $1, $2, $3 }' "$host_list" >"$bundle/hosts"
  {
    echo "home_region: $(awk '{ print $2; exit }' "$bundle/hosts")"
    echo "shard_count: ${SHARD_COUNT:-4}"
    echo "settings: ${SETTINGS:-"{}"}"
    echo "nodes:"
    awk '{ roles = $3; gsub(/,(load|standby)|(load|standby),?/, "", roles) }
      roles {
        port = 9000 + 3 * node_counts[$1]++
        printf "  - {name: n%d, region: %s, host: %s, failure_domain: %s, roles: [%s], ", NR - 1, $2, $1, $1, roles
        printf "settings: {data_directory: ../../../data"
        if (port > 9000) printf ", network: {s3_port: %d, admin_port: %d, rpc_port: %d}", port, port + 1, port + 2
        print "}}"
      }' "$bundle/hosts"
  } >"$bundle/topology.yaml"
  "$bundle/homeward/bin/homeward" generate "$bundle/topology.yaml" --dir "$bundle/cluster"
  cluster=$(jq --arg names "$(awk '$3 ~ /standby/ { print "n" NR - 1 }' "$bundle/hosts")" \
    'del(.nodes[] | select(.name | IN($names | splits("\n"))) | .endpoint)' "$bundle/cluster/cluster.json")
  echo "$cluster" >"$bundle/cluster/cluster.json"
}

query_cluster() {
  jq -r "$@" "$work_directory/cluster/cluster.json"
}

call_endpoint() {
  curl --silent --fail --max-time 5 --cacert "$work_directory/cluster/ca.crt" \
    --config <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") "$@"
}

# The machines agree on the start time through an object in the store.
call_start_object() {
  call_endpoint --aws-sigv4 aws:amz:home:s3 --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" \
    "$(query_cluster '[.nodes[].endpoint | values][0] + "/" + .bucket')/start-time"
}

publish_start_time() {
  call_start_object --request PUT --data "$((EPOCHSECONDS + JVM_START_SECONDS + 4))"
}

retry_until_success() {
  until "$@"; do
    ((SECONDS < START_TIMEOUT_SECONDS)) || {
      echo "The cluster did not start within $START_TIMEOUT_SECONDS s; failing step: $*" >&2
      exit 1
    }
    sleep 1
  done
}

start_cluster() {
  local endpoint
  # Release 0.1.0 has no init command.
  if "$homeward" --help | grep -E '^ +init ' >/dev/null; then
    retry_until_success "$homeward" init --dir "$work_directory/cluster"
  fi
  for endpoint in $(query_cluster '.nodes[] | select(.endpoint) | .admin_endpoint'); do
    retry_until_success call_endpoint --output /dev/null "$endpoint/ready/uploads"
  done
  retry_until_success publish_start_time
}

sleep_until() {
  sleep "$(awk -v due="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (due > now ? due - now : 0) }')"
}

# Prints the node's counters as JSON: its CPU seconds in all and by thread name, the busy and the
# stolen seconds of the machine, the paced bytes, and its sockets and resident memory.
sample_node() {
  local metrics_file=$1 time=$EPOCHREALTIME server_pid
  server_pid=$(<"$pid_file")
  call_endpoint "$admin_endpoint/metrics" >"$metrics_file" || return 0
  # A thread may end before its file is read.
  { cat "/proc/$server_pid"/{,task/*/}stat /proc/stat "$metrics_file" 2>/dev/null || true; } |
    awk -v time="$time" -v ticks="$(getconf CLK_TCK)" -v pid="$server_pid" \
      -v sockets="$(find "/proc/$server_pid/fd" -lname 'socket:*' 2>/dev/null | wc -l)" \
      -v resident_kib="$(awk '/^VmRSS/ { print $2 }' "/proc/$server_pid/status")" '
      /^[0-9]+ \(/ {
        name = $0
        gsub(/^[0-9]+ \(|\) .*|[-#]?[0-9]+/, "", name)
        sub(/.*\) /, "")
        if (NR == 1) cpu = ($12 + $13) / ticks; else threads[name] += ($12 + $13) / ticks
      }
      $1 == "cpu" { busy = ($2 + $3 + $4 + $7 + $8) / ticks; stolen = $9 / ticks }
      /^homeward_link_paced_bytes/ { bytes += $NF }
      END {
        printf "{\"pid\": %d, \"sockets\": %d, \"resident_mib\": %d, ", pid, sockets, resident_kib / 1024
        printf "\"time\": %s, \"cpu\": %.2f, \"busy\": %.2f, \"stolen\": %.2f, \"link_bytes\": %.0f, \"threads\": {",
          time, cpu, busy, stolen, bytes
        for (name in threads) printf "%s\"%s\": %.2f", count++ ? ", " : "", name, threads[name]
        print "}}"
      }'
}

# Usage: run_phase OUTPUT_PREFIX START_EPOCH_SECONDS RATE SECONDS [BENCH_OPTION...]
run_phase() {
  local prefix=$1 start=$2 rate=$3 warm_up_seconds=${WARM_UP_SECONDS:-5} seconds load_count first last
  ((warm_up_seconds <= $4 / 2)) || warm_up_seconds=$(($4 / 2))
  [[ $rate != 0 ]] || warm_up_seconds=0
  seconds=$(($4 - warm_up_seconds))
  echo "${*:3}" >"$prefix.name"
  echo "$((start + warm_up_seconds)) $((start + $4))" >"$prefix.times"
  shift 4
  sleep_until $((start - JVM_START_SECONDS))
  if [[ $roles == *load* && $rate != 0 ]]; then
    load_count=$(awk '$3 ~ /load/' "$script_directory/hosts" | wc -l)
    # shellcheck disable=SC2016 # These are variables of jq.
    HOMEWARD_JAVA_OPTIONS='' "$homeward" bench --region "$region" --rtt "${ROUND_TRIP:-180ms}" \
      --endpoint "$(query_cluster '[.nodes[] | select(.endpoint) | .region + "=" + .endpoint] | join(",")')" \
      --rate "$(jq -n "$rate / $load_count")" --start-at "$start" --warm-up "${warm_up_seconds}s" \
      --duration "${seconds}s" --output "$prefix.bench.json" "$@" >"$prefix.bench.log" 2>&1 &
  fi
  sleep_until $((start + warm_up_seconds))
  if [[ -n ${PHASE_COMMAND:-} ]]; then
    PHASE_NUMBER=${prefix##*-} NODE_NAME=n$index PID_FILE=$pid_file CLUSTER_DIRECTORY=$work_directory/cluster \
      bash -c "$PHASE_COMMAND" phase-command "$seconds" >"$prefix.command.log" 2>&1 &
  fi
  if [[ $roles != load ]]; then
    first=$(sample_node "$prefix.first.metrics")
    sleep_until $((start + warm_up_seconds + seconds))
    last=$(sample_node "$prefix.last.metrics")
    jq -cs --arg group "$region $roles" '. as [$first, $last]
      | select($last and $first.pid == $last.pid)
      | def rate(counter): (($last | counter) - ($first | counter // 0)) / ($last.time - $first.time);
        {group: $group, cores: rate(.cpu), busy: rate(.busy), stolen: rate(.stolen),
         link_mbps: (rate(.link_bytes) / 125000), sockets: $last.sockets, resident_mib: $last.resident_mib,
         threads: ($last.threads | keys | map(. as $name | {name: $name, cores: rate(.threads[$name])}))}' \
      <<<"$first $last" >"$prefix.node.json"
  fi
  wait
}

stop_machine() {
  trap - EXIT
  local pid
  for pid in $(jobs -p); do
    kill -KILL -- "-$pid" 2>/dev/null || true
  done
  wait 2>/dev/null
  xz -1 --force "$samples_file"
  rm -rf "$work_directory"
}

run_server() {
  local exit_code=0
  while ((exit_code == 0 || exit_code == 143)); do
    "$homeward" server --config "$1" &
    echo $! >"$pid_file"
    wait $! && exit_code=0 || exit_code=$?
  done
}

run_machine() {
  local index=$1 output_directory=$3 start phase fields phase_index=0 phase_pids=()
  homeward=$script_directory/homeward/bin/homeward
  read -r _ region roles < <(sed -n "$((index + 1))p" "$script_directory/hosts")
  mkdir -p "$2" "$output_directory"
  work_directory=$(mktemp -d "$2/homeward-benchmark.XXXXXX")
  samples_file=$output_directory/samples.jsonl
  shift 3
  # Each background job gets a process group, so that its children end with it.
  set -m
  trap stop_machine EXIT
  trap 'exit 143' TERM
  cp -R "$script_directory/cluster" "$work_directory/"
  AWS_ACCESS_KEY_ID=$(query_cluster .access_key)
  AWS_SECRET_ACCESS_KEY=$(query_cluster .secret_key)
  export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
  pid_file=$output_directory/server.pid
  if [[ $roles != load ]]; then
    admin_endpoint=$(query_cluster ".nodes[] | select(.name == \"n$index\") | .admin_endpoint")
    run_server "$work_directory/cluster/nodes/n$index/node.yaml" >"$output_directory/server.log" 2>&1 &
  fi
  echo "n$index $region $roles" >"$output_directory/machine"
  python3 "$script_directory/sample_machine.py" "$script_directory/hosts" "$index" "$pid_file" \
    "$work_directory/cluster/ca.crt" ${admin_endpoint:+"$admin_endpoint"} >"$samples_file" &
  if ((index == 0)); then
    start_cluster >"$output_directory/start.log"
  fi
  start=$(retry_until_success call_start_object)
  for phase; do
    read -r -a fields <<<"$phase"
    phase_index=$((phase_index + 1))
    run_phase "$output_directory/phase-$phase_index" "$start" "${fields[@]}" &
    phase_pids+=($!)
    start=$((start + fields[1]))
  done
  wait "${phase_pids[@]}" || true
  # The other machines' last requests still need this node.
  sleep_until $((start + 5))
  if ((index == 0)); then
    call_endpoint "$admin_endpoint/api/status" >"$output_directory/status.json" || true
  fi
  sleep_until $((start + 7))
}

print_report() {
  local name_file phase results
  # shellcheck source=benchmarks/metrics.sh
  source "$script_directory/metrics.sh"
  for name_file in $(find "$1" -name 'phase-*.name' | sort -V); do
    phase=$(basename "$name_file" .name)
    echo "== $phase: $(<"$name_file")"
    mapfile -t results < <(find "$@" -name "$phase.bench.json")
    if ((${#results[@]} > 0)); then
      "$script_directory/../bin/homeward" bench merge "${results[@]}" | sed '$d' || true
    fi
    find "$@" -name "$phase.node.json" -exec cat {} + | jq -rs '
      def sum(field): map(field) | add * 100 | round / 100;
      group_by(.group)[]
      | "\(.[0].group): \(length) nodes, \(sum(.cores)) cores (machines: \(sum(.busy)) busy, \(sum(.stolen)) stolen), "
        + "\(sum(.link_mbps) | round) Mbps of copies and reads to other regions",
        "  at most \(map(.cores) | max * 100 | round / 100) cores, \(map(.sockets) | max) sockets and "
        + "\(map(.resident_mib) | max) MiB on one node",
        "  " + (map(.threads[]) | group_by(.name) | map({name: .[0].name, cores: sum(.cores)})
          | sort_by(-.cores)[:12] | map("\(.name) \(.cores)") | join(", "))'
    print_waits <(find "$@" -name "$phase.first.metrics" -exec cat {} +) \
      <(find "$@" -name "$phase.last.metrics" -exec cat {} +)
    find "$@" -name "$phase.command.log" -exec cat {} +
  done
  echo "==== Where the time went"
  python3 "$script_directory/time_report.py" "$@"
}

case ${1:-}:$# in
  prepare:[34]) prepare_bundle "${@:2}" ;;
  run:[1-4] | report:1) echo "Missing arguments; see --help" >&2 && exit 2 ;;
  run:*) run_machine "${@:2}" ;;
  report:*) print_report "${@:2}" ;;
  *)
    sed -n '2,/^[^#]/s/^# \?//p' "$0"
    [[ ${1:-} == --help || ${1:-} == -h ]]
    ;;
esac
