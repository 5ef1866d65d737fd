// Stands in for the plugin, which cannot be built without NIXL.
#include "nixl/unguarded_engines.hpp"

extern "C" [[gnu::visibility("default")]] bool is_refused() {
  return !stile::nixl::refuse_unguarded_engine();
}
