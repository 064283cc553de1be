# shellcheck shell=bash
# Reads how much CPU time the host of this virtual machine has withheld from it.

read_stolen_seconds() {
  awk -v ticks_per_second="$(getconf CLK_TCK)" '$1 == "cpu" { print int($9 / ticks_per_second) }' /proc/stat
}

# Returns once the host steals less than a quarter of the cores, or after a timeout. Callers that name
# the same lock file $1 return one after the other, so each measures the load of those before it.
wait_for_host_capacity() {
  local -r sample_seconds=4 max_sample_count=10
  local sample_index stolen_seconds
  {
    flock 9
    for ((sample_index = 0; sample_index < max_sample_count; sample_index++)); do
      stolen_seconds=$(read_stolen_seconds)
      sleep "$sample_seconds"
      (($(read_stolen_seconds) - stolen_seconds > sample_seconds * $(nproc --all) / 4)) || break
    done
  } 9>"$1"
}
