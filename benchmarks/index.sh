#!/usr/bin/env bash
# Usage: benchmarks/index.sh [SMALL_OBJECT_COUNT [LARGE_OBJECT_COUNT]]
#
# Compares an index of 1 million objects with one of 100 million, which needs 13 GB of disk. One
# process holds four shards with one voter each, with fsync, and an index client. Keys have 60
# bytes. It prints the bytes per object, the start-up time, and three alternating rounds of commit,
# lookup and listing latencies; each round starts with none of the index in the page cache. Then it
# times the rebuild of one large shard on a second node, and listings after a mass delete.
# Variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS, and WORK_DIRECTORY and BASE_PORT of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:-}"

small_count=${1:-1000000}
large_count=${2:-100000000}
prepare_module_benchmark shard-leader

# Usage: run_step STEP OBJECT_COUNT
run_step() {
  "${java_command[@]}" io.homeward.shard.leader.benchmark.IndexBenchmark "$1" "$data_directory/$2" "$2" |
    grep -v warm-up
}

for count in "$small_count" "$large_count"; do
  run_step load "$count"
  echo "objects=$count bytes_per_object=$(($(du -sb "$data_directory/$count" | cut -f1) / count))"
done
for _ in 1 2 3; do
  for count in "$small_count" "$large_count"; do
    find "$data_directory/$count" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    run_step measure "$count"
  done
done
run_step rebuild "$large_count"
run_step mass-delete "$small_count"
