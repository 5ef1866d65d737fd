// Whether memory is the host's or a device's, learned without touching it.
#pragma once

#include <map>
#include <optional>

#include "memory/driver.hpp"
#include "values/bytes.hpp"

namespace stile::memory {

/// It asks the driver about each device allocation once, however many pages lie in it. The driver
/// knows no extent for the host's memory, so each range of that costs a call.
///
/// Make one for each of the application's calls. Between them, an allocation may be freed and its
/// addresses given to something else. It calls the driver, so it is not for an I/O thread.
class Locator {
 public:
  /// With no driver, all memory is the host's.
  explicit Locator(const Driver* driver = Driver::of_process()) : driver_(driver) {}

  /// The device's ordinal, or none if the range begins in the host's memory or is empty. A range
  /// that begins on a device and runs off its allocation, or into a hole, is `invalid_argument`.
  [[nodiscard]] Result<std::optional<int>> device_of(Bytes range);
  /// The same, for a buffer that nothing else will check. To the driver, a pointer that has been
  /// freed is like any of the host's, so one that the CPU cannot read is `invalid_argument` too.
  [[nodiscard]] Result<std::optional<int>> device_of_buffer(Bytes buffer);

 private:
  /// An allocator that grows, as PyTorch's can, maps many of these into one allocation's addresses.
  struct Mapping {
    cuda::Address begin = 0;
    cuda::Address end = 0;
    cuda::Address allocation = 0;
    int device = 0;
  };

  /// Null if no device has memory there.
  [[nodiscard]] Result<const Mapping*> mapping_at(cuda::Address address);

  const Driver* driver_;
  std::map<cuda::Address, Mapping> by_end_;
  std::optional<cuda::Address> readable_granule_;
};

}  // namespace stile::memory
