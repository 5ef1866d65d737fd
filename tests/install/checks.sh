# shellcheck shell=bash disable=SC2034  # The variables are for the scripts that source this.
# Each of them is given the build directory.
set -euo pipefail
export LC_ALL=C
build=$1
source=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

# has PATTERN TEXT
has() {
  grep -qE -- "$1" <<<"$2" || fail "nothing matches '$1' in:"$'\n'"$2"
}

# built FILE: whether this build has that optional part.
built() {
  [[ -e $build/$1 ]]
}
