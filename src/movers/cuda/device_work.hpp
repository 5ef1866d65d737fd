// The driver, as one of a mover's threads uses it. Every call may block.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "memory/copy.hpp"
#include "memory/driver.hpp"
#include "movers/cuda/copy_gate.hpp"
#include "movers/cuda/messages.hpp"

namespace stile::movers::cuda {

/// It takes nothing of a device until it is asked to, and gives all back when it is destroyed.
class DeviceWork {
 public:
  using Address = memory::cuda::Address;

  /// Of kStepBytes.
  struct Buffer {
    Address address = 0;
    memory::cuda::IpcHandle handle{};
  };

  explicit DeviceWork(CopyGate::Side side) : side_(side) {}
  DeviceWork(const DeviceWork&) = delete;
  DeviceWork& operator=(const DeviceWork&) = delete;
  ~DeviceWork();

  [[nodiscard]] CopyGate::Side side() const { return side_; }
  [[nodiscard]] bool has_used_a_device() const { return !devices_.empty(); }
  /// Of kStepBytes. Any thread may ask.
  [[nodiscard]] MutableBytes host_bytes() const { return host_.bytes(); }
  /// Before it is destroyed, or serves another peer.
  void close_imports() noexcept;

  /// Makes that device the one for the calls below, which may be made only if it gives true.
  [[nodiscard]] bool use(int ordinal);
  /// Null if it has no room for one, or cannot share it.
  [[nodiscard]] const Buffer* exported_buffer();
  /// Each of these gives a buffer's address, or zero.
  [[nodiscard]] Address import(const memory::cuda::IpcHandle& handle);
  [[nodiscard]] Address host_buffer();

  /// Between the application's memory and a buffer, where the bytes lie back to back. Once it has
  /// returned nothing more is copied, unless has_failed().
  [[nodiscard]] bool copy(CopyGate& gate, std::span<const Place> places, Address buffer,
                          memory::Direction direction, Duration expires);
  /// An error does not say that the device has stopped, so the gate then never closes.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  struct Device {
    memory::Driver driver{};
    int handle = 0;
    memory::cuda::Context context = nullptr;
    memory::cuda::Stream stream = nullptr;
    std::optional<Buffer> exported;
    std::vector<Buffer> imported;
  };

  [[nodiscard]] static bool open(Device& device, int ordinal) noexcept;
  [[nodiscard]] static bool enter(const Device& device);
  [[nodiscard]] bool add_pages(MutableBytes slice);
  void await_stream();

  const CopyGate::Side side_;
  memory::PinnedPool host_{1, kStepBytes, {}};
  std::map<int, Device> devices_;
  int ordinal_ = 0;
  Device* device_ = nullptr;
  Device* pinned_by_ = nullptr;
  std::vector<memory::DevicePages> pages_;
  Address allocation_ = 0;  // The last that this copy has met.
  std::size_t allocation_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace stile::movers::cuda
