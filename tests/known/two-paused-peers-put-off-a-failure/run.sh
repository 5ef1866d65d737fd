#!/usr/bin/env bash
here=$(dirname "$0")
exec "$here/../../rig/launch.sh" "$here" "$@"
