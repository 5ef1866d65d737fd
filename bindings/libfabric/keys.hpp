// The keys that one index has used. They are random, so they tell which node its work is meant for.
#pragma once

#include <cstddef>
#include <cstdint>
#include <unordered_map>

namespace stile::fabric {

/// It has those of all the work that a fence may have to heed, and at least the last kRemembered.
/// Times are the numbers of operations.
class Keys {
 public:
  static constexpr std::size_t kRemembered = 64;

  /// Others may be forgotten, unless used since `needed_from`.
  void use(std::uint64_t key, std::uint64_t now, std::uint64_t needed_from);
  [[nodiscard]] bool has(std::uint64_t key) const { return uses_.contains(key); }
  [[nodiscard]] bool has_one_of(const Keys& other) const;

  [[nodiscard]] bool has_worked(std::uint64_t key) const;
  /// From then on, only keys that have worked were used. It looks at every key.
  [[nodiscard]] std::uint64_t untried_until() const noexcept;
  void note_success(std::uint64_t key) noexcept;
  /// The index leads to another process now.
  void forget_successes() noexcept;
  void forget_those_that_never_worked(std::uint64_t needed_from) noexcept;

 private:
  struct Use {
    std::uint64_t last = 0;
    bool has_worked = false;
  };

  void trim(std::uint64_t needed_from);

  std::unordered_map<std::uint64_t, Use> uses_;
  std::size_t trim_at_ = 2 * kRemembered;
};

}  // namespace stile::fabric
