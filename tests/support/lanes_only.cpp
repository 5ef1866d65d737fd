// Most tests are of lanes: they cut them, relay them and count their bytes, all on one host. So
// their nodes, and those of their child processes, have no movers unless STILE_MOVERS says so.
#include <cstdlib>

namespace {

// NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started.
[[maybe_unused]] const int kSet = ::setenv("STILE_MOVERS", "0", /*replace=*/0);

}  // namespace
