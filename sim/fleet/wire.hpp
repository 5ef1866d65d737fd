// One machine behind a link that passes only so many packets a second, and TCP over that.
//
// Unlike sim/flow.hpp it is for short connections, and counts every packet: SYNs, bare
// acknowledgements and resets too.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "sim/clock.hpp"
#include "sim/random.hpp"

namespace stile::fleet {

using namespace std::chrono_literals;
using Action = std::function<void()>;
using Buffer = std::vector<std::byte>;

class Events {
 public:
  [[nodiscard]] Instant now() const { return now_; }
  void at(Instant time, Action action) { due_.emplace(std::max(time, now_), std::move(action)); }
  void run_until(Instant end);

 private:
  Instant now_ = sim::Clock::kStart;
  std::multimap<Instant, Action> due_;
};

enum class Way : std::uint8_t { out, back };

/// The way out has a queue, which drops what does not fit.
class Wire {
 public:
  Wire(Events& events, sim::Random& random) : events_(events), random_(random) {}

  /// So many `packets` pass, or are lost, together.
  void send(Way way, Action arrive, int packets = 1);
  [[nodiscard]] Events& events() const { return events_; }

  Duration packet_time{};
  Duration longest_queue{};
  Duration latency{};
  Wire* reverse = nullptr;  ///< Its way out is the way back, which otherwise has no queue.
  bool is_cut = false;
  std::uint64_t passed = 0;  ///< On the way out.

 private:
  Events& events_;
  sim::Random& random_;
  Instant free_at_{};
};

/// Its timeouts are Linux's.
class Tcp : public std::enable_shared_from_this<Tcp> {
 public:
  struct Handlers {
    std::function<void(Duration round_trip)> connected;
    std::function<void(Way, const Buffer&)> delivered;
    std::function<void(Way)> reset;  ///< By a packet that went that way.
  };

  /// One that `is_dead` loses all its packets.
  Tcp(Wire& wire, bool is_dead, Handlers handlers)
      : wire_(wire), is_dead_(is_dead), handlers_(std::move(handlers)) {}

  void dial(Duration timeout = 1s);
  void write(Way way, Buffer bytes, int packets = 1);
  /// The end that writes that way resets it.
  void abort(Way way);

 private:
  struct Segment {
    Buffer bytes;
    int packets = 1;
    Instant sent_at{};  // Never, once it has been repeated.
  };
  /// What one end writes, and how far the other has got with it.
  struct Stream {
    std::vector<Segment> segments;
    std::vector<bool> arrived;
    std::size_t acknowledged = 0;
    std::size_t delivered = 0;
    Duration round_trip{};
    int timeouts = 0;
    std::uint64_t timer = 0;
    bool is_owed_an_ack = false;
    bool is_closed = false;  // At the end that writes it.
  };
  static constexpr std::size_t kBare = SIZE_MAX;

  [[nodiscard]] Stream& stream(Way way) { return streams_.at(static_cast<std::size_t>(way)); }
  void send(Way way, Action arrive, int packets = 1);
  void accept(Instant dialled_at, Duration timeout);
  void transmit(Way way, std::size_t segment);
  void receive(Way way, std::size_t segment, std::size_t acknowledged);
  void handle_ack(Way way, std::size_t acknowledged);
  void start_timer(Way way);
  void send_reset(Way way);

  Wire& wire_;
  const bool is_dead_;
  Handlers handlers_;
  std::array<Stream, 2> streams_;
  bool is_connected_ = false;
  bool is_accepting_ = false;  // The far end has had a SYN,
  bool is_accepted_ = false;   // and something since.
};

}  // namespace stile::fleet
