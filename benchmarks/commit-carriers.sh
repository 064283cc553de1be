#!/usr/bin/env bash
# Usage: benchmarks/commit-carriers.sh SECONDS RATE/LOSS_PERCENT/BURST_MILLIS...
#
# Runs CarrierBenchmark for each variant of the transport at the same time, and prints one row per
# variant. Variables: VARIANTS (lists of system properties), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

prepare_module_benchmark link-simulator
port=${BASE_PORT:-9100}
for variant in ${VARIANTS:-tcp=true default=true}; do
  IFS=, read -r -a properties <<<"$variant"
  port=$((port + 10))
  mkdir "$data_directory/$port"
  echo "$variant: $("${java_command[@]}" -XX:+UseZGC "${properties[@]/#/-D}" \
    io.homeward.linksimulator.CarrierBenchmark "$data_directory/$port" "$port" "$1" 6000/0/0 "${@:2}" |
    grep -E '^[0-9]+/' | cut -d ' ' -f 2- | paste -sd '|')" &
done
wait
