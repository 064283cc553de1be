#!/usr/bin/env bash
# A PHASE_COMMAND of machines.sh that restarts, kills or slows nodes at the start of a phase's measurement.
#
#   BUNDLE_DIRECTORY/node-faults.sh restart PHASE_NUMBER NODE_COUNT
#   BUNDLE_DIRECTORY/node-faults.sh kill PHASE_NUMBER INDEX...
#   BUNDLE_DIRECTORY/node-faults.sh slow PHASE_NUMBER SECONDS INDEX...
#
# "slow" stops the nodes for 20 ms of every 40 ms, which halves their speed.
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

# Usage: is_selected PHASE_NUMBER INDEX...
is_selected() {
  [[ $PHASE_NUMBER == "$1" && " ${*:2} " == *" ${NODE_NAME#n} "* ]]
}

halve_speed() {
  local pid deadline=$((SECONDS + $1))
  pid=$(<"$PID_FILE")
  while ((SECONDS < deadline)); do
    kill -STOP "$pid"
    sleep 0.02
    kill -CONT "$pid"
    sleep 0.02
  done
}

case ${1:-} in
  restart) ((PHASE_NUMBER != $2)) || HOMEWARD_JAVA_OPTIONS='' resume_rolling_restart "$3" ;;
  kill) ! is_selected "${@:2}" || kill -KILL "$(<"$PID_FILE")" ;;
  slow) ! is_selected "$2" "${@:4}" || halve_speed "$3" ;;
  # The exit code ends this machine's part of the operation.
  stop-own-node) [[ $HOMEWARD_NODE != "$NODE_NAME" ]] || { kill "$(<"$PID_FILE")" && exit 1; } ;;
  *)
    sed -n '2,/^[^#]/s/^# \?//p' "$0"
    [[ ${1:-} == --help || ${1:-} == -h ]]
    ;;
esac
