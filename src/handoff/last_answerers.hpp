// Who last answered at each address that names no process, once its idle feeder has gone. Without
// this, whether a sender hears of a restart would depend on how long it had rested.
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

  /// `process` is 0 if the sender has heard of a failure there since. False if memory has run out.
  [[nodiscard]] bool note(const Address& address, std::uint64_t process) noexcept;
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
