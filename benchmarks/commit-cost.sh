#!/usr/bin/env bash
# Usage: benchmarks/commit-cost.sh RATE:SECONDS[:ordered]...
#
# Runs five index nodes with four shards in one process, with TLS, fsync and the server's JVM options.
# In another, twelve gateways send them commits of new objects over QUIC, open-loop, with random or
# time-ordered keys. For each phase, each process prints its waits in ms and its cores per thread
# name. The gateways add the commit latency, and the index's share of the slowest 1%. Begin with
# 30 s of warm-up, such as 10000:10 60000:20.
#
# On separate machines, copy ca.crt and ca.key of any cluster to CA_DIRECTORY, and start all with the
# same INDEX_HOSTS (five, with commas) and START_EPOCH_SECONDS. NODES is "FIRST_NODE_ID NODE_COUNT":
# "1 1" to "5 1" for the index, and "6 12", "18 12" and so on for gateways. RATE is per machine.
# Other variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS (such as -DshardCount=2, or -DleaderNodeCount=1
# for gathered leaders), and WORK_DIRECTORY and BASE_PORT of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

prepare_module_benchmark shard-leader
option_directory=$root/cli/src/main/jvm
benchmark=("${java_command[@]}" "@$option_directory/common.options" "@$option_directory/server.options" -Xms2g -Xmx12g
  -XX:SoftMaxHeapSize=8g io.homeward.shard.leader.benchmark.CommitCostBenchmark "$data_directory" "${INDEX_HOSTS:-127.0.0.1}")
if [[ -n ${NODES:-} ]]; then
  cp "${CA_DIRECTORY:?}"/ca.{crt,key} "$data_directory"
  "${benchmark[@]}" "${NODES% *}" "${NODES#* }" "${START_EPOCH_SECONDS:?}" "$@"
  exit
fi
# A process without nodes only creates the certificate authority.
"${benchmark[@]}" 1 0 0
start=$((EPOCHSECONDS + 20))
"${benchmark[@]}" 1 5 "$start" "$@" >"$data_directory/index.log" 2>&1 &
server_pid=$!
trap 'kill -9 $server_pid 2>/dev/null || true; wait; rm -rf "$data_directory"' EXIT
echo "== gateways"
"${benchmark[@]}" 6 12 "$start" "$@"
wait $server_pid
echo "== index"
grep -E '^(phase=|elected|  \w)' "$data_directory/index.log"
