#!/usr/bin/env bash
# Configures as if only the library's own dependencies were installed.
# shellcheck source=tests/install/checks.sh
. "$(dirname "$0")/checks.sh"

absent=(-DCMAKE_DISABLE_FIND_PACKAGE_{GTest,CLI11,Python,Python3,pybind11}"=ON")
cmake -S "$source" -B alone -G Ninja "${absent[@]}" \
  -DSTILE_{BUILD_COMMAND,BUILD_BENCH,BUILD_SIM,BINDING_PYTHON,BINDING_LIBFABRIC}=OFF >/dev/null

mkdir parent
cat >parent/CMakeLists.txt <<TEXT
cmake_minimum_required(VERSION 3.25)
project(parent CXX)
add_subdirectory("$source" stile EXCLUDE_FROM_ALL)
add_executable(handoff "$source/examples/handoff.cpp")
target_link_libraries(handoff PRIVATE stile::stile)
TEXT
cmake -S parent -B within -G Ninja "${absent[@]}" >/dev/null

if grep -E '^(cmocka|ucx|libfabric)_FOUND' {alone,within}/CMakeCache.txt; then
  fail "pkg-config was asked for those"
fi
has libstile_c "$(ninja -C alone -t targets all)"
