# shellcheck shell=bash
# Runs the test jobs of the built checkout at $root side by side. A job is a test class, written
# MODULE/CLASS, or one of the names that run-test-job knows.

results_directory=${root:?}/target/test-results
# shellcheck source=bin/lib/host-steal.sh
source "$root/bin/lib/host-steal.sh"

# A test's cluster keeps about three cores busy.
readonly CORES_PER_JOB=4 MEMORY_GIB_PER_JOB=8

list_test_classes() {
  find ./*/src/test/java \( -name '*Test.java' -o -name '*IT.java' \) |
    sed -E 's|^\./||; s|/src/test/java/| |; s|\.java$||; s|/|.|g; s| |/|'
}

# Sorts the jobs on standard input, longest first. An unlisted integration test counts as long.
sort_jobs() {
  awk 'NR == FNR { seconds[$2] = $1; next }
    { name = $0; sub(/.*\./, "", name)
      print (name in seconds ? seconds[name] : name ~ /IT$/ ? 100 : 0), $0 }' \
    "$root/bin/lib/long-test-jobs.txt" - | sort --numeric-sort --reverse | cut --delimiter ' ' --fields 2
}

# Divides the usable cores among the jobs that run at once, and prints one list per line.
list_core_groups() {
  local range cores=() memory_gib group_count index
  for range in $(taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/ /g'); do
    mapfile -t -O "${#cores[@]}" cores < <(seq "${range%-*}" "${range#*-}")
  done
  memory_gib=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >> 30))
  group_count=$((${#cores[@]} / CORES_PER_JOB))
  group_count=$((group_count < memory_gib / MEMORY_GIB_PER_JOB ? group_count : memory_gib / MEMORY_GIB_PER_JOB))
  group_count=$((group_count > 0 ? group_count : 1))
  local group_size=$((${#cores[@]} / group_count)) IFS=,
  for ((index = 0; index < group_count; index++)); do
    echo "${cores[*]:index*group_size:group_size}"
  done
}

# Prints the seconds, class and name of every test in JUnit's reports, slowest first.
list_test_durations() {
  find "$results_directory" -name '*.xml' -exec sed --quiet --regexp-extended \
    's/.*<testcase name="([^"]*)" classname="([^"]*)" time="([^"]*)".*/\3\t\2\t\1/p' {} + |
    sort --numeric-sort --reverse
}

# Prints the sum of the count that JUnit's summaries report for the outcome $1.
count_tests() {
  cat "$results_directory"/*/output.log |
    awk -v outcome="$1" '/^\[ +[0-9]+ tests / && $4 == outcome { sum += $2 } END { print sum + 0 }'
}

# Prints one line per failed test or check, for readers who see only the end of the output.
summarize_failures() {
  # shellcheck disable=SC2016 # The variables are awk's.
  find "$results_directory" -name failure.log -printf '%h/output.log\n' | xargs --no-run-if-empty --delimiter '\n' --max-args 1 awk '
    /^ +(JUnit Jupiter|jqwik[^:]*):/ { sub(/^[^:]*:/, ""); name = $0 }
    name && sub(/^ +=> ([a-z0-9]+\.)*/, "") {
      message = $0; getline; print substr(name " " message $0, 1, 260); name = ""; is_reported = 1 }
    /^FAILED  / { print; is_reported = 1 }
    NF { last_line = $0 }
    END { if (!is_reported) print substr(last_line, 1, 260) }'
}

# Runs the jobs on standard input, passes the arguments to each test's JVM, and fails if a job does.
run_test_jobs() {
  local core_groups marker stolen_seconds failed_job_count=0 exit_code=0
  stolen_seconds=$(read_stolen_seconds)
  core_groups=$(list_core_groups)
  rm -rf "$results_directory"
  mkdir -p "$results_directory"
  sort_jobs | CORE_GROUPS=$core_groups xargs --max-procs "$(wc --lines <<<"$core_groups")" \
    --process-slot-var CORE_GROUP_INDEX -I JOB "$root/bin/lib/run-test-job" JOB "$@" || exit_code=$?

  list_test_durations >"$results_directory/durations.tsv"
  echo "The slowest tests, in seconds; all are in $results_directory/durations.tsv"
  head --lines 20 "$results_directory/durations.tsv"
  while read -r marker; do
    printf '\nFAILED: %s\n' "${marker%/*}/output.log"
    cat "$marker"
    failed_job_count=$((failed_job_count + 1))
  done < <(find "$results_directory" -name failure.log)
  summarize_failures
  echo "Finished in $SECONDS s; $failed_job_count jobs failed; the host stole $(($(read_stolen_seconds) - stolen_seconds)) core-seconds"
  echo "$(count_tests successful) passed, $(count_tests failed) failed, $(($(count_tests skipped) + $(count_tests aborted))) skipped"
  return "$exit_code"
}
