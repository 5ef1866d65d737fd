#!/usr/bin/env bash
# What `./dev build` asks CMake for. Nothing is installed or compiled: both programs are stand-ins.
# shellcheck source=tests/install/checks.sh
. "$(dirname "$0")/checks.sh"

printf '#!/bin/sh\necho installed\n' >dpkg-query
printf '#!/bin/sh\necho "$@"\n' >cmake
chmod +x dpkg-query cmake
asked=$(PATH=$scratch:$PATH "$source/dev" build)
for module in "$source"/bench/peers/*.cpp; do
  has " stile-bench-$(basename "$module" .cpp)( |$)" "$asked"
done
