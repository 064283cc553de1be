#!/usr/bin/env bash
# Usage: benchmarks/distant-read.sh [SIZE_MB]
#
# Uploads one object (default: 1000 MB) at home and reads it in usw, over the 1 Gbps, 180 ms link.
# Then reads a 20 MB clip 20 times through all gateways of usw, and counts the link's bytes.
# Last it times the first GET of photos.
# Needs curl 7.75 or later. Variables: those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

get_cluster_field() {
  jq -r "$1" "$cluster_directory/cluster.json"
}

call_s3() {
  curl --silent --show-error --fail --aws-sigv4 aws:amz:sin:s3 \
    --user "$(get_cluster_field '.access_key + ":" + .secret_key')" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"
}

upload_random_object() {
  head -c "$2" /dev/urandom >"$cluster_directory/$1"
  call_s3 --upload-file "$cluster_directory/$1" "$(get_cluster_field '.regions.sin.endpoints[0]')/clips/$1"
}

# Reads object $2 from endpoint $1, verifies it, and prints the transfer's figures.
read_object() {
  call_s3 --write-out '%{stderr}%{size_download} %{time_starttransfer} %{time_total}\n' "$1/clips/$2" \
    2>"$cluster_directory/figures" | cmp - "$cluster_directory/$2"
  awk '{ printf "%.0f MB in %.2f s: %.0f Mbit/s, first byte after %.0f ms\n",
         $1 / 1e6, $3, $1 * 8 / 1e6 / $3, $2 * 1000 }' "$cluster_directory/figures"
}

start_cluster --regions sin,usw
mapfile -t endpoints < <(get_cluster_field '.regions.usw.endpoints[]')

for key in first second third; do
  upload_random_object "$key" "${1:-1000}000000"
  echo "$key large GET: $(read_object "${endpoints[0]}" "$key")"
  rm "${cluster_directory:?}/$key"
done

upload_random_object clip 20000000
start_bytes=$(get_link_bytes sin usw)
for index in {0..19}; do
  figures=$(read_object "${endpoints[index % ${#endpoints[@]}]}" clip)
  ((index % 19 != 0)) || echo "clip read $((index + 1)): $figures"
done
echo "20 reads of 20 MB moved $((($(get_link_bytes sin usw) - start_bytes) / 1000000)) MB over the link"

for size in 300000 1000000 4000000; do
  for index in {0..10}; do
    upload_random_object photo-"$size-$index" "$size"
    read_object "${endpoints[index % ${#endpoints[@]}]}" photo-"$size-$index" >/dev/null
    awk '{ printf "%.0f\n", $3 * 1000 }' "$cluster_directory/figures"
  done | sort --numeric-sort | xargs echo "uncached GETs of $size bytes, in ms:"
done
