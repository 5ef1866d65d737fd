// What all of a node's watches may ask, and what they know together of each machine.
//
// A question takes the place of a packet of work, and the fuller a link is, the more watches would
// ask across it. So how many leave is tied to what the node's paths are seen to carry:
//
// - A *routine* question follows a sign, and only keeps a verdict punctual. All watches together
//   ask one in twenty times a queue's delay, and one more for every few packets of work.
// - Any other follows something that is unanswered. Behind a queue it takes a token, and an answer
//   gives that back. So such questions neither pile up, nor go on being lost.
//
// Any thread may call, with a watch's lock held. Nothing here takes memory.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <mutex>
#include <optional>

#include "protocol/ids.hpp"
#include "protocol/tuning.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

class QuestionBudget {
 public:
  /// No longer one makes questions scarcer.
  static constexpr Duration kFullQueue = 300ms;

  /// What is known of the way to a machine.
  struct Way {
    Duration round_trip = Duration::max();  ///< The last, if it has been timed lately,
    Duration queue{};                       ///< and the part of it that distance does not explain.
    /// The kernel has met that queue too, and it has been losing packets.
    bool overflows = false;
    bool loses = false;    ///< That has been seen, and is not just assumed.
    bool answers = false;  ///< A datagram has come back from it.
    int losses = 0;        ///< The most questions in a row that it has lately lost.
    /// It has been asked ever since, and none of its processes has answered.
    Instant silent_since = kNever;
    int unanswered = 0;  ///< Questions, since then.
    Instant heard_at{};  ///< From any of its processes.
    /// It has lately carried so much that this many endpoints of each watch could dial unnoticed.
    int room_for_dials = 0;
  };
  struct Trip {
    /// No pause of a process can be in a connect.
    enum class Of : std::uint8_t { datagram, fabric_connect, fallback_connect };
    Of of{};
    unsigned lane = 0;
    Duration took{};  ///< Zero if it is unknown.
  };

  /// A watch has had its first member, or has lost its last.
  void count_watch(int change) { watches_.fetch_add(change, std::memory_order_relaxed); }
  [[nodiscard]] bool has_watches() const { return watches_.load(std::memory_order_relaxed) > 0; }
  /// So many packets of work have been answered.
  void note_carried(std::uint32_t packets) {
    if (has_watches()) unbooked_.fetch_add(packets, std::memory_order_relaxed);
  }
  /// So many of those were that machine's. It takes a lock, so they are told in batches.
  void note_load(PeerKey machine, std::uint32_t packets, Instant now);
  /// A datagram has come back, or TCP has connected.
  void note_trip(PeerKey machine, const Trip& trip, Instant now);
  /// Something was lost on a lane that has answered since.
  void note_loss(PeerKey machine, Instant sent_at, Instant now);
  /// An answer has come after so many questions that had none.
  void note_losses(PeerKey machine, int losses, Instant now);
  /// It has answered what was asked then, by TCP.
  void note_sign(PeerKey machine, Instant asked_at);
  /// One of its processes has answered nothing since then.
  void note_silence(PeerKey machine, Instant since, Instant now, bool asks_again = false);
  [[nodiscard]] Way way_to(PeerKey machine, Instant now);

  /// From a sign to a routine question, behind such a queue.
  [[nodiscard]] Duration gap(Duration queue, Instant now);
  // These are for questions that go into a queue.
  [[nodiscard]] bool allows(bool is_routine, Instant now);
  void spend(std::size_t questions);

 private:
  using Ticks = std::chrono::duration<std::uint16_t, std::ratio<1, 10'000>>;
  struct Machine {
    PeerKey key{};
    Instant used_at{};
    Instant timed_at{};
    Instant heard_at{};
    Instant late_since = kNever;  // When the first came, of answers that have all been late.
    Instant silent_since = kNever;
    Instant reported_at{};  // That silence.
    Duration round_trip{};
    Duration queue{};
    float losses = 0;
    float load = 0;       // Packets of work, lately,
    Instant loaded_at{};  // as of then.
    int unanswered = 0;
    Instant loss_seen_at{};  // The first of those that are remembered.
    std::uint8_t trips_to_forget_loss = 0;
    bool keeps_losing = false;
    std::bitset<kMaxLanes> late_lanes;
    unsigned clear_lane = 0;  // It was prompt while another was late,
    Instant clear_at{};       // and has not been late since.
    bool is_in_the_network = false;
    bool answers = false;
    std::array<Ticks, kMaxLanes> least{};  // Round trips, or zero.
  };
  using Set = std::array<Machine, 8>;

  [[nodiscard]] Set& set_of(PeerKey key) { return machines_[raw(key) % machines_.size()]; }
  [[nodiscard]] Machine* find(PeerKey key);
  /// It may take the place of the one that has been used least lately.
  [[nodiscard]] Machine& entry_for(PeerKey key, Instant now);
  /// The shortest that the trip could have been, unless there is no telling.
  [[nodiscard]] static std::optional<Duration> distance(Machine& machine, const Trip& trip,
                                                        Instant now);
  [[nodiscard]] static float load_of(const Machine& machine, Instant now);
  void book(Instant now);

  std::atomic<int> watches_{0};
  std::atomic<std::uint32_t> unbooked_{0};

  std::mutex mutex_;
  Instant booked_at_{};
  PeerKey late_machine_{};  // The last to answer very late,
  Instant late_at_{};       // and when.
  double carried_ = 0;      // Packets a second.
  double tokens_ = 0;
  double trips_ = 0;  // To any machine, lately.
  std::array<Set, 16> machines_;
};

}  // namespace stile::protocol
