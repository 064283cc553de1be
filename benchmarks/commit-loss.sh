#!/usr/bin/env bash
# Usage: benchmarks/commit-loss.sh RATE...
#
# Prints the latency of index commits from one gateway at each open-loop RATE, across a packet-level
# link. Five index nodes run in the network namespace NAMESPACE_A at ADDRESS_A, and the client in
# NAMESPACE_B at ADDRESS_B. Join the two first, for example with a veth pair and
# "tc qdisc add dev DEVICE root netem delay 85ms loss 0.1%" on both ends. Needs root.
# Variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS, and WORK_DIRECTORY and BASE_PORT of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

prepare_module_benchmark index
benchmark=("${java_command[@]}" io.homeward.index.benchmark.RemoteCommitBenchmark)
ip netns exec "$NAMESPACE_A" "${benchmark[@]}" serve "$data_directory" "$ADDRESS_A" \
  >"$data_directory/log" &
server_pid=$!
trap 'kill "$server_pid"; wait; rm -rf "$data_directory"' EXIT
until grep -q ready "$data_directory/log"; do
  kill -0 "$server_pid"
  sleep 1
done
for rate; do
  ip netns exec "$NAMESPACE_B" "${benchmark[@]}" measure "$data_directory" "$ADDRESS_A" \
    "$ADDRESS_B" "$rate"
done
