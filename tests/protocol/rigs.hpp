// Drivers for an Origin, a Target, and the two together. Their sockets are vectors,
// and their clocks move only when told, so a test decides every byte's fate.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <map>

#include "frames.hpp"
#include "protocol/origin.hpp"
#include "protocol/target.hpp"
#include "recorded_calls.hpp"
#include "support/checks.hpp"

namespace stile::protocol {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// By how much the clocks move at a time.
inline constexpr Duration kStep = 100us;

/// One piece is worth a lane, so three pieces make a block that spans three lanes.
[[nodiscard]] inline Tuning small_pieces(bool send_ahead = true) {
  return {.send_ahead = send_ahead, .piece_bytes = kPieceBytes, .bundle_bytes = kPieceBytes};
}

/// One end of a connection.
template <typename Channel>
struct End {
  Channel* channel = nullptr;  ///< Null once it has hung up.
  unsigned lane = 0;
  Buffer unread;
  Buffer written;
  std::size_t room_bytes = SIZE_MAX;      ///< How much more its socket will take.
  bool trickled = false;                  ///< An origin's next read finds only part of a chunk.
  bool stalled = false;                   ///< On a NetworkRig, what an origin writes stays here.
  std::size_t readable_bytes = SIZE_MAX;  ///< How much more a target has time to read.
  bool challenged = false;                ///< As OriginRig::challenged, for this one alone.
  bool slow_to_copy = false;              ///< The test ends its copies.
  Lender* lender = nullptr;               ///< A target's.
  bool slow_to_close = false;             ///< It has a mover, and lasts until the test kills it.
  bool has_descriptor = false;            ///< An origin's.

  [[nodiscard]] bool is_closed() const { return channel == nullptr; }
  /// What it has written since this was last asked.
  Transcript take() { return Transcript(std::exchange(written, {})); }
};

using OriginEnd = End<OriginChannel>;
using TargetEnd = End<TargetChannel>;

class OriginRig {
 public:
  /// Three fabric lanes and a fallback, none dialled yet.
  /// It has a watch of its own, unless it is given one that outlives it.
  explicit OriginRig(const Tuning& tuning = small_pieces(), Watch* shared = nullptr);
  /// Brings the fabric lanes up without using a sequence number.
  void connect();

  // Nothing leaves before send().
  void put(unsigned first_slot, char fill, std::size_t length = kPieceBytes);
  void put_block(unsigned first_slot, char fill) { put(first_slot, fill, 3 * kPieceBytes); }
  void add(std::uint64_t tag) { origin.issue(atomic(tag)); }
  void release_add(std::uint64_t tag);
  void fetch_add(std::uint64_t tag);
  const Buffer& get(unsigned from_slot, std::size_t length, std::uint64_t tag);
  void send();

  void tell(OriginEnd& end, const Buffer& bytes);
  void tell(unsigned on_lane, const Buffer& bytes) { tell(lane(on_lane), bytes); }
  void kill(OriginEnd& end);
  void advance(Duration time);
  /// What the lookout does, and the endpoint when that wakes it. advance() calls this.
  void keep_watch();
  /// Serves this end, and then whichever are woken, a write each in turn.
  void run(OriginEnd* first = nullptr);
  void end_copy(OriginEnd& end);
  /// No path is late until a sibling has answered a probe that left after its timeout. So this
  /// answers each probe on `witness` with `report`, until `done`. False if that takes 10 ms.
  bool answer_probes(OriginEnd& witness, const Buffer& report, const std::function<bool()>& done);

  /// The lane's newest connection.
  [[nodiscard]] OriginEnd& lane(unsigned index);
  [[nodiscard]] std::size_t dials(unsigned index) const;
  /// The operations that have left on any lane since this was last asked, sorted.
  std::vector<std::uint64_t> take_sent();
  /// The tags of what has succeeded so far.
  [[nodiscard]] std::vector<std::uint64_t> succeeded();
  [[nodiscard]] std::vector<Errc> outcomes();
  [[nodiscard]] EndpointSnapshot state() const;

  const Tuning settings;
  Debts debts;
  QuestionBudget own_budget;
  Watch own_watch{kMaxLanes, own_budget};
  Watch& watch;
  Origin origin;
  Instant now = Instant{} + 1h;
  std::deque<OriginEnd> ends;  ///< In the order dialled.
  std::deque<Buffer> buffers;
  bool dials_every_lane = true;  ///< As after a ping.
  bool challenged = true;  ///< The peer speaks on new connections, so that they can say hello.
  /// The node has only so many for this endpoint, which then keeps to one lane.
  void limit_descriptors(std::size_t count);
  [[nodiscard]] Pressure pressure() const;
  /// How long a datagram that is sent now takes to come back by that lane. At first none does.
  std::function<std::optional<Duration>(unsigned lane)> echo = [](unsigned) {
    return std::nullopt;
  };
  void answer_datagrams(Watch::Lanes on_lanes, Duration round_trip = kStep);
  Incarnation answerer = kIncarnation;
  Duration lag{};  ///< As it says.
  std::size_t questions = 0;

