#!/usr/bin/env bash
# by_pytest.sh FOLDER BUILD_DIR
# Runs FOLDER/scenario.py with the fixtures of Python's suite, in namespaces of its own. It is for a
# scene that must fit within a lease, and so may not show on a busy machine.
set -u
tests=$(realpath -e "$(dirname "$0")/../../bindings/python/tests") && build=$(realpath -e "$2") || exit 3
said=$(PYTHONPATH=$tests:$build/python unshare --net --pid --fork --kill-child --mount-proc \
  sh -c 'ip link set lo up && "$@"' - timeout -s KILL 150 \
  /usr/bin/python3 -B -m pytest -q --tb=short -p no:cacheprovider "$1/scenario.py" 2>&1)
status=$?
echo "$said"
if ((status == 0)); then
  echo "HELD: it did not show"
elif bug=$(grep -m 1 -oP '^E +support.StillOpen: \K.*' <<<"$said"); then
  echo "BUG: $bug"
  exit 1
elif grep -qE '^E +(Name|Import|ModuleNotFound|Attribute|Type)Error|fixture .* not found' <<<"$said"; then
  exit 3
else
  echo "HARNESS: the scene could not be set"
  exit 2
fi
