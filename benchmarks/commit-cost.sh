#!/usr/bin/env bash
# Usage: benchmarks/commit-cost.sh RATE:SECONDS...
#
# Runs five index nodes with four shards in one process, with TLS, fsync and the server's JVM
# options, and twelve index clients in another. For each open-loop phase of new objects it prints the
# commit latency, and the CPU time and disk writes of all five nodes per offered commit. The first is the
# warm-up. It ends with the number of elections under load.
# Variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS, and WORK_DIRECTORY and BASE_PORT of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

prepare_module_benchmark index
option_directory=$root/cli/src/main/jvm
benchmark=("${java_command[@]}" "@$option_directory/common.options" "@$option_directory/server.options" -Xms6g -Xmx12g
  -XX:SoftMaxHeapSize=8g io.homeward.index.benchmark.CommitCostBenchmark)
log=$data_directory/server.log
"${benchmark[@]}" serve "$data_directory" >"$log" 2>&1 &
server_pid=$!
trap 'kill -9 $server_pid; wait $server_pid 2>/dev/null || true; rm -rf "$data_directory"' EXIT
until grep -q '^ready' "$log"; do
  kill -0 $server_pid
  sleep 0.2
done
"${benchmark[@]}" measure "$data_directory" $server_pid "$@" 2>&1 | grep '^rate='
echo "elections=$(sed '1,/^ready/d' "$log" | grep -c '^elected' || true)"
