// One direction of a TCP connection, much as Linux has it: slow start, Cubic's retreat and its
// growth on short paths, selective acknowledgements, a tail-loss probe, and a timeout that
// backs off. It carries counts of bytes, and leaves the bytes themselves to the Socket.
#pragma once

#include <cstdint>

#include "sim/link.hpp"

namespace stile::sim {

class Flow final : public Actor {
 public:
  class Ends {
   public:
    /// The receiver has the stream up to here. The first call, with zero, is the handshake.
    virtual void handle_delivered(std::uint64_t end) = 0;
    /// The sender's buffer has more room.
    virtual void handle_room() = 0;
    virtual void handle_reset() = 0;

   protected:
    ~Ends() = default;
  };

  Flow(World& world, const Route& there, const Route& back, Ends& ends);

  // At the sender. Bytes are counted from the start of the stream.
  void open();
  [[nodiscard]] std::size_t room_bytes() const;
  /// What epoll would say: there is enough room to be worth a wake-up.
  [[nodiscard]] bool writable() const;
  void write(std::size_t bytes);
  /// What has left may still arrive, and then a reset does.
  void abort();

  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] Instant acknowledged_at() const { return acknowledged_at_; }

  // At the receiver.
  /// It has room for the stream up to here. The sender knows at once.
  void allow(std::uint64_t end);
  /// The sender gives up.
  void refuse() { stopped_ = true; }

 private:
  static constexpr std::size_t kInitialWindow = 10;

  struct Segment {
    std::uint64_t end = 0;
    std::size_t bytes = 0;
    bool received = false;
  };
  struct Transmission {
    std::uint64_t segment = 0;
    Instant at;
    bool arrived = false;  // The sender looks only once a later acknowledgement has told it.
  };

  void act() override;
  void send_soon();
  void send_what_fits();
  [[nodiscard]] bool send_next();
  void transmit(std::uint64_t segment);
  void receive(const Packet& packet);
  void handle_ack(const Packet& ack);
  void observe_round_trip(Duration sample);
  void grow();
  void retreat();
  void time_out();
  void restart_timer();
  [[nodiscard]] Duration timeout() const;

  World& world_;
  Ends& ends_;
  Path there_;
  Path back_;

  // acknowledged_ <= cut_ <= written_, and cut_ <= allowed_.
  std::uint64_t written_ = 0;
  std::uint64_t allowed_ = 0;
  std::uint64_t cut_ = 0;
  std::uint64_t acknowledged_ = 0;
  protocol::Ring<Segment> segments_;  // From the first that the sender has no acknowledgement of.
  std::uint64_t expected_ = 0;        // The first that the receiver lacks.
  // Each of `segments_` is received, or in one of these two.
  protocol::Ring<Transmission> in_flight_;
  protocol::Ring<std::uint64_t> lost_;

  // In segments.
  std::size_t window_ = kInitialWindow;
  std::size_t threshold_ = SIZE_MAX;
  std::size_t window_before_timeout_ = 0;
  std::size_t acks_toward_growth_ = 0;
  bool window_was_full_ = false;
  std::uint64_t recovered_by_ = 0;  // Losses of transmissions before this have been answered.

  Duration round_trip_{};
  Duration variation_{};
  Instant sent_at_{};
  Instant acknowledged_at_{};
  Instant timer_at_ = kNever;
  bool tail_probed_ = false;
  unsigned timeouts_ = 0;  // In a row.
  bool stopped_ = false;
};

}  // namespace stile::sim
