#!/usr/bin/env bash
# Usage: benchmarks/nearby-model.sh [JVM_OPTION...]
#
# Runs the gateways' writers of 48 noisy machines in virtual time, and prints the latency and the
# traffic of small uploads' nearby writes for three seeds. It needs one core and no cluster.
# Options: -Drate=1250 (per node) -Dloops=2 -Dsize=BYTES -DnoCoding=true -DslowDisks=true
#          -DbytePicos=1800 -DpacketNanos=15000 -DstolenPercent=15 -Dnodes=48 -Dseconds=12
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=bin/lib/jdk.sh
source "$root/bin/lib/jdk.sh"
# shellcheck source=bin/lib/build.sh
source "$root/bin/lib/build.sh"
require_jdk
if [[ -z ${HOMEWARD_SKIP_BUILD:-} ]]; then
  run_maven --quiet --projects gateway --also-make -DskipTests \
    -Dmdep.outputFile=target/test-classpath package dependency:build-classpath
fi

cd "$root/gateway"
exec "$JAVA_HOME/bin/java" "@$lib_directory/common.options" --add-modules=jdk.incubator.vector "$@" \
  -cp "target/test-classes:target/classes:$(<target/test-classpath)" \
  io.homeward.gateway.NearbyWriteBenchmark 1 2 3
