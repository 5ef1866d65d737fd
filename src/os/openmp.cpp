#include "os/openmp.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <cstdlib>
#include <memory>
#include <new>
#include <string_view>
#include <vector>

namespace stile::os {
namespace {

/// A core's hardware threads. A larger place, such as a socket, has room enough and is kept to.
constexpr std::size_t kMostInPlace = 8;

struct Places {
  std::vector<Cores> each;
  Cores all;
};
/// A runtime never changes its places, so they are read once, and never freed.
std::atomic<const Places*> known_places{nullptr};

bool binding_is_asked_for() {
  constexpr std::array kVariables{"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY",
                                  "KMP_AFFINITY"};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Stile never changes the environment.
  return std::ranges::any_of(kVariables, [](auto name) { return std::getenv(name) != nullptr; });
}

/// Wheels bring runtimes of their own, under other names and with symbols that are not global.
/// Gives the path of the first that is loaded after `skipped` others, or an empty one.
std::array<char, PATH_MAX> find_runtime(int skipped) {
  struct Search {
    int skipped;
    std::array<char, PATH_MAX> path{};
  } search{skipped};
  const auto visit = [](dl_phdr_info* library, std::size_t, void* data) {
    Search& state = *static_cast<Search*>(data);
    const std::string_view path = library->dlpi_name;
    const std::string_view name = path.substr(path.rfind('/') + 1);
    const bool is_runtime =
        name.starts_with("libgomp") || name.starts_with("libomp") || name.starts_with("libiomp");
    if (!is_runtime || state.skipped-- > 0) return 0;
    path.copy(state.path.data(), state.path.size() - 1);
    return 1;
  };
  ::dl_iterate_phdr(visit, &search);
  return search.path;
}

Places places_of(void* runtime) {
  const auto count = reinterpret_cast<int (*)()>(::dlsym(runtime, "omp_get_num_places"));
  const auto size = reinterpret_cast<int (*)(int)>(::dlsym(runtime, "omp_get_place_num_procs"));
  const auto read =
      reinterpret_cast<void (*)(int, int*)>(::dlsym(runtime, "omp_get_place_proc_ids"));
  Places places;
  if (count == nullptr || size == nullptr || read == nullptr) return places;
  for (int place = 0; place < count(); ++place) {
    std::vector<int> cores(std::max(size(place), 0));
    read(place, cores.data());
    Cores& set = places.each.emplace_back();
    for (const unsigned core : cores) {
      if (core >= CPU_SETSIZE) continue;
      set.add(core);
      places.all.add(core);
    }
  }
  return places;
}

// A runtime that is loaded after another has bound the thread knows only that place.
void learn_places() {
  auto widest = std::make_unique<Places>();
  for (int skipped = 0;; ++skipped) {
    const std::array path = find_runtime(skipped);
    if (path.front() == '\0') break;
    const auto close = [](void* library) { ::dlclose(library); };
    const std::unique_ptr<void, decltype(close)> runtime(
        ::dlopen(path.data(), RTLD_LAZY | RTLD_NOLOAD));
    Places places = runtime ? places_of(runtime.get()) : Places();
    if (places.all.size() > widest->all.size()) *widest = std::move(places);
  }
  const Places* none = nullptr;
  if (!widest->all.empty() && known_places.compare_exchange_strong(none, widest.get()))
    std::ignore = widest.release();
}

Cores widened(const Cores& allowed) {
  const Places* const places = known_places.load();
  const bool is_place = places != nullptr && allowed.size() <= kMostInPlace &&
                        std::ranges::find(places->each, allowed) != places->each.end();
  return is_place ? places->all : allowed;
}

}  // namespace

Cores unbound_cores() {
  const Cores allowed = Cores::allowed();
  // To ask a runtime that has yet to start would make it bind this thread.
  if (known_places.load() == nullptr && allowed.size() <= kMostInPlace && binding_is_asked_for()) {
    try {
      learn_places();
    } catch (const std::bad_alloc&) {
      return allowed;
    }
  }
  return widened(allowed);
}

void leave_openmp_place() noexcept {
  if (known_places.load() == nullptr) return;
  const Cores allowed = Cores::allowed();
  if (const Cores all = widened(allowed); all != allowed) all.confine_this_thread();
}

}  // namespace stile::os
