// What senders and receivers say to each other besides blocks, all of it by
// remote atomics on two regions that every process has:
//
//     inbox:   shared counter | a Request for each process | each pair's first ring
//     outbox:  a Grant for each process
//
// Mailboxes belong to processes, not nodes, since a stalled lane may deliver a
// dead process's words after those of its successor.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// How a sender asks for a fresh ring. It writes `serial` last, behind a fence.
struct Request {
  std::uint64_t serial;  ///< Counts its requests. The first ring needs none, and is number 0.
  std::uint64_t first_block;
  std::uint64_t outbox_key;
  /// Goes up while the sender waits for the receiver and has nothing in flight.
  /// Without that it would never learn that the receiver has died.
  std::uint64_t nudges;
};

/// What a receiver answers.
struct Grant {
  std::uint64_t ring_key;
  /// The ring's serial, above the count of slots returned. One word, so that
  /// the count of an old ring is never taken for that of a new one.
  std::uint64_t credit;
  /// Set by a process that has taken a crashed one's place.
  std::uint64_t greeting;
  std::uint64_t mirror_key;  ///< If the ring's slots are on a GPU.
};

inline constexpr unsigned kReturnedBits = 40;

inline constexpr std::size_t kSharedCounterOffset = 0;
[[nodiscard]] constexpr std::size_t request_offset(std::size_t sender) {
  return 64 + sender * sizeof(Request);
}
[[nodiscard]] inline std::size_t first_rings_offset(const Plan& plan) {
  return (request_offset(plan.lives.size()) + 63) / 64 * 64;
}
[[nodiscard]] constexpr std::size_t grant_offset(std::size_t receiver) {
  return receiver * sizeof(Grant);
}

/// What a process publishes about itself.
struct Card {
  ProcessId process = 0;
  RegionKey inbox{};
  RegionKey outbox{};  ///< Random, so it also seeds the data that the process sends.
  RegionKey mirror{};  ///< The inbox's, if the slots are on a GPU.
};

void publish_card(const Station& station, const Card& card);

/// Keeps asking until `timeout` has run out.
[[nodiscard]] Result<Card> find_card(const Station& station, NodeId node, Time timeout);

}  // namespace stile::bench::replay
