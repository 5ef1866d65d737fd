// The target's way into registered memory: keys, bounds, rights, and the
// operations themselves.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "protocol/byte_queue.hpp"
#include "protocol/lease.hpp"
#include "protocol/wire.hpp"
#include "stile/region.hpp"

namespace stile::protocol {

/// A further check, for a key that does not open all of its region at all times.
class AccessCheck {
 public:
  /// Asked under a pin, before each copy of a `piece` of the caller's `request`. Both are inside
  /// the region. Gives ok, or a rejection.
  [[nodiscard]] virtual Errc admit(ByteRange request, ByteRange piece) = 0;
  /// admit() is about to be asked of each of these pages, and may begin to fetch what it will need.
  virtual void expect(const Layout& /*pages*/) {}
  /// True if admit() would allow any part of it, and so need not be asked of each slice.
  [[nodiscard]] virtual bool admits_all(ByteRange /*extent*/) { return false; }

 protected:
  ~AccessCheck() = default;
};

/// Has memory that the CPU cannot touch (landings.hpp). Only the driver knows more of it.
class Device {
 public:
  /// As in Place::device.
  [[nodiscard]] virtual std::uint8_t number() const { return 1; }

 protected:
  ~Device() = default;
};

/// Host memory that a device can copy to and from, with room for any one piece. To destroy it is to
/// give it back.
struct LandingBuffer {
  virtual ~LandingBuffer() = default;
  MutableBytes bytes;
};

struct RegionView {
  RegionKey key{};
  MutableBytes memory;
  Rights rights = Rights::none;
  std::uint64_t first_offset = 0;
  AccessCheck* gate = nullptr;
  /// Null for the host's memory. Atomics are applied in place, so `rights` must allow none that
  /// the CPU cannot do.
  Device* device = nullptr;
};

/// The node's regions. A revocation refuses new pins, and returns when the last
/// old one has gone.
class Regions {
 public:
  [[nodiscard]] virtual RegionView* pin(RegionKey key) = 0;
  /// `signalled` says that an atomic was applied under this pin.
  virtual void unpin(RegionView& region, bool signalled) = 0;
  /// Finishes what unpin() has put off.
  virtual void finish_unpinning() {}
  /// Under a pin, an atomic has just been applied to this word.
  virtual void changed(RegionView& /*region*/, const std::byte* /*word*/) {}
  /// What a get of kNodeClock, or of the raw clock behind it, gives now, if there is such a clock.
  [[nodiscard]] virtual std::optional<std::int64_t> read_clock(bool /*raw*/) {
    return std::nullopt;
  }
  /// Or else device_failed; or try_again, and Target::handle_free_buffer() will be called.
  [[nodiscard]] virtual tl::expected<std::unique_ptr<LandingBuffer>, Errc> take_buffer(
      Device& /*device*/) {
    return tl::unexpected(Errc::device_failed);
  }
  /// Whether it may still be at work on copies that have ended with device_failed.
  [[nodiscard]] virtual bool is_in_doubt(const Device& /*device*/) const { return false; }

 protected:
  ~Regions() = default;
};

struct Unpin {
  Regions* regions;
  void operator()(RegionView* region) const { regions->unpin(*region, false); }
};
using RegionPin = std::unique_ptr<RegionView, Unpin>;

/// The region that a run of operations uses, pinned once for all of them. Any page may be slow to
/// fault in, and neither another region's revocation nor a counter's waiter is to wait for that.
/// So there is one pin at a time, and one that has an atomic to signal lasts only within its page.
class PinnedRegions {
 public:
  struct Resolved {
    std::byte* at = nullptr;
    Errc error = Errc::ok;
    Device* device = nullptr;  ///< If its bytes have to go by a landing.

    [[nodiscard]] Layout layout_of(const wire::Arrival& arrival) const {
      return arrival.layout_at(at, device != nullptr ? device->number() : 0);
    }
  };

  explicit PinnedRegions(Regions& regions) : regions_(regions) {}
  PinnedRegions(const PinnedRegions&) = delete;
  PinnedRegions& operator=(const PinnedRegions&) = delete;
  ~PinnedRegions() { release(); }

  /// Where the operation acts, or why it may not. It may release the earlier pin, but not if
  /// has_room_for() its key.
  [[nodiscard]] Resolved resolve(const wire::Arrival& arrival);
  [[nodiscard]] bool has_room_for(RegionKey key) const;
  /// Applies an atomic to the word that has just been resolved, and returns what was there.
  /// Nothing, if the deadline came first or the word is not there.
  [[nodiscard]] std::optional<std::uint64_t> apply_atomic(const wire::Arrival& atomic,
                                                          std::byte* word, BootClock& clock,
                                                          Duration deadline);
  void release();
  [[nodiscard]] bool has_pinned(const RegionView& region) const { return pinned_ == &region; }
  /// The pin under which a put or a get has just been resolved.
  [[nodiscard]] RegionPin hand_over();

 private:
  [[nodiscard]] bool keeps_to_the_signalled_page(const wire::Descriptor& operation) const;
  [[nodiscard]] Resolved resolve_without_region(const wire::Descriptor& operation);

  Regions& regions_;
  RegionView* pinned_ = nullptr;
  const std::byte* signalled_ = nullptr;  // The word of an atomic under this pin.
  // The last readings, from which replies are copied. Apart, since few channels ask for any.
  std::unique_ptr<std::array<std::int64_t, 2>> clocks_;
};

}  // namespace stile::protocol
