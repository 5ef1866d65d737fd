#!/usr/bin/env bash
# Compares what libstile.so exports with what its parts define and its C headers declare.
# shellcheck source=tests/install/checks.sh
. "$(dirname "$0")/checks.sh"

# Every inner layer has a namespace of its own, whose name is in lower case.
public='^stile::([A-Z]\w*::|[a-z_]+(\[abi:\w+\])?\(|operator)'

nm --dynamic --defined-only --demangle --just-symbols "$build/libstile.so" | sort -u >exported
if grep -Ev -e "$public" -e '^stile_' exported; then fail "those are exported, and are not public"; fi

nm --defined-only --demangle "$build"/src/libstile_*.a | sed -n 's/^\w* T //p' |
  grep -E "$public" | sort -u >defined
if comm -23 defined exported | grep .; then fail "those are public; add them to src/exports.map"; fi

cc -fsyntax-only -aux-info prototypes -I"$source/include" "$source/include/stile.h"
grep -oP 'stile_\w+(?= \()' prototypes | sort -u >declared
grep '^stile_' exported | diff declared - || fail "the C headers and the library disagree"
