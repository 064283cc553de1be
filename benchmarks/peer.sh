#!/usr/bin/env bash
# Usage: benchmarks/peer.sh minio|seaweedfs "SIZE RATE"|"OPERATION RATE [OBJECT_COUNT SIZE]"...
#
# Measures another store as upload-cost.sh and read-cost.sh measure Homeward, but in one region and
# without TLS. Both are set to survive two disk losses and to sync each write. Needs "minio" or "weed"
# on the PATH (conda-forge: minio-server, seaweedfs), curl, ip, unshare, and for SeaweedFS tmpfs or a
# file system with chattr +S. The servers and the load run in a network namespace of their own.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

# In a container, MinIO waits forever for its endpoints to resolve to a non-loopback address.
host=10.0.0.1
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
  # A build needs the network, which the namespace lacks.
  "$homeward" --version >/dev/null
  IS_IN_NAMESPACE=1 exec unshare --net --map-root-user "$0" "$@"
fi
ip link set lo up
ip address add "$host/32" dev lo

export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-secret
port=${BASE_PORT:-9100}
directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/peer-benchmark.XXXXXX")
server_pids=()
endpoints=()
trap 'kill -9 "${server_pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT

start_server() {
  (cd "$directory" && exec "$@" >>servers.log 2>&1) &
  server_pids+=($!)
}

start_minio() {
  local node drives=()
  for node in {0..5}; do
    endpoints+=("http://$host:$((port + node))")
    drives+=("${endpoints[node]}$directory/drive$node")
  done
  for node in {0..5}; do
    start_server env MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
      MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_CI_CD=on MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off \
      MINIO_BROWSER=off MINIO_SCANNER_SPEED=slowest \
      minio server --certs-dir certs --address "$host:$((port + node))" "${drives[@]}"
  done
}

start_seaweedfs() {
  local node master=$host:$port filer=$host:$((port + 4))
  mkdir "$directory"/{master,filer,volume1,volume2,volume3}
  # SeaweedFS does not sync S3 writes by itself.
  [[ $(stat --file-system --format %T "$directory") == tmpfs ]] || chattr +S "$directory"/{filer,volume?}
  jq -n '{identities: [{name: "benchmark", actions: ["Admin"], credentials:
    [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}]}]}' >"$directory/s3.json"
  start_server weed master -ip="$host" -port="$port" -mdir=master -peers=none -telemetry=false \
    -defaultReplication=002 -volumeSizeLimitMB=4096
  for node in 1 2 3; do
    start_server weed volume -ip="$host" -port=$((port + node)) -dir=volume$node -max=64 -master="$master"
  done
  start_server weed filer -ip="$host" -port=$((port + 4)) -master="$master" -defaultStoreDir=filer \
    -defaultReplicaPlacement=002 -localSocket=filer.sock
  start_server weed s3 -ip.bind="$host" -port=$((port + 5)) -port.iceberg=0 -filer="$filer" \
    -config=s3.json -localSocket=s3.sock
  endpoints=("http://$host:$((port + 5))")
}

send_put() {
  curl --silent --fail --max-time 5 --request PUT --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" >/dev/null
}

# curl's own retries would obey the Retry-After of a minute that MinIO sends while it starts.
wait_until_writable() {
  local deadline=$((SECONDS + 60))
  until send_put "$1/clips/ready" --data-binary ready; do
    ((SECONDS < deadline)) || {
      echo "endpoint=$1 accepted no upload within 60 s" >&2
      tail "$directory/servers.log" >&2
      return 1
    }
    send_put "$1/clips" || sleep 1
  done
}

"start_$1"
shift
for endpoint in "${endpoints[@]}"; do
  wait_until_writable "$endpoint"
done
# SeaweedFS answers 500 while it creates its first volumes.
"$homeward" bench "${endpoints[@]/#/--endpoint=}" --size 20KB --warm-up 0 --duration 6s >/dev/null || true
for load; do
  read -r size_or_operation rate object_count size <<<"$load"
  echo "== $load"
  # A rate above the capacity shows in its count of failures, and the other loads still run.
  if [[ $size_or_operation =~ ^(GET|HEAD|LIST)$ ]]; then
    measure_reads "$directory" "$size_or_operation" "$rate" "${object_count:-100000}" "${size:-20KB}" '' \
      "${endpoints[@]/#/--endpoint=}" || true
  else
    measure_uploads "$directory" true "${endpoints[@]/#/--endpoint=}" --size "$size_or_operation" --rate "$rate" \
      --read-fraction 0 --timeout 5s || true
  fi
done
measure_idle_cpu
