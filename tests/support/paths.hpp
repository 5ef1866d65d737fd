// Paths differ between checkouts, so an object that holds one cannot be shared through the
// compiler's cache. These keep them out of the tests that are slow to compile.
#pragma once

#include <string>

namespace stile::test {

/// The whole path of a file, from its path within the build folder or the source tree.
[[nodiscard]] std::string in_build(const std::string& path);
[[nodiscard]] std::string in_source(const std::string& path);

}  // namespace stile::test
