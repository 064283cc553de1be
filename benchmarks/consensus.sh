#!/usr/bin/env bash
# Usage: benchmarks/consensus.sh commit GROUP_COUNT BATCH_INTERVAL RATE...
#        benchmarks/consensus.sh rebuild GROUP_COUNT BATCH_INTERVAL ROW_COUNT
#
# Runs five consensus hosts in one process, with TLS and fsync but without the index, and writes one
# random 250-byte row per command. "commit" prints the latency and the CPU time of all five hosts at
# each open-loop RATE. "rebuild" loads ROW_COUNT rows, and prints how long a host takes to be a
# voter again after a restart, with its disk and with an empty one.
# Variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS, and WORK_DIRECTORY of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

cd "$root"
./mvnw -B -q -pl consensus -am test-compile dependency:build-classpath \
  -Dmdep.outputFile=target/test-classpath >&2
data_directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/homeward-benchmark.XXXXXX")
trap 'rm -rf "$data_directory"' EXIT
read -r -a java_options <<<"${JAVA_OPTIONS:-}"
"${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xms2g -Xmx2g -XX:+AlwaysPreTouch "${java_options[@]}" \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "consensus/target/classes:consensus/target/test-classes:$(<consensus/target/test-classpath)" \
  io.homeward.consensus.raft.ConsensusBenchmark "$data_directory" "$@" | grep -v ' INFO '
