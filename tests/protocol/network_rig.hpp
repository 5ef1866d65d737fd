// An origin and a target with a network between them, on which bytes take time.
#pragma once

#include <array>

#include "rigs.hpp"

namespace stile::protocol {

/// The usual sizes, at a sixteenth.
[[nodiscard]] inline Tuning miniature() {
  return {.piece_bytes = kPieceBytes,
          .bundle_bytes = 4 * kPieceBytes,
          .opening_bytes = 32 * kPieceBytes,
          .window_bytes = 128 * kPieceBytes};
}

class NetworkRig {
 public:
  static constexpr std::size_t kBlockBytes = 32 * kPieceBytes;
  static constexpr Rate kUsualRate{40'000'000};

  /// One lane's path.
  struct Link {
    Rate rate = kUsualRate;
    Rate back_rate = kFastestLane;
    Duration delay{};  ///< Each way.
    bool stalled = false;
    bool mute = false;  ///< Nothing comes back.
  };

  /// The fabric lanes are up, over links with this delay.
  explicit NetworkRig(Duration delay = {}, const Tuning& tuning = miniature());
  struct Unmet {};
  /// No lane has been dialled.
  NetworkRig(Unmet, Duration delay) : from(miniature()), to(miniature()) {
    for (Link& link : links) link.delay = delay;
    carry_datagrams();
  }

  void advance(Duration time);
  /// Advances until the origin is idle, or for ten seconds. Returns how long that took.
  Duration drain();
  /// Issues blocks, each followed by a fence and an add.
  void hand_off(unsigned blocks = 1, std::size_t block_bytes = kBlockBytes);
  /// Keeps a train going for so long. Returns what reached the target meanwhile.
  Rate stream(Duration time);

  void set_rates(Rate rate);
  [[nodiscard]] std::uint64_t sent_bytes(unsigned lane) const;
  [[nodiscard]] LaneSnapshot lane(unsigned index) const { return from.state().lanes.at(index); }
  [[nodiscard]] const Counters& counters() const { return from.origin.counters(); }

  OriginRig from;
  TargetRig to;
  std::array<Link, 4> links;
  std::uint64_t handoffs = 0;
  std::size_t socket_bytes = kBlockBytes / 2;  ///< What each of the origin's holds.
  bool origin_reads = true;
  Duration drift{};  ///< What the target's clock gains in each step.

 private:
  using Flying = std::deque<std::pair<Instant, Buffer>>;
  struct Connection {
    TargetEnd* far = nullptr;
    Flying out;
    Flying back;
  };

  void carry_datagrams();
  void carry_out(OriginEnd& near, Connection& connection);
  void carry_back(OriginEnd& near, Connection& connection);
  void put_on_link(Buffer& written, Rate rate, Duration delay, Flying& flying) const;
  [[nodiscard]] Buffer land(Flying& flying) const;

  std::deque<Connection> connections_;  // One for each of from.ends.
};

}  // namespace stile::protocol
