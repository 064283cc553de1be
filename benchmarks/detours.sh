#!/usr/bin/env bash
# Usage: benchmarks/detours.sh [BENCH_OPTION...]
#
# Starts a local cluster, uploads in usw and reads there, and cuts the direct link to sin. Prints the
# failed requests and the latencies of each fault, and of the detour afterwards,
# with the mean wait in each stage of the servers.
# The options go to "homeward bench". Variables: FAULTS ("both to-home from-home flap forwarders"),
# and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

bench_options=("$@")
if (($# == 0)); then
  bench_options=(--rate 1000 --size 20KB)
fi

# Usage: measure_requests NAME [COMMAND...]. Runs COMMAND during the measured interval.
measure_requests() {
  local name=$1 result_file=$cluster_directory/result.json
  shift
  start_metrics_interval
  run_homeward bench "${bench_options[@]}" --read-region usw --warm-up 3s \
    --duration "${DURATION:-12s}" --output "$result_file" >"$cluster_directory/bench.out" &
  sleep 6
  "$@" >/dev/null
  wait $! || true
  jq -r --arg name "$name" '.operations | to_entries[] | .key as $operation | .value
    | "\($name): \(.failure_count) of \(.count) \($operation) failed, "
    + "p50 \(.p50_ms) ms, p99 \(.p99_ms) ms, longest wait \(.max_ms) ms"' "$result_file"
  sed -n "/^\(SATURATED \)\?\(generator\|link_simulator\):/s/^/$name: /p" "$cluster_directory/bench.out"
  print_metrics_interval | awk -v name="$name" 'NF == 5 { means = means ", " $1 " " $3 }
    END { print name ": mean waits in ms" means }'
}

inject_fault() {
  case $1 in
    both) run_homeward dev link usw sin --down ;;
    to-home) run_homeward dev link usw sin --down --one-way ;;
    from-home) run_homeward dev link sin usw --down --one-way ;;
    flap)
      for _ in 1 2 3; do
        run_homeward dev link usw sin --down
        run_homeward dev link usw sin --up
      done
      ;;
    forwarders)
      run_homeward dev link usw sin --down
      sleep 4
      run_homeward dev kill fra-1
      ;;
  esac
}

restore_link() {
  local deadline=$((SECONDS + 120))
  run_homeward dev link usw sin --up >/dev/null
  run_homeward dev start fra-1 >/dev/null
  until run_homeward status --json | jq -e 'all(.links[]; .path == "DIRECT")' >/dev/null; do
    ((SECONDS < deadline)) || {
      echo "The direct link was not in use after 120 s" >&2
      return 1
    }
    sleep 1
  done
}

start_cluster
run_homeward bench "${bench_options[@]}" --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null || true
measure_requests direct true
for fault in ${FAULTS:-both to-home from-home flap forwarders}; do
  measure_requests "$fault" inject_fault "$fault"
  [[ $fault != both ]] || measure_requests detour true
  restore_link
done