 private:
  static Request atomic(std::uint64_t tag);
  [[nodiscard]] bool claim(OriginEnd& end);
  [[nodiscard]] std::size_t descriptors_in_use() const;
  [[nodiscard]] bool write(OriginEnd& end);
  void read(OriginEnd& end);

  std::optional<std::size_t> descriptors_;
  std::multimap<Instant, Watch::Answer> answers_;
};

class TargetRig : Regions, StagingBudget, Sockets, BootClock {
 public:
  explicit TargetRig(const Tuning& tuning = small_pieces());

  /// The next hello that the origin would send on this lane.
  [[nodiscard]] wire::Hello hello(unsigned lane);
  TargetEnd& greet(const wire::Hello& greeting);
  /// The same, and throws the welcome away.
  TargetEnd& connect(unsigned lane);

  void tell(TargetEnd& end, const Buffer& bytes);
  void kill(TargetEnd& end);
  void advance(Duration time);
  void run(TargetEnd* first = nullptr);

  // The two halves of a read, for what must happen in between.
  [[nodiscard]] std::span<const MutableBytes> begin_read(TargetEnd& end);
  std::size_t end_read(TargetEnd& end, std::span<const MutableBytes> slices);
  void end_copy(TargetEnd& end);

  [[nodiscard]] std::uint64_t counter() const { return words_[0]; }
  [[nodiscard]] MutableBytes memory() { return std::as_writable_bytes(std::span(words_)); }
  [[nodiscard]] Buffer contents(unsigned of_slot);
  [[nodiscard]] bool holds(unsigned in_slot, char fill) {
    return contents(in_slot) == filled(kPieceBytes, fill);
  }
  [[nodiscard]] bool untouched(unsigned in_slot) { return holds(in_slot, 0); }
  [[nodiscard]] OriginSnapshot state() const;

  RegionView region;
  RecordedCalls calls;
  int pins = 0;
  int free_buffers = 0;  ///< For landings, of two pieces each. Below zero, the device has failed.
  std::size_t node_budget_bytes = SIZE_MAX;
  std::size_t borrowed_bytes = 0;
  bool asleep = false;  ///< Its threads get no time.
  Instant now = Instant{} + 1h;
  std::function<void()> on_clock = [] {};  ///< Runs ahead of each reading.
  std::deque<TargetEnd> ends;
  const Tuning settings;
  Target target;

 private:
  RegionView* pin(RegionKey key) override;
  void unpin(RegionView& /*region*/, bool /*signalled*/) override { --pins; }
  tl::expected<std::unique_ptr<LandingBuffer>, Errc> take_buffer(Device& device) override;
  bool borrow(std::size_t bytes) override;
  void repay(std::size_t bytes) override { borrowed_bytes -= bytes; }
  std::size_t unread_bytes(const TargetChannel& channel) override;
  Lender* lender(const TargetChannel& channel) override {
    return static_cast<const TargetEnd*>(channel.driver)->lender;
  }
  Duration boot_time() override {
    on_clock();
    return now.time_since_epoch();
  }
  void serve(TargetEnd& end);

  std::vector<std::uint64_t> words_;
  std::map<unsigned, Generation> generations_;
};

/// An origin and a target, with the fabric lanes up.
class PairRig {
 public:
  explicit PairRig(const Tuning& tuning = small_pieces(), Refusals refusals = Refusals::stick);

  /// Carries bytes both ways until none are left but those of stalled connections.
  void carry();
  void send();
  void advance(Duration time);
  /// The origin's bytes on the lane's present connection stop arriving.
  void stall(unsigned lane) { path(from.lane(lane)).stalled = true; }
  void resume_all();
  /// The lane's present connection ends, at both ends, with what was on the way.
  void kill(unsigned lane);

  OriginRig from;
  TargetRig to;
  bool stall_new_connections = false;  ///< After their hello.

 private:
  struct Path {
    TargetEnd* far = nullptr;
    bool stalled = false;
  };

  Path& path(OriginEnd& near) { return paths_[&near]; }
  bool carry(OriginEnd& near);

  std::map<OriginEnd*, Path> paths_;
};

}  // namespace stile::protocol
