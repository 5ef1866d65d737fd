#!/usr/bin/env bash
# launch_keyed.sh FOLDER BUILD_DIR [control]
# As launch.sh, for an open bug's scenario that does not use node.c. It compiles nothing,
# gives every node a cluster key and default settings, and ends the scenario after 105 s.
set -u

give_up() {
  echo "HARNESS: $1"
  exit 2
}

rig=$(dirname "$(realpath "$0")")
scenario=$(realpath -e "$1/scenario.py") || exit 3
build=$(realpath -e "${2:-}") || give_up "there is no such build"
work=$(mktemp -d) || give_up "cannot make a folder"
trap 'rm -rf "$work"' EXIT
{ cd "$work" && mkdir scratch; } || give_up "cannot make a folder"

apart=(unshare --net --mount --pid --fork --kill-child --mount-proc)
"${apart[@]}" mount -t tmpfs rig scratch || give_up "cannot make namespaces"
unset "${!STILE_@}"
"$build/stile" keygen key >/dev/null || give_up "cannot make a key"

STILE_KEY_FILE=$work/key PYTHONPATH=$rig:$build/python "${apart[@]}" \
  timeout --foreground -s KILL 105 /usr/bin/python3 -B "$scenario" "$build" "${@:3}"
status=$?
# rig.py ends with 3 only if the script itself has rotted.
((status != 3)) || exit 3
[[ -s verdict ]] || give_up "it took too long, was killed, or could not start"
cat verdict
case $(<verdict) in
  HELD*) exit 0 ;;
  BUG*) exit 1 ;;
  'Not judged'*) exit 77 ;;
  *) exit 2 ;;
esac
