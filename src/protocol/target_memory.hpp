// The target's way into registered memory: keys, bounds, rights, and the
// operations themselves.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "protocol/byte_queue.hpp"
#include "protocol/wire.hpp"
#include "stile/region.hpp"

namespace stile::protocol {

struct RegionView {
  RegionKey key{};
  MutableBytes memory;
  Rights rights = Rights::none;
  std::uint64_t first_offset = 0;
};

/// The node's regions. A revocation refuses new pins, and returns when the last
/// old one has gone.
class Regions {
 public:
  [[nodiscard]] virtual RegionView* pin(RegionKey key) = 0;
  /// `signalled` says that an atomic was applied under this pin.
  virtual void unpin(RegionView& region, bool signalled) = 0;
  /// Under a pin, an atomic has just been applied to this word.
  virtual void changed(RegionView& /*region*/, const std::byte* /*word*/) {}
  /// What a get of kNodeClock gives now, if there is such a clock.
  [[nodiscard]] virtual std::optional<std::int64_t> read_clock() { return std::nullopt; }

 protected:
  ~Regions() = default;
};

/// The few regions that a burst of operations uses, each pinned once for all of them.
class PinnedRegions {
 public:
  struct Resolved {
    std::byte* at = nullptr;
    Errc error = Errc::ok;
  };

  explicit PinnedRegions(Regions& regions) : regions_(regions) {}
  PinnedRegions(const PinnedRegions&) = delete;
  PinnedRegions& operator=(const PinnedRegions&) = delete;
  ~PinnedRegions() { release(); }

  /// Where the operation acts, or why it may not. Unless has_room_for() its key,
  /// this releases the earlier pins.
  [[nodiscard]] Resolved resolve(const wire::Arrival& arrival);
  [[nodiscard]] bool has_room_for(RegionKey key) const;
  /// Applies an atomic to the word that has just been resolved, and returns what was there.
  std::uint64_t apply_atomic(const wire::Arrival& atomic, std::byte* word);
  void release();

 private:
  static constexpr std::size_t kMostPins = 4;

  [[nodiscard]] std::size_t index_of(RegionKey key) const;
  [[nodiscard]] Resolved resolve_without_region(const wire::Descriptor& operation);

  Regions& regions_;
  std::array<RegionView*, kMostPins> pins_{};
  std::array<bool, kMostPins> signalled_{};
  std::uint32_t count_ = 0;
  std::int64_t clock_ = 0;  // The last reading, from which a reply is copied.
};

}  // namespace stile::protocol
