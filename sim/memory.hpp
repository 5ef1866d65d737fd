// The target's registered memory, with a shadow that changes only as the checkers
// say it should have.
#pragma once

#include <deque>
#include <vector>

#include "node/grants/range_set.hpp"
#include "protocol/endpoint_queue.hpp"
#include "protocol/target_memory.hpp"
#include "sim/world.hpp"

namespace stile::sim {

/// The keys that applications know of. Each names its region in its lowest byte.
class Keys {
 public:
  explicit Keys(const Scenario& scenario);

  [[nodiscard]] RegionKey operator[](std::size_t region) const { return current_[region]; }
  void replace(std::size_t region);
  [[nodiscard]] bool is_current(RegionKey key) const { return current_[region_of(key)] == key; }
  /// One that has never been registered.
  [[nodiscard]] static RegionKey bogus() { return RegionKey{0}; }
  [[nodiscard]] static std::size_t region_of(RegionKey key) { return protocol::raw(key) & 0xffU; }

  std::uint64_t owner = 1;  ///< The process that has the target's addresses.

 private:
  std::vector<RegionKey> current_;
  std::uint64_t drawn_ = 0;
};

/// Where so many bytes lie, from the first on. Like all that checks, it shares no logic with the
/// protocol.
[[nodiscard]] std::vector<ByteRange> slices_of(std::size_t length, Stride stride);

/// Why a target that knew the key would have to refuse this piece, or ok.
[[nodiscard]] Errc refusal(const Scenario& scenario, const protocol::Request& piece);

/// The others are as those of a release that had no lists.
[[nodiscard]] inline bool takes_lists(const Scenario& scenario, std::uint64_t process) {
  return (scenario.list_takers >> process % 8 & 1U) != 0;
}

class Device;

class Memory final : public protocol::Regions, protocol::AccessCheck {
 public:
  Memory(World& world, const Keys& keys, std::uint64_t its_owner, Device& device);

  /// Registers the key, and revokes the one that its region had. As in the node,
  /// the revocation is over when its last pin has gone.
  void rekey(RegionKey key);

  /// Those whose revocation is not over.
  [[nodiscard]] std::vector<const protocol::RegionView*> being_revoked() const;

  protocol::RegionView* pin(RegionKey key) override;
  void unpin(protocol::RegionView& view, bool signalled) override;
  tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> take_buffer(
      protocol::Device& device) override;

  /// False of a landing's buffer, which may lie just behind it.
  [[nodiscard]] bool holds(Bytes bytes) const {
    return std::less_equal<>()(bytes_.data(), bytes.data()) &&
           std::less<>()(bytes.data(), bytes_.data() + bytes_.size() + (bytes.empty() ? 1 : 0));
  }

  struct Place {
    std::size_t offset;   ///< In the piece.
    MutableBytes shadow;  ///< The same bytes there.
  };
  /// Checks that `touched` lies in the piece, under a key that is pinned.
  [[nodiscard]] std::optional<Place> admit(Bytes touched, const protocol::Request& piece,
                                           bool atomic);
  /// From that byte to the end of the list's page that has it. Very many, if none has.
  [[nodiscard]] std::size_t rest_of_page(const std::byte* at, const protocol::Request& list);
  void check_against_shadow();
  /// For when no thread is inside a read or a copy, and nothing is landing.
  void check_unpinned();

  const std::uint64_t owner;
  /// For each machine, the most Machine::resets that any work which has landed here came after.
  std::vector<std::size_t> resets_seen;

 private:
  struct Registration : protocol::RegionView {
    unsigned pins = 0;
    bool revoked = false;
    bool owes_signal = false;
  };

  Errc admit(ByteRange request, ByteRange piece) override;
  bool admits_all(ByteRange extent) override { return granted_.contains(extent); }

  [[nodiscard]] Registration* find(RegionKey key);

  World& world_;
  Device& device_;
  std::vector<std::byte> bytes_;
  std::vector<std::byte> shadow_;
  std::deque<Registration> registrations_;
  unsigned pins_ = 0;
  node::RangeSet granted_;
};

}  // namespace stile::sim
