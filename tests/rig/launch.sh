#!/usr/bin/env bash
# launch.sh FOLDER BUILD_DIR [control]
# Runs FOLDER/scenario.py in network, mount and PID namespaces of its own, so that it meets no other
# test and leaves nothing behind. The verdict is printed once every process there has gone.
set -u
rig=$(dirname "$(realpath "$0")")
scenario=$(realpath -e "$1/scenario.py") && build=$(realpath -e "$2") && work=$(mktemp -d) || exit 3
trap 'rm -rf "$work"' EXIT
cd "$work" && mkdir scratch || exit 3

apart=(unshare --net --mount --pid --fork --kill-child --mount-proc)
if ! "${apart[@]}" mount -t tmpfs rig scratch; then
  echo "HARNESS: cannot make namespaces"
  exit 2
fi
cc -O2 -I"$rig/../../include" "$rig/node.c" -o node -L"$build" -Wl,-rpath,"$build" -lstile -pthread || exit 3
cc -O2 "$rig/cable.c" -o cable -pthread || exit 3

unset STILE_CONFIG http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
PYTHONPATH=$rig:$build/python "${apart[@]}" \
  timeout --foreground -s KILL 150 /usr/bin/python3 -B "$scenario" "$build" "${@:3}"
status=$?
[[ -s verdict || $status -lt 124 ]] || echo "HARNESS: it took too long, or was killed" >verdict
cat verdict || exit 3
case $(<verdict) in
  HELD*) exit 0 ;;
  BUG*) exit 1 ;;
  'Not judged'*) exit 77 ;;
  *) exit 2 ;;
esac
