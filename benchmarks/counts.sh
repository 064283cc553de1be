# shellcheck shell=bash
# Counts the work of server processes. Unlike their CPU time, the counts hardly depend on what else
# the machine does. Switches, system calls and syncs need perf and the right to trace.
# Tracing slows the processes, so set PERF=false to compare their CPU time with that of a peer.

readonly PERF_EVENTS=context-switches,raw_syscalls:sys_enter,syscalls:sys_enter_fsync,syscalls:sys_enter_fdatasync

# Prints the heap bytes that the live threads of JVM $1 have allocated, or nothing for another program.
get_allocated_bytes() {
  local java
  java=$(readlink "/proc/$1/exe")
  [[ $java == */java ]] || return 0
  "${java%/*}/jcmd" "$1" Thread.print -e | grep --only-matching --perl-regexp ' allocated=\K\d+[KMG]?' |
    numfmt --from=iec
}

# Prints lines of a name and a value, whose sums only grow while the given processes run.
list_totals() {
  local pid
  awk '/^cpu / { print "steal_ticks", $9 }' /proc/stat
  echo "seconds $SECONDS"
  for pid; do
    awk '/^write_bytes/ { print "disk_bytes", $2 }' "/proc/$pid/io"
    get_allocated_bytes "$pid" | sed 's/^/allocated_bytes /'
  done
}

# Prints such lines for the block device of directory $1, which other programs may use too.
list_device_totals() {
  local file
  file=/sys/dev/block/$(findmnt --noheadings --raw --first-only --output MAJ:MIN --target "$1")/stat
  [[ ! -r $file ]] ||
    awk '{ printf "device_writes %.0f\nwrite_millis %.0f\ndiscarded_bytes %.0f\n", $5, $8, $14 * 512 }' "$file"
}

# Usage: start_counts DIRECTORY PID...
start_counts() {
  local directory=$1 IFS=,
  shift
  list_totals "$@" >"$directory/totals-before"
  list_device_totals "$directory" >>"$directory/totals-before"
  : >"$directory/perf-counts"
  perf_pid=
  if [[ ${PERF:-} != false ]] && perf stat --event "$PERF_EVENTS" true &>/dev/null; then
    # perf ends by itself when the processes do.
    env --default-signal=INT perf stat --field-separator ' ' --event "$PERF_EVENTS" \
      --output "$directory/perf-counts" --pid "$*" &
    perf_pid=$!
  fi
}

# Usage: print_counts DIRECTORY REQUEST_COUNT PID...
print_counts() {
  local directory=$1 request_count=$2
  shift 2
  if [[ -n $perf_pid ]]; then
    # perf fails if a thread ends while it attaches, and its counts are then unknown.
    kill -INT "$perf_pid" 2>/dev/null || true
    wait "$perf_pid" || true
  fi
  list_totals "$@" >"$directory/totals-after"
  list_device_totals "$directory" >>"$directory/totals-after"
  awk -v requests="$request_count" -v ticks="$(getconf CLK_TCK)" '
    function format_count(name, divisor) {
      return name in sums ? sprintf("%.2f", sums[name] / requests / divisor) : "unknown"
    }
    sign { sums[$1] += sign * $2 }
    !sign && /^[0-9]/ { sums[$2 ~ /sync$/ ? "syncs" : $2] += $1 }
    END {
      printf "per request: %s switches, %s system calls, %s syncs, %s KB allocated, %s KB to disk; ",
        format_count("context-switches", 1), format_count("raw_syscalls:sys_enter", 1), format_count("syncs", 1),
        format_count("allocated_bytes", 1000), format_count("disk_bytes", 1000)
      printf "%.2f cores stolen\n", sums["steal_ticks"] / ticks / sums["seconds"]
      if ("device_writes" in sums && sums["device_writes"] > 0)
        printf "device, per request: %s writes of %.1f ms each, %s KB discarded\n", format_count("device_writes", 1),
          sums["write_millis"] / sums["device_writes"], format_count("discarded_bytes", 1000)
    }' sign=-1 "$directory/totals-before" sign=1 "$directory/totals-after" sign=0 "$directory/perf-counts"
}
