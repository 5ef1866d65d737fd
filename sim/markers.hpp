// The protocol's markers, as the simulator's build of it has them. The simulator
// marks its own rare events in the same way.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/ids.hpp"
#include "values/bytes.hpp"

namespace stile::sim {

inline constexpr std::size_t kMaxRareBranches = 256;
using RareBranches = std::array<bool, kMaxRareBranches>;

/// Of every marker in the program, reached or not, by index.
inline std::vector<std::string_view>& rare_branch_names() {
  static std::vector<std::string_view> names;
  return names;
}

template <std::size_t Size>
struct Literal {
  constexpr Literal(const char (&from)[Size]) {  // NOLINT(google-explicit-constructor)
    std::copy_n(from, Size, text);
  }
  char text[Size]{};
};

/// Initialised before main(), which is how a branch that never runs is known of.
template <Literal Name>
inline const std::size_t rare_branch_index = [] {
  rare_branch_names().emplace_back(Name.text);
  return rare_branch_names().size() - 1;
}();

/// Is told whenever the target touches a region.
class Witness {
 public:
  virtual void touched(protocol::Sequence sequence, Bytes bytes) = 0;

 protected:
  ~Witness() = default;
};

// Both belong to the run that this thread is simulating.
inline thread_local constinit RareBranches rare_branches_reached{};
inline thread_local constinit Witness* witness = nullptr;

}  // namespace stile::sim

#define STILE_RARE_IF(condition, name)                      \
  static_cast<void>(::stile::sim::rare_branches_reached.at( \
                        ::stile::sim::rare_branch_index<name>) |= static_cast<bool>(condition))
#define STILE_RARE(name) STILE_RARE_IF(true, name)
#define STILE_TOUCHED(sequence, at, length) \
  ::stile::sim::witness->touched(sequence, ::stile::Bytes(at, length))
