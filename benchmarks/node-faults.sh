#!/usr/bin/env bash
# A PHASE_COMMAND of machines.sh that restarts or kills nodes at the start of a phase's measurement.
#
#   BUNDLE_DIRECTORY/node-faults.sh restart PHASE_NUMBER NODE_COUNT
#   BUNDLE_DIRECTORY/node-faults.sh kill PHASE_NUMBER INDEX...
#
# "restart" is a rolling restart of the first NODE_COUNT lines of the host list. It needs no remote
# shell: once a node's predecessor has stopped, the node's machine resumes the operation for one step.
set -euo pipefail

script=$(readlink -f "$0")

wait_for_stop() {
  local address
  address=$(jq -r ".nodes[] | select(.name == \"$1\") | .admin_endpoint" "$CLUSTER_DIRECTORY/cluster.json")
  address=${address#*//}
  while (: <>"/dev/tcp/${address/://}") 2>/dev/null; do
    sleep 0.5
  done
}

resume_rolling_restart() {
  local index=${NODE_NAME#n}
  ((index < $1)) || return 0
  ((index == 0)) || wait_for_stop "n$((index - 1))"
  "${script%/*}/homeward/bin/homeward" rolling-restart --dir "$CLUSTER_DIRECTORY" --drain-time 0 \
    --timeout 2min --command "'$script' stop-own-node" 2>&1 |
    while read -r line; do echo "$EPOCHREALTIME $line"; done
}

case ${1:-} in
  restart) ((PHASE_NUMBER != $2)) || HOMEWARD_JAVA_OPTIONS='' resume_rolling_restart "$3" ;;
  kill) [[ $PHASE_NUMBER != "$2" || " ${*:3} " != *" ${NODE_NAME#n} "* ]] || kill -KILL "$(<"$PID_FILE")" ;;
  # The exit code ends this machine's part of the operation.
  stop-own-node) [[ $HOMEWARD_NODE != "$NODE_NAME" ]] || { kill "$(<"$PID_FILE")" && exit 1; } ;;
  *)
    sed -n '2,/^[^#]/s/^# \?//p' "$0"
    [[ ${1:-} == --help || ${1:-} == -h ]]
    ;;
esac
