#!/usr/bin/env bash
# Installs, moves the result, and uses it as other projects would.
# shellcheck source=tests/install/checks.sh
. "$(dirname "$0")/checks.sh"

cmake --install "$build" --prefix "$scratch/elsewhere" >/dev/null
mv elsewhere prefix
prefix=$scratch/prefix
libdir=$prefix/${LIBDIR:?}
examples=$prefix/share/doc/stile/examples
if grep -rF -e "$source" -e "$build" "$libdir/cmake" "$libdir/pkgconfig"; then
  fail "the installation refers to the tree that it came from"
fi

runs_on_the_installed_library() {
  has "libstile\.so\.${VERSION%.*} => $prefix/" "$(ldd "$1")"
  has "received the whole block" "$("$1")"
}

# configure DIRECTORY LANGUAGE SOURCE VERSION
configure() {
  cmake -S "$source/tests/install/consumer" -B "$1" -G Ninja -DCMAKE_PREFIX_PATH="$prefix" \
    -DLANGUAGE="$2" -DSOURCE="$examples/$3" -DWANTED_VERSION="$4" >/dev/null
}

configure cpp CXX handoff.cpp "$VERSION"
cmake --build cpp
runs_on_the_installed_library cpp/handoff

configure c C handoff.c "$VERSION"
cmake --build c
runs_on_the_installed_library c/handoff

has "compatible" "$(configure older C handoff.c 0.0 2>&1)"

export PKG_CONFIG_PATH=$libdir/pkgconfig
has "^$VERSION$" "$(pkg-config --modversion stile)"
read -ra flags <<<"$(pkg-config --cflags --libs stile)"
cc -std=c99 -pedantic -Wall -Wextra -Werror "$examples/handoff.c" "${flags[@]}" -o plain
LD_LIBRARY_PATH=$libdir runs_on_the_installed_library ./plain

for header in "$prefix"/include/stile/c/*.h; do
  cc -std=c99 -pedantic -Wstrict-prototypes -Werror -fsyntax-only -I"$prefix/include" \
    -include "$header" -x c /dev/null
done

has "^stile $VERSION$" "$("$prefix/bin/stile" --version)"
