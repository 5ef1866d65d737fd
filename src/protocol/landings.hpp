// Copies between a device's memory and host buffers, which a target has asked for and waits for.
//
// A socket cannot read into such memory. So a put is *admitted* once it is in a buffer in full, its
// bytes *land* some time later, and only then is it applied. A get's reply waits for the opposite
// copy. Neither a buffer nor a pin ever waits for the network.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "protocol/sequence_set.hpp"
#include "protocol/target_memory.hpp"

namespace stile::protocol {

struct TargetChannel;

/// One buffer's worth. From Target::poll_landing() to Target::end_landing() its driver may use
/// the first five fields, from any thread, and may clear `pins` once the copy has ended.
struct Landing {
  enum class Way : std::uint8_t { to_device, to_host };
  /// A list has one for each page.
  struct Piece {
    Sequence sequence{};
    Place place;  ///< On the device.
  };
  /// An operation.
  struct Entry {
    Sequence sequence{};
    std::size_t size_bytes = 0;
  };
  enum class State : std::uint8_t {
    filling,    ///< A read is aimed at its buffer.
    ready,      ///< It takes more pieces until it is polled.
    under_way,  ///< The driver has it.
    fetched,    ///< Its gets can be answered.
    replying,   ///< Its buffer is being copied into replies.
  };

  [[nodiscard]] bool has_room_for(std::size_t bytes) const {
    return bytes <= buffer->bytes.size() - used_bytes;
  }
  /// To add() it will then not allocate.
  void make_room(const wire::Arrival& arrival);
  /// For the operation that `resolver` has just resolved to `at`. Returns its part of the buffer.
  MutableBytes add(const wire::Arrival& arrival, std::byte* at, PinnedRegions& resolver);
  void remove_last() noexcept;

  Device* device = nullptr;
  Way way{};
  std::unique_ptr<LandingBuffer> buffer;  ///< Holds the pieces back to back.
  std::vector<Piece> pieces;
  Duration expires = Duration::max();  ///< By the BootClock. From then on it must not begin.

  State state = State::ready;
  bool disowned = false;  ///< Its end applies nothing.
  Errc outcome = Errc::ok;
  std::vector<Entry> entries;
  std::size_t used_bytes = 0;
  TargetChannel* bearer = nullptr;  ///< The one connection that brought it, if there is one still.
  std::vector<RegionPin> pins;
};

class Landings {
 public:
  using Opened = tl::expected<Landing*, Errc>;

  explicit Landings(Regions& regions) : regions_(regions) {}

  /// The errors are those of Regions::take_buffer().
  [[nodiscard]] Opened open(Device& device, Landing::Way way, TargetChannel* bearer);
  /// The newest, if it will do, or else another.
  [[nodiscard]] Opened with_room_for(std::size_t bytes, Device& device, Landing::Way way,
                                     TargetChannel* bearer);
  [[nodiscard]] Landing* next_ready() noexcept;
  [[nodiscard]] Landing* find(const TargetChannel& bearer, Landing::State state);
  void drop(const Landing& landing) noexcept;
  void drop(const TargetChannel& bearer, Landing::State state) noexcept;
  /// The connection has gone. What it has handed on goes on without it.
  void forget(const TargetChannel& bearer) noexcept;
  /// Their operations may come again, though not before has_disowned() is false.
  void disown() noexcept;

  /// If it throws, nothing has changed.
  void admit(Range puts);
  void forget_below(Sequence floor);
  /// No other copy of it is wanted.
  [[nodiscard]] bool has_admitted(Sequence put) const { return admitted_.contains(put); }
  /// The first put from `bound` on that a device may have written, or none.
  [[nodiscard]] Sequence first_begun(Sequence bound) const { return begun_.first_from(bound); }

  /// It has ended with device_failed, and so may still be copied.
  void give_up(const Landing& landing) noexcept;
  /// Whether the device of such a landing has yet to catch up.
  [[nodiscard]] bool has_hung_put() noexcept;

  [[nodiscard]] bool empty() const { return all_.empty(); }
  [[nodiscard]] bool has_disowned() const;
  /// One has pins, and has yet to be given to the driver.
  [[nodiscard]] bool has_unstarted() const;
  /// Some of what this connection has brought may be among them.
  [[nodiscard]] bool has_work_of(const TargetChannel& channel) const;

 private:
  void forget_quiet_devices() noexcept;

  Regions& regions_;
  std::list<Landing> all_;               // Each has a buffer, so they are few.
  std::vector<const Device*> given_up_;  // It has room for the device of each of those.
  SequenceSet admitted_;
  SequenceSet begun_;  // The same, with those that were disowned.
};

}  // namespace stile::protocol
