#include "lanes/rdma/verbs.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

namespace stile::lanes::rdma {
namespace {

// It is never unloaded, since the drivers that it loads are not.
Result<Verbs> load() {
  void* const library = ::dlopen("libibverbs.so.1", RTLD_NOW);
  if (library == nullptr)
    return fail(Errc::system,
                "cannot load libibverbs.so.1; install libibverbs1 and ibverbs-providers");
  Verbs found;
  const char* missing = nullptr;
  const auto find = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(::dlsym(library, name));
    if (function == nullptr) missing = name;
  };
#define STILE_FIND(name) find(found.name, "ibv_" #name);
  STILE_VERBS(STILE_FIND)
#undef STILE_FIND
  find(found.query_gid_table, "_ibv_query_gid_table");
  find(found.dofork_range, "ibv_dofork_range");
  if (missing != nullptr)
    return fail(Errc::system, fmt::format("libibverbs is too old: it lacks {}", missing));
  // Before Linux 5.12, a fork() would leave the card with the child's copy of the driver's queues.
  if (found.is_fork_initialized() == IBV_FORK_DISABLED) found.fork_init();
  return found;
}

// Never destroyed, since a node's threads may outlive main().
const Result<Verbs>& loaded() {
  static const auto* const result = new Result<Verbs>(load());
  return *result;
}

}  // namespace

Status load_verbs() {
  if (!loaded()) return tl::unexpected(loaded().error());
  return {};
}

const Verbs& verbs() {
  return *loaded();
}

}  // namespace stile::lanes::rdma
