// Which of the buffers of one call are on a GPU. It asks the driver, so it is for the caller's
// thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "memory/locator.hpp"
#include "stile/endpoint.hpp"

namespace stile::node {

class Whereabouts {
 public:
  /// With no driver, none is. An error if one has been freed, or runs off its allocation.
  template <typename Transfer>
  [[nodiscard]] Status find(const memory::Driver* driver, std::span<const Transfer> batch) {
    if (driver == nullptr) return {};
    memory::Locator locator(driver);
    for (std::size_t at = 0; at < batch.size(); ++at) {
      const auto device = locator.device_of_buffer(buffer_of(batch[at]));
      if (!device) return tl::unexpected(device.error());
      if (!*device) continue;
      if (**device >= UINT8_MAX) {
        return fail(Errc::invalid_argument, "only a process's first 255 devices can be used");
      }
      devices_.resize(batch.size());
      devices_[at] = static_cast<std::uint8_t>(**device + 1);
    }
    return {};
  }

  /// As in protocol::Request.
  [[nodiscard]] std::uint8_t operator[](std::size_t at) const {
    return devices_.empty() ? 0 : devices_[at];
  }

 private:
  static Bytes buffer_of(const Put& put) { return put.from; }
  static Bytes buffer_of(const Get& get) { return get.into; }
  static Bytes buffer_of(const StridedCopy& copy) {
    return {copy.local, copy.local_stride.extent_of(copy.size_bytes)};
  }

  std::vector<std::uint8_t> devices_;  // Empty if they are all the host's.
};

}  // namespace stile::node
