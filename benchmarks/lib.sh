# shellcheck shell=bash
# Shared by the benchmark scripts. Needs Linux and jq.
# Variables: WORK_DIRECTORY (parent of the cluster's state; default: $TMPDIR), BASE_PORT (9100),
# DEV_OPTIONS (more flags for "homeward dev"), and WARM_UP (20s), CLIENT_WARM_UP (15s) and DURATION (30s)
# of measure_uploads.
# The nodes run with production's JVM options and EVENT_LOOPS (4) event loops; PROFILE=dev keeps
# the smaller ones of "homeward dev". SERVER_CPUS and CLIENT_CPUS (lists for taskset) separate the
# nodes from the link simulator and the load. HOMEWARD_SERVER_ROOT names another built checkout
# for the nodes, such as an earlier release.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
homeward=$root/bin/homeward
server_root=${HOMEWARD_SERVER_ROOT:-$root}
# shellcheck source=benchmarks/metrics.sh
source "$root/benchmarks/metrics.sh"
# shellcheck source=benchmarks/counts.sh
source "$root/benchmarks/counts.sh"
export AWS_EC2_METADATA_DISABLED=true
command -v jq >/dev/null || {
  echo "The benchmarks need jq" >&2
  exit 1
}

# Prints the comment at the top of the calling script if the argument asks for help.
print_help_if_requested() {
  if [[ ${1:-} == --help || ${1:-} == -h ]]; then
    sed -n '2,/^[^#]/s/^# \?//p' "$0"
    exit
  fi
}

# Starts a local cluster in $cluster_directory, which is stopped and deleted when the script ends.
start_cluster() {
  local options launcher=(env)
  read -r -a options <<<"${DEV_OPTIONS:-}"
  cluster_directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/homeward-benchmark.XXXXXX")
  trap stop_cluster EXIT
  if [[ ${PROFILE:-} != dev ]]; then
    # Nodes that are added or restarted later get them too.
    HOMEWARD_NODE_JAVA_OPTIONS="$(list_production_options) ${HOMEWARD_NODE_JAVA_OPTIONS:-}"
    # Another release is measured with this checkout's link simulator.
    [[ $server_root == "$root" ]] ||
      HOMEWARD_NODE_JAVA_OPTIONS+=" -cp $root/link-simulator/target/classes:$server_root/cli/target/lib/homeward.jar"
    export HOMEWARD_NODE_JAVA_OPTIONS
    options=(--set "network.event_loop_count=${EVENT_LOOPS:-4}" "${options[@]}")
  fi
  [[ -z ${SERVER_CPUS:-} ]] || launcher+=(taskset --cpu-list "$SERVER_CPUS")
  "${launcher[@]}" "$server_root/bin/homeward" dev --detach --dir "$cluster_directory" \
    --base-port "${BASE_PORT:-9100}" "${options[@]}" "$@" >/dev/null
  if [[ -n ${CLIENT_CPUS:-} ]]; then
    local pid
    for pid in $$ $(pgrep --full "LinkSimulator $cluster_directory/"); do
      taskset --all-tasks --pid --cpu-list "$CLIENT_CPUS" "$pid" >/dev/null
    done
  fi
}

# Prints the JVM options that undo those of "homeward dev", and then those of "homeward server".
list_production_options() {
  echo -XX:-UseSerialGC -XX:MaxTenuringThreshold=14 -XX:AOTMode=off -XX:TieredStopAtLevel=4 \
    -XX:CompileThresholdScaling=1 -XX:MaxDirectMemorySize=4g \
    "@$server_root/cli/src/main/jvm/server.options"
}

stop_cluster() {
  trap - EXIT
  "$server_root/bin/homeward" dev stop --dir "$cluster_directory" >/dev/null || true
  rm -rf "$cluster_directory"
}

# Runs a homeward command against the cluster.
run_homeward() {
  local command=$server_root/bin/homeward
  [[ $1 != bench ]] || command=$homeward
  "$command" "$@" --dir "$cluster_directory"
}

# Prints a warning if the result in file $1 came from a saturated load generator or link simulator.
warn_if_saturated() {
  jq -r '.tools.saturated[] | "SATURATED \(.): the latencies contain its queue"' "$1"
}

# Returns once every acknowledged byte is home, or fails after $1 seconds (default: 600).
wait_for_drain() {
  local deadline=$((SECONDS + ${1:-600}))
  until run_homeward status --json | jq -e 'all(.regions[]; .pending_bytes == 0)' >/dev/null; do
    ((SECONDS < deadline)) || {
      echo "The backlog did not drain within ${1:-600} s" >&2
      return 1
    }
    sleep 1
  done
}

# Prints the bytes of copies and reads that region $1 has sent to region $2.
get_link_bytes() {
  run_homeward status --json | jq --arg from "$1" --arg to "$2" \
    '.links[] | select(.from == $from and .to == $to) | .transferred_bytes'
}

