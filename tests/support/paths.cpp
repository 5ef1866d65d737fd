#include "support/paths.hpp"

namespace stile::test {

std::string in_build(const std::string& path) {
  return BUILD_DIR "/" + path;
}

std::string in_source(const std::string& path) {
  return SOURCE_DIR "/" + path;
}

}  // namespace stile::test
