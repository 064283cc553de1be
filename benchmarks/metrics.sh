# shellcheck shell=bash
# shellcheck disable=SC2154 # lib.sh sets cluster_directory.
# Reads the metrics of the cluster that start_cluster has started. Without one, nothing is printed.

scrape_nodes() {
  local file=$cluster_directory/cluster.json endpoint
  for endpoint in $(jq -r '.nodes[].admin_endpoint' "$file"); do
    jq -r '"user = " + .access_key + ":" + .secret_key' "$file" |
      curl --silent --max-time 20 --config - --cacert "$cluster_directory/ca.crt" "$endpoint/metrics" ||
      echo "No metrics from $endpoint" >&2
  done
}

start_metrics_interval() {
  [[ -z ${cluster_directory:-} ]] || scrape_nodes >"$cluster_directory/metrics-before"
}

print_metrics_interval() {
  [[ -n ${cluster_directory:-} ]] || return 0
  scrape_nodes >"$cluster_directory/metrics-after"
  print_waits "$cluster_directory/metrics-before" "$cluster_directory/metrics-after"
}

# Usage: print_waits EARLIER_METRICS LATER_METRICS
# Prints the waits and the elections between two scrapes. A percentile is the upper bound of its bucket.
print_waits() {
  awk '
    function find_percentile(stage, share, i) {
      for (i = 1; i <= bound_count; i++)
        if (buckets[stage, bounds[i]] >= share * counts[stage])
          return bounds[i] == "+Inf" ? "more" : bounds[i] * 1000
    }
    { value = sign * $NF }
    /^homeward_consensus_elections_won_total/ { election_count += value }
    /^homeward_consensus_leadership_transfers_total/ { transfer_count += value }
    /^homeward_.*_wait_seconds_/ {
      stage = substr($1, 10, index($1, "_wait_seconds_") - 10)
      if ($1 ~ /_count$/) counts[stage] += value
      if ($1 ~ /_sum$/) sums[stage] += value
      if (split($1, parts, "\"") == 3) {
        if (!(parts[2] in is_known)) bounds[++bound_count] = parts[2]
        is_known[parts[2]]
        buckets[stage, parts[2]] += value
      }
    }
    END {
      printf "%-25s %9s %7s %8s %8s\n", "wait, ms", "count", "mean", "p50 <=", "p99 <="
      fflush()
      for (stage in counts)
        if (counts[stage] > 0)
          printf "%-25s %9d %7.1f %8s %8s\n", stage, counts[stage], 1000 * sums[stage] / counts[stage],
            find_percentile(stage, 0.5), find_percentile(stage, 0.99) | "sort"
      close("sort")
      print election_count + 0, "elections" (transfer_count ? " (" transfer_count " planned transfers)" : "")
    }' sign=-1 "$1" sign=1 "$2"
}
