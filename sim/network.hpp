// Connections as TCP gives them: bytes in order, through a buffer of bounded size,
// until they stall or stop. Either can happen at any byte, and to one direction alone.
//
// Where the scenario has links, a Flow decides when bytes get across. Otherwise only latency does.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/ring.hpp"
#include "sim/fabric.hpp"
#include "sim/task.hpp"
#include "values/bytes.hpp"

namespace stile::sim {

/// What is wrong with a lane at present.
struct LaneCondition {
  std::array<Instant, 2> deaf_until{};  ///< By the side that receives nothing.
  Instant narrow_until{};               ///< Only small packets pass.
  Instant stalled_until{};              ///< Everything is held, and nothing lost.
  Instant dropping_until{};             ///< A connection that is used goes silent for good.
  Instant refused_until{};              ///< The target accepts no connection.
};

/// One end of a connection. As an actor, it takes in what is on its way there.
class Socket final : public Actor, Flow::Ends {
 public:
  Socket(World& world, const LaneCondition& condition, std::size_t lane, Side side, Socket& peer);

  /// What comes to this end comes over links.
  void lay(const Route& here, const Route& back);
  /// Is notified of every change.
  void watch(Task& task) { task_ = &task; }
  /// Sends our half of the handshake. `greeted` is called at this end when the peer's arrives.
  void greet();
  std::function<void()> greeted;

  [[nodiscard]] std::size_t room_bytes() const;
  [[nodiscard]] bool writable() const;
  void write(Bytes bytes);
  [[nodiscard]] std::size_t unread_bytes() const { return arrived_ - consumed_; }
  void read(MutableBytes into);
  /// When the peer wrote the last byte that has been read here.
  [[nodiscard]] Instant last_read_written_at() const { return last_read_written_at_; }
  /// The target has just put together its answer to a probe.
  void note_answer() { peer_.answer_written_at_ = world_.now(); }
  [[nodiscard]] Instant answer_written_at() const { return answer_written_at_; }
  /// What we have written may still arrive, or not; and the peer may never hear of it.
  void close();
  /// All that this end has to say is that it does not know the origin.
  void refuse() { refusing_ = true; }

  /// Both ends find the connection reset.
  void sever();
  /// Stalls at the next byte to be read, as if those after it had not arrived yet.
  void stall();
  /// Nothing more arrives until then.
  void hold_until(Instant until) { stalled_until_ = std::max(stalled_until_, until); }
  /// Ends a stall now. False if there is none.
  bool unstall();

  /// That which carries what is written here. Null where there are no links.
  [[nodiscard]] const Flow* outflow() const { return peer_.flow_.get(); }
  [[nodiscard]] std::size_t lane() const { return lane_; }
  [[nodiscard]] const LaneCondition& condition() const { return condition_; }
  [[nodiscard]] bool established() const { return established_; }
  [[nodiscard]] bool hung_up() const { return hung_up_; }
  /// A read would give an error or the end of the stream.
  [[nodiscard]] bool exhausted() const { return hung_up_ && unread_bytes() == 0; }
  [[nodiscard]] bool in_motion() const { return due() != kNever || peer_.due() != kNever; }

 private:
  struct Packet {
    enum class Kind : std::uint8_t { greeting, data, end } kind{};
    Instant at;
    std::uint64_t end = 0;  // In the stream.
  };

  struct Write {
    Instant at;
    std::uint64_t end = 0;
  };

  void act() override;
  void handle_delivered(std::uint64_t end) override;
  void handle_room() override;
  void handle_reset() override;
  void send_here(Packet::Kind kind, std::uint64_t end);
  void arrive(const Packet& packet);
  [[nodiscard]] bool is_lost(const Packet& packet);
  void deliver(const Packet& packet);
  void set_trap();
  void spring_trap();
  void hang_up();
  void note_lost_refusal();

  World& world_;
  const LaneCondition& condition_;
  const std::size_t lane_;
  const Side side_;
  Socket& peer_;
  Task* task_ = nullptr;

  // The stream that flows to this end. Counts are from its start.
  std::vector<std::byte> bytes_;  // Those up to `sent_`, back to `consumed_` at least.
  std::uint64_t sent_ = 0;
  std::uint64_t arrived_ = 0;
  std::uint64_t withheld_ = 0;  // What will have arrived once the stall is over.
  std::uint64_t consumed_ = 0;
  protocol::Ring<Write> writes_;  // Only towards the origin, and not yet read to their ends.
  Instant last_read_written_at_{};
  Instant answer_written_at_{};
  std::unique_ptr<Flow> flow_;
  protocol::Ring<Packet> packets_;
  Instant stalled_until_{};
  std::uint64_t trap_at_ = UINT64_MAX;

  bool established_ = false;
  bool hung_up_ = false;
  bool closed_ = false;
  bool refusing_ = false;
};

struct Connection {
  Connection(World& world, const LaneCondition& condition, std::size_t lane)
      : at_origin(world, condition, lane, Side::origin, at_target),
        at_target(world, condition, lane, Side::target, at_origin) {}

  Socket at_origin;
  Socket at_target;
};

class Network {
 public:
  explicit Network(World& world);

  /// The origin's end. `accept` gets the other when the handshake reaches it.
  [[nodiscard]] Socket& dial(std::size_t host, std::size_t lane,
                             std::function<void(Socket&)> accept);
  /// The way to that side, if there are links.
  [[nodiscard]] std::optional<Route> route(std::size_t host, std::size_t lane, Side to);
  /// Resets every connection of the lane.
  void sever(std::size_t lane);

  std::vector<LaneCondition> conditions;

 private:
  World& world_;
  std::optional<Fabric> fabric_;
  std::deque<Connection> connections_;
};

/// A system call that moves a list of slices, a stretch at a time, so that its
/// thread can be stopped in the middle of it.
template <typename Slice>
class SystemCall {
 public:
  explicit SystemCall(std::span<const Slice> slices) : slices_(slices), left_(total_size(slices)) {}

  /// Calls `copy(part, index of its slice)` for some of what the socket allows.
  /// False once the call has returned.
  template <typename Copy>
  bool advance(Random& random, std::size_t allowed_bytes, const Copy& copy) {
    const std::size_t possible = std::min(allowed_bytes, left_);
    const bool interrupted = possible > 1 && random.one_in(4);
    std::size_t count = interrupted ? random.between(1, possible - 1) : possible;
    moved_ += count;
    left_ -= count;
    while (count > 0) {
      const Slice rest = slices_[index_].subspan(offset_);
      const Slice part = rest.first(std::min(count, rest.size()));
      copy(part, index_);
      count -= part.size();
      offset_ = part.size() == rest.size() ? 0 : offset_ + part.size();
      index_ += part.size() == rest.size() ? 1 : 0;
    }
    return interrupted && !random.one_in(4);
  }

  [[nodiscard]] std::size_t moved_bytes() const { return moved_; }
  [[nodiscard]] bool complete() const { return left_ == 0; }

 private:
  std::span<const Slice> slices_;
  std::size_t left_;
  std::size_t moved_ = 0;
  std::size_t index_ = 0;
  std::size_t offset_ = 0;
};

}  // namespace stile::sim
