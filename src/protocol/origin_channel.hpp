// One connection of one lane, as the origin sees it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/channel/buffer_use.hpp"
#include "protocol/channel/delivery_times.hpp"
#include "protocol/channel/flights.hpp"
#include "protocol/channel/frame_allowance.hpp"
#include "protocol/channel/last_heard.hpp"
#include "protocol/channel/origin_references.hpp"
#include "protocol/channel/pending_probe.hpp"
#include "protocol/channel/receive_buffer.hpp"
#include "protocol/channel/reply_meter.hpp"
#include "protocol/channel/send_buffer.hpp"
#include "protocol/channel/stream_progress.hpp"
#include "protocol/channel/suspicion.hpp"
#include "protocol/copy.hpp"
#include "protocol/dialer/dial.hpp"
#include "protocol/ids.hpp"
#include "protocol/silence_clock.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// Each mechanism keeps its state in a class of its own, most of them in channel/. Drivers own
/// `proved`, `own_wait`, `route`, `lender`, `priority`, `takes_lists` and `driver`. The rest is the
/// protocol's.
struct OriginChannel {
  enum class State : std::uint8_t {
    dialling,  ///< The driver is to connect. The hello is not yet written.
    greeting,  ///< Waiting for the welcome.
    up,
    closed,  ///< The driver is to hang up, and call Origin::handle_closed().
  };

  LaneId lane{};
  std::uint8_t stream = 0;  ///< Zero for the lane's own. Extra ones are numbered across all lanes.
  State state = State::dialling;
  bool welcomed : 1 = false;     ///< By what is now taken for the peer. It may have closed since.
  bool takes_lists : 1 = false;  ///< Both ends have agreed to them.
  Generation generation{};
  std::uint32_t debts_seen = 0;  ///< None of the node's first so many debts is unpaid on it.
  /// The same for connections that are known to cross the same links. Zero if nothing is known.
  std::uint32_t route = 0;
  Dial dial;
  void* driver = nullptr;
  Lender* lender = nullptr;  ///< If both ends have agreed to movers.
  Incarnation proved{};      ///< The one that its handshake has proved.

  // Health.
  [[no_unique_address]] LastHeard heard;
  ReportQuota reports;
  Priority priority = Priority::normal;  ///< As its frames are to name it.
  /// For so long, what the peer has said may have waited for our thread.
  std::chrono::duration<std::uint32_t, std::milli> own_wait{};
  SilenceClock::Arrivals arrivals;
  DeliveryTimes delivery;
  PendingProbe probe;
  Suspicion suspicion;
  std::uint16_t tcp_packets = 0;  ///< TcpState::packets, when it was last looked at.
  bool slow = false;              ///< It has long had far less than its share.

  // Work.
  bool invited = false;  ///< It may take from the queue until it finds nothing there.
  bool wakeup_queued = false;
  std::uint8_t unwritten_hello_bytes = 0;
  ReplyMeter replies;
  Flights flights;
  StreamProgress progress;

  // Bytes.
  SendBuffer output;
  BufferUse in_use;
  ReceiveBuffer input;
  std::vector<Copy> copies;  ///< Under way, from replies in `input`.
  FrameAllowance allowance;
  std::unique_ptr<OriginReferences> references;