list_node_pids() {
  jq -r '.nodes[].pid' "$cluster_directory/cluster.json"
}

# Prints the user and system CPU time, in milliseconds, of the processes with the given ids.
get_cpu_millis() {
  local pid
  for pid; do sed 's/.*) //' "/proc/$pid/stat"; done |
    awk -v ticks="$(getconf CLK_TCK)" '{ sum += $12 + $13 } END { printf "%.0f\n", sum * 1000 / ticks }'
}

# Usage: measure_uploads SCRATCH_DIRECTORY IDLE_COMMAND BENCH_OPTION...
# Prints the latencies, and the counts and CPU time per upload of the processes in the array server_pids.
# IDLE_COMMAND returns once the servers have finished their background work.
measure_uploads() {
  local directory=$1 result_file=$1/result.json idle_command=$2 start_millis cpu_millis
  shift 2
  # CPU is counted from idle to idle, so the servers warm up in a run of their own.
  "$homeward" bench "$@" --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null
  "$idle_command"
  # shellcheck disable=SC2154 # The calling script sets server_pids.
  start_counts "$directory" "${server_pids[@]}"
  start_millis=$(get_cpu_millis "${server_pids[@]}")
  start_metrics_interval
  # In the first seconds the client opens its connections and compiles its code. They count for CPU only.
  "$homeward" bench "$@" --warm-up "${CLIENT_WARM_UP:-15s}" --duration "${DURATION:-30s}" --output "$result_file" | sed '$d'
  print_metrics_interval
  "$idle_command"
  cpu_millis=$(($(get_cpu_millis "${server_pids[@]}") - start_millis))
  print_counts "$directory" "$(jq .total_upload_count "$result_file")" "${server_pids[@]}"
  jq -r --argjson cpu "$cpu_millis" '
    (.operations.put // .operations.large_put) as $put
    | "p99 excess over RTT: \($put.p99_excess_ms // "infinite") ms, "
    + "server CPU per upload: \($cpu / .total_upload_count * 1000 | round / 1000) ms"' "$result_file"
}

# Usage: measure_reads SCRATCH_DIRECTORY OPERATION RATE OBJECT_COUNT SIZE REGION TARGET_OPTION...
# The same for reads. The first call for a count and a size uploads the objects. REGION may be empty.
measure_reads() {
  local directory=$1 operation=$2 rate=$3 marker=$1/filled-$4-$5 region=$6 start_millis cpu_millis request_count
  local options=(--objects "$4" --size "$5" "${@:7}")
  if [[ ! -e $marker ]]; then
    "$homeward" bench read --fill "${options[@]}"
    touch "$marker"
    # The last extents are closed and coded.
    [[ -z ${cluster_directory:-} ]] || sleep 10
  fi
  options+=(--operation "$operation" --rate "$rate" ${region:+--region "$region"})
  "$homeward" bench read "${options[@]}" --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null
  start_counts "$directory" "${server_pids[@]}"
  start_millis=$(get_cpu_millis "${server_pids[@]}")
  "$homeward" bench read "${options[@]}" --warm-up 4s --duration "${DURATION:-30s}" >"$directory/result"
  cpu_millis=$(($(get_cpu_millis "${server_pids[@]}") - start_millis))
  sed '1d; $d' "$directory/result"
  # The four seconds in which the client opens its connections count for CPU only.
  request_count=$(tail -n 1 "$directory/result" |
    jq --arg name "${operation,,}" '(.operations[$name] | .count - .failure_count) * (1 + 4 / .duration_s)')
  print_counts "$directory" "$request_count" "${server_pids[@]}"
  echo "server CPU per request: $(jq -n "$cpu_millis / $request_count * 1000 | round / 1000") ms"
}

# Prints the CPU time that the processes in the array server_pids take without a load.
measure_idle_cpu() {
  local start_millis
  start_millis=$(get_cpu_millis "${server_pids[@]}")
  sleep 4
  echo "idle cluster: $((($(get_cpu_millis "${server_pids[@]}") - start_millis) / 4)) ms of CPU per second"
}

# Builds the module $1 for a benchmark among its test classes. Sets the array java_command, and
# creates $data_directory, which is deleted when the script ends.
prepare_module_benchmark() {
  local options target=$root/$1/target
  (cd "$root" && ./mvnw -B -q -pl "$1" -am test-compile dependency:build-classpath \
    -Dmdep.outputFile=target/test-classpath >&2)
  data_directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/homeward-benchmark.XXXXXX")
  trap 'rm -rf "$data_directory"' EXIT
  read -r -a options <<<"${JAVA_OPTIONS:-}"
  # shellcheck disable=SC2034 # The calling script uses it.
  java_command=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xms2g -Xmx2g -XX:+AlwaysPreTouch "${options[@]}"
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    "-DbasePort=${BASE_PORT:-9100}" -cp "$target/classes:$target/test-classes:$(<"$target/test-classpath")")
}
