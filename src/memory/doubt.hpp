// The process's record of devices that may still be at work on copies which have been given up.
// stile::DeviceWatch reads it.
#pragma once

#include <cstdint>
#include <list>

namespace stile::memory {

/// One copier's. Only making it takes memory. If it is destroyed before its end, it lasts for ever.
class Doubt {
 public:
  struct Entry {
    int device = 0;
    std::uint64_t serial = 0;
  };

  explicit Doubt(int device) : own_{{device}} {}

  void begin() noexcept;
  void end() noexcept;

 private:
  std::list<Entry> own_;  // Empty while its entry is in the process's list.
  std::list<Entry>::iterator entry_ = own_.begin();
};

/// Whether any copier of the process has such a doubt. If so, none of the device's memory is free,
/// and it is given no new work, which the old copy could overwrite.
[[nodiscard]] bool is_in_doubt(int device);

}  // namespace stile::memory
