#!/usr/bin/env bash
# Usage: benchmarks/upload-cost.sh ... | benchmarks/summarize.sh
#
# Reduces the output of upload-cost.sh, read-cost.sh, peer.sh, events.sh or expiry.sh to one line per
# load. Latencies are in milliseconds, and include the round trip.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

awk '
  /^== / { printf "%s%s:", separator, substr($0, 4); separator = "\n" }
  /^(put|large_put|get|get_first_byte|head|list) / && ($1 != "get_first_byte" || $5 != total_p99) {
    if ($1 == "get_first_byte") printf " first byte p99 %s,", $5
    else printf " %s/%s failed, p50 %s, p99 %s,", $3, $2, $4, $5
    total_p99 = $5
  }
  / [1-9][0-9]* wrong answers/ { printf " WRONG ANSWERS," }
  /^SATURATED / { printf " SATURATED %s,", substr($2, 1, length($2) - 1) }
  /^[1-9][0-9]* elections/ { printf " %s,", $0 }
  /^per request: / { printf " steal %s,", $(NF - 2) }
  /server CPU per / { printf " CPU %s", $(NF - 1) }
  /^(idle cluster|expiries per second): / { printf "\n%s", $0 }
  END { print "" }'
