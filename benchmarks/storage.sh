#!/usr/bin/env bash
# Measures one storage node without a network; docs/storage-formats.md lists the results.
# Usage: benchmarks/storage.sh appends|start|coding DIRECTORY [JVM_OPTION...]
#   appends: -Drate=3000 -Dsize=20000 -Dextents=12 -DsyncMicros=0 (more keeps the journal)
#            -Dbuffered=true -DnoJournal=true -DlogSyncs=true
#   start:   -Dreplicas=300000
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=bin/lib/jdk.sh
source "$root/bin/lib/jdk.sh"
# shellcheck source=bin/lib/build.sh
source "$root/bin/lib/build.sh"
require_jdk
if [[ -z ${HOMEWARD_SKIP_BUILD:-} ]]; then
  build_if_needed
  run_maven --quiet --projects storage --also-make test-compile
fi

exec "$JAVA_HOME/bin/java" "@$lib_directory/common.options" --add-modules=jdk.incubator.vector \
  -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:MaxDirectMemorySize=2g "${@:3}" \
  -cp "$root/storage/target/classes:$root/storage/target/test-classes:$lib_directory/homeward.jar" \
  io.homeward.storage.node.StorageBenchmark "$1" "$2"
