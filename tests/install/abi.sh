#!/usr/bin/env bash
# Fails if a public header has changed, comments and white space aside, since packaging/abi.txt was
# written. Somebody must then say whether programs that were built before still work.
#
#     abi.sh                        compare
#     abi.sh --record               after raising the minor version in CMakeLists.txt
#     abi.sh --record --same-name   if they still work, or the version has not been released
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/../.."
record=packaging/abi.txt
library=libstile.so.$(sed -n 's/^project(stile VERSION \([0-9]*\.[0-9]*\).*/\1/p' CMakeLists.txt)

describe() {
  echo "$library"
  find include -type f \( -name '*.h' -o -name '*.hpp' \) | sort | while read -r header; do
    digest=$(cc -x c++ -std=c++20 -fpreprocessed -dD -E -P -w "$header" | tr -d '[:space:]' | sha256sum)
    echo "${digest:0:16} $header"
  done
}

present=$(describe)
if [[ ${1:-} == --record && (${2:-} == --same-name || $(head -n 1 "$record") != "$library") ]]; then
  echo "$present" >"$record"
fi
diff "$record" - <<<"$present" && exit
cat >&2 <<TEXT
FAILED: the public headers are not those that $record has for $library.
If a type's size, layout or values have changed, or a call has changed or gone, raise the minor
version in CMakeLists.txt and docs/install.md, and run: tests/install/abi.sh --record
If there are only new calls and types, or this version has never been released, run:
tests/install/abi.sh --record --same-name
TEXT
exit 1
