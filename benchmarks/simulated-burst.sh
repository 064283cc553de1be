#!/usr/bin/env bash
# Usage: benchmarks/simulated-burst.sh [BURST_SECONDS]
#
# Simulates BURST_SECONDS (3600) of uploads at 25 Gbps into a link of 10 Gbps, and the drain, in virtual
# time: 24 nodes in each region and 60 shards, with lengths in place of bytes. It destroys three nearby
# nodes and a home node on the way. An hour's burst takes one core for about 40 minutes.
# Variables: JAVA_HOME (a JDK 25), and JAVA_OPTIONS, such as -Dburst.seed=2.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

prepare_module_benchmark relocation
"${java_command[@]}" -XX:+UseSerialGC --add-modules=jdk.incubator.vector "-Dburst.seconds=${1:-3600}" \
  -Dburst.nodesPerRegion=24 -Dburst.shardCount=60 org.junit.platform.console.ConsoleLauncher execute \
  --select-class io.homeward.relocation.BurstSimulationTest --config junit.jupiter.execution.timeout.mode=disabled
