#!/usr/bin/env bash
# wheel.sh PYTHON_VERSION: builds a wheel that carries its libraries, and tries it.
set -euo pipefail
cd "$(dirname "$0")/.."
version=$1

command -v micromamba >/dev/null || {
  echo "A wheel needs micromamba on PATH, to fetch Python $version and auditwheel." >&2
  exit 1
}

# environment FOLDER PACKAGE...
environment() {
  [[ -x $1/bin/pip ]] || micromamba create -y -q -p "$1" -c conda-forge "python=$version" pip "${@:2}"
}

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

builder=$PWD/build-borrowed/wheel-$version
environment "$builder" auditwheel patchelf 'pybind11=2.13'
echo "Building for Python $version"
LDFLAGS=-s "$builder/bin/pip" wheel -q --no-build-isolation --no-deps --no-index -w "$scratch/bare" .
# It gives each library a name of its own, so none is taken for another package's copy.
PATH=$builder/bin:$PATH auditwheel repair -w "$scratch/whole" "$scratch"/bare/*.whl

environment "$scratch/user" numpy pytorch-cpu
"$scratch/user/bin/pip" install -q --no-index --root-user-action ignore "$scratch"/whole/*.whl
"$scratch/user/bin/python" -I tests/install/wheel_user.py

mkdir -p build/wheel
mv -v "$scratch"/whole/*.whl build/wheel/