  /// Its mover is reading replies.
  [[nodiscard]] bool is_pulling() const { return references && !references->pulls.empty(); }
  [[nodiscard]] bool is_extra() const { return stream != 0; }
  [[nodiscard]] bool is_up() const { return state == State::up; }
  /// As far as the driver has said.
  [[nodiscard]] bool has_connected() const {
    return state != State::dialling || heard.at() != Instant{};
  }
  /// When it was dialled, connected or said hello. Each step is a round trip from the next.
  [[nodiscard]] Instant last_step() const {
    return state != State::dialling ? dial.greeted_at() : std::max(dial.began_at(), heard.at());
  }
  /// Since when it has left a hello or a probe unanswered, or never. Until the socket has been
  /// offered the probe, or is full, the delay is our own.
  [[nodiscard]] Instant mute_since() const {
    if (!is_up()) return dial.began_at();
    return std::max({output.is_blocked() ? probe.wanted_at() : probe.sent_at(), heard.at(),
                     delivery.advanced_at()});
  }
  [[nodiscard]] bool is_closed() const { return state == State::closed; }
  /// What operators are told of it while it is up.
  [[nodiscard]] LaneState health() const {
    if (slow) return LaneState::slow;
    return is_silent() ? LaneState::silent : LaneState::up;
  }

  [[nodiscard]] std::size_t owed_bytes(Direction way) const {
    return way == Direction::in ? flights.reply_bytes()
                                : progress.composed_bytes() - progress.arrived_bytes();
  }
  /// All its work has arrived, though some may be unsettled behind what another lane has.
  [[nodiscard]] bool is_idle() const {
    return flights.empty() ||
           (flights.reply_bytes() == 0 && flights.back().end_bytes <= progress.arrived_bytes());
  }
  /// Its work waits behind bytes that a duplicate has overtaken.
  [[nodiscard]] bool sends_in_vain() const {
    return !flights.empty() &&
           progress.arrived_bytes() + flights.front().bytes < flights.front().end_bytes;
  }
  /// The latest of the flights that arrive if its stream does up to there, or null.
  [[nodiscard]] const Flight* last_to_arrive(std::uint64_t up_to_bytes) const {
    const Flight* last = nullptr;
    for (auto at = flights.head(); at != flights.tail() && flights[at].end_bytes <= up_to_bytes;
         ++at) {
      if (flights[at].end_bytes > progress.arrived_bytes()) last = &flights[at];
    }
    return last;
  }
  /// How much of its stream the socket had taken by then, at least.
  [[nodiscard]] std::uint64_t written_by(Instant then) const {
    if (progress.written_at() <= then) return progress.written_bytes();
    std::uint64_t bytes = 0;
    for (auto at = flights.head(); at != flights.tail() && flights[at].written_at <= then; ++at) {
      bytes = flights[at].end_bytes;
    }
    return bytes;
  }
  /// When the socket was offered the oldest bytes that have not arrived, or never.
  [[nodiscard]] Instant unarrived_since() const {
    if (progress.arrived_bytes() >= progress.composed_bytes() && !output.is_blocked())
      return kNever;
    for (auto at = flights.head(); at != flights.tail(); ++at) {
      if (flights[at].end_bytes > progress.arrived_bytes()) return flights[at].sent_at;
    }
    return output.is_blocked() || progress.written_bytes() > progress.arrived_bytes()
               ? progress.written_at()
               : kNever;
  }
  [[nodiscard]] const Flight* oldest_pull() const {
    for (auto at = flights.head(); at != flights.tail() && flights.reply_bytes() > 0; ++at) {
      if (flights[at].pulls()) return &flights[at];
    }
    return nullptr;
  }
  /// When the socket was offered the oldest gets that have not all been answered, or never.
  [[nodiscard]] Instant unreplied_since() const {
    const Flight* oldest = oldest_pull();
    return oldest != nullptr ? oldest->sent_at : kNever;
  }
  /// The earlier, or when a probe left that is not answered: it may be only answers that are lost.
  [[nodiscard]] Instant owed_since() const {
    return std::min({unarrived_since(), unreplied_since(), probe.sent_at()});
  }

  /// What it has written has waited for our own thread until now, whatever reports have said.
  void excuse_lag(Instant now) {
    delivery.excuse_until(now);
    suspicion.clear();
  }

  [[nodiscard]] bool is_silent() const { return suspicion.is_silent(); }
  [[nodiscard]] bool is_suspect() const { return suspicion.is_suspect(); }
};

}  // namespace stile::protocol
