// What a copier is asked to do, and what it answers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "memory/cuda.hpp"
#include "memory/pinned_pool.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::memory {

/// The owner's name for a copy, such as that of a landing.
enum class CopyId : std::uint64_t {};

enum class Direction : std::uint8_t { to_device, to_host };

/// `count` pages of one allocation, each beginning `stride_bytes` after the one before.
struct DevicePages {
  cuda::Address address = 0;
  std::size_t page_bytes = 0;
  std::size_t count = 1;
  std::size_t stride_bytes = 0;
};

struct Copy {
  CopyId id{};
  Direction direction = Direction::to_device;
  /// Holds the pages back to back, from its start.
  PinnedBuffer buffer;
  std::vector<DevicePages> pages;

  /// If set, the copy begins once this event of the application's has fired. That wait has no
  /// deadline, and holds up no other copy. The event must already be recorded, outside any graph's
  /// capture, and not be destroyed until the copy has ended.
  cuda::Event after = nullptr;
  /// If so, that must wait for Copier::Receipt::await(), and can only put the copy off.
  bool may_be_recorded_again = false;
  /// By CLOCK_BOOTTIME. The device is not given the copy after this.
  Duration expires = Duration::max();
};

struct EndedCopy {
  /// - `ok`: the bytes are in place, for the CPU and for a kernel on any stream.
  /// - `cancelled`: nothing was copied.
  /// - `try_again`: it expired. Pages that the driver had by then have been copied.
  /// - `invalid_argument`: the driver refused a page or the event. Other pages may have been
  /// copied.
  /// - `device_failed`: the event's device has failed, or the copier's own (`Copier::health`).
  Errc code = Errc::ok;
  /// Nothing uses its buffer or its pages any more, and it may be submitted again. But if the
  /// copier's device has failed, this has only the id, and the pages may yet be read or written.
  Copy copy;
};

}  // namespace stile::memory
