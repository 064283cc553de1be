#!/usr/bin/env bash
# Usage: benchmarks/index.sh [SMALL_OBJECT_COUNT [LARGE_OBJECT_COUNT]]
#
# Compares one shard of 1 million objects with one of 100 million, which takes 15 minutes to fill and
# needs 27 GB of disk. One process holds the only voter, with fsync, and an index client. Keys have 60
# bytes. Each step starts with no table in the page cache, and prints the latencies of each 10 s: of
# commits and lookups at 5,000/s each, alone and beside an expiry scan, expiries, the erasure cycle and
# the rebuild of a second replica; and of listings of 1,000 keys or common prefixes.
# Variables: JAVA_HOME (a JDK 25), JAVA_OPTIONS, and WORK_DIRECTORY and BASE_PORT of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:-}"

small_count=${1:-1000000}
large_count=${2:-100000000}
prepare_module_benchmark shard-leader

# Usage: run_class CLASS OBJECT_COUNT [STEP...]
run_class() {
  "${java_command[@]}" -XX:+UseZGC -DshardCount=1 "io.homeward.shard.leader.benchmark.$1" \
    "$data_directory/$2" "${@:2}" | grep -v warm-up
}

for count in "$small_count" "$large_count"; do
  run_class IndexBenchmark "$count"
  run_class ShardLoader "$count"
  echo "objects=$count bytes_per_object=$(($(du -sb "$data_directory/$count" | cut -f1) / count))"
done
for _ in 1 2 3; do
  for count in "$small_count" "$large_count"; do
    run_class IndexBenchmark "$count" warm-up warm-up idle list list-prefixes scan
  done
done
run_class IndexBenchmark "$large_count" warm-up warm-up rebuild erase expire
run_class IndexBenchmark "$small_count" mass-delete
