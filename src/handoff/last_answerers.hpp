// Who is expected at each address that names no process, where no feeder of that address knows: one
// that has gone, or handles, said so. Without this, whether a sender hears of a restart would
// depend on how long it had rested, and on whether its last transfer had pages.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>

#include "stile/address.hpp"

namespace stile::handoff {

class LastAnswerers {
 public:
  /// Beyond so many addresses, the oldest are forgotten.
  static constexpr std::size_t kMost = 1 << 16;

  /// These give false if memory has run out.
  [[nodiscard]] bool note(const Address& address, std::uint64_t process) noexcept;
  [[nodiscard]] bool note_if_unknown(const Address& address, std::uint64_t process) noexcept;
  /// If it is that process.
  void forget(const Address& address, std::uint64_t process) noexcept;
  /// Or 0.
  [[nodiscard]] std::uint64_t at(const Address& address) const;

 private:
  struct Entry {
    std::uint64_t process = 0;
    std::list<const std::string*>::iterator age;
  };

  std::map<std::string, Entry> entries_;
  std::list<const std::string*> by_age_;
};

}  // namespace stile::handoff
