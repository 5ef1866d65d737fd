#include "nixl/unguarded_engines.hpp"

#include <dlfcn.h>
#include <fmt/core.h>
#include <sys/types.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

namespace stile::nixl {
namespace {

constexpr const char* kOverride = "STILE_ALLOW_UNSAFE_ENGINE";

/// Where engines keep the modules that move a cache through NIXL. One that only loads its weights
/// that way has imported none of them.
constexpr std::array<std::string_view, 4> kPackages = {
    "vllm.distributed.kv_transfer.kv_connector.", "sglang.srt.disaggregation.",
    "lmcache.v1.transfer_channel.", "lmcache.v1.distributed.transfer_channel.impl."};

bool moves_a_cache(std::string_view module) {
  return module.find(".nixl") != std::string_view::npos &&
         std::ranges::any_of(kPackages, [&](auto package) { return module.starts_with(package); });
}

template <typename Function>
Function* find(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_DEFAULT, name));
}

/// The names in `sys.modules`, by Python's stable ABI, so that the plugin needs no Python.
class LoadedModules {
 public:
  LoadedModules() = default;
  LoadedModules(const LoadedModules&) = delete;
  LoadedModules& operator=(const LoadedModules&) = delete;
  ~LoadedModules() { find<void(int)>("PyGILState_Release")(lock_); }

  /// Another thread might wait for ever for the interpreter's lock, while its holder waits for it.
  [[nodiscard]] static bool can_be_read() {
    const auto is_running = find<int()>("Py_IsInitialized");
    const auto own_state = find<void*()>("PyGILState_GetThisThreadState");
    return is_running != nullptr && own_state != nullptr && is_running() != 0 &&
           own_state() != nullptr;
  }

  /// Null after the last.
  [[nodiscard]] const char* next() {
    for (void* key = nullptr; next_entry_(modules_, &position_, &key, nullptr) != 0;) {
      if (const char* const name = text_of_(key, nullptr)) return name;
      find<void()>("PyErr_Clear")();
    }
    return nullptr;
  }

 private:
  using NextEntry = int(void*, ssize_t*, void**, void**);
  using TextOf = const char*(void*, ssize_t*);

  NextEntry* next_entry_ = find<NextEntry>("PyDict_Next");
  TextOf* text_of_ = find<TextOf>("PyUnicode_AsUTF8AndSize");
  int lock_ = find<int()>("PyGILState_Ensure")();
  void* modules_ = find<void*()>("PyImport_GetModuleDict")();
  ssize_t position_ = 0;
};

}  // namespace

Status refuse_unguarded_engine() {
  const char* const allowed = std::getenv(kOverride);  // NOLINT(concurrency-mt-unsafe)
  if ((allowed != nullptr && std::string_view(allowed) == "1") || !LoadedModules::can_be_read())
    return {};
  LoadedModules modules;
  while (const char* const module = modules.next()) {
    if (!moves_a_cache(module)) continue;
    return fail(Errc::access_denied,
                fmt::format("the backend STILE has no guard for {}, so that could answer one "
                            "request from another's cache. Use stile.nixl (docs/engines.md), or "
                            "set {}=1 to run it anyway",
                            module, kOverride));
  }
  return {};
}

}  // namespace stile::nixl
