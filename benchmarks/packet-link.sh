#!/usr/bin/env bash
# Usage: benchmarks/packet-link.sh CHECKOUT PHASE...
#
# Runs machines.sh with the build of CHECKOUT on one machine, across a packet-level link: five home
# nodes in the network namespace NAMESPACE_A at ADDRESS_A, and five nearby nodes and the load in
# NAMESPACE_B at ADDRESS_B. Join the two first, for example with a veth pair and
# "tc qdisc add dev DEVICE root netem delay 90ms" on both ends. Needs root.
# Variables: WORK_DIRECTORY of lib.sh, and those of machines.sh. PHASE_COMMAND runs in NAMESPACE_B.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/homeward-benchmark.XXXXXX")
trap 'rm -rf "$directory"' EXIT
ip -n "$NAMESPACE_A" route replace 10.200.2.0/24 via "$ADDRESS_B"
ip -n "$NAMESPACE_B" route replace 10.200.1.0/24 via "$ADDRESS_A"
for number in 1 2 3 4 5; do
  ip -n "$NAMESPACE_A" address replace "10.200.1.$number/32" dev lo
  ip -n "$NAMESPACE_B" address replace "10.200.2.$number/32" dev lo
done
{
  printf '10.200.1.%d sin index,storage,gateway\n' 1 2 3 4 5
  printf '10.200.2.%d usw storage,gateway\n' 1 2 3 4 5
  echo "$ADDRESS_B usw load"
} >"$directory/hosts"
SETTINGS=${SETTINGS:-"{network: {event_loop_count: 2}}"} \
  "$root/benchmarks/machines.sh" prepare "$directory/hosts" "$directory/bundle" "$1" >/dev/null
shift

for index in {0..10}; do
  namespace=$NAMESPACE_B phase_command=
  ((index >= 5)) || namespace=$NAMESPACE_A
  ((index < 10)) || phase_command=${PHASE_COMMAND:-}
  PHASE_COMMAND=$phase_command ip netns exec "$namespace" \
    "$directory/bundle/machines.sh" run "$index" "$directory/data" "$directory/output/$index" "$@" &
done
wait
"$root/benchmarks/machines.sh" report "$directory"/output/*
