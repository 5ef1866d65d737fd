// Links that have a rate, and the way that one connection's packets take through them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "protocol/ring.hpp"
#include "sim/world.hpp"

namespace stile::sim {

/// One direction of a port: a queue, first in, first out, that drops what does not fit.
/// Every connection through the port shares it.
class Link {
 public:
  /// A `handicap` outlives the link.
  Link(World& world, std::uint64_t bytes_per_second, const Handicap* handicap)
      : world_(world), bytes_per_second_(bytes_per_second), handicap_(handicap) {}

  struct Passage {
    Instant starts;  ///< When its first byte leaves,
    Instant ends;    ///< and when its last byte is out of the link's far end.
  };
  /// Nothing, if the packet is dropped.
  [[nodiscard]] std::optional<Passage> admit(std::size_t bytes, bool droppable);

 private:
  World& world_;
  const std::uint64_t bytes_per_second_;
  const Handicap* handicap_;
  Instant free_at_{};
};

/// From the sender's link to the receiver's, through a switch that is never in the way.
struct Route {
  Link* out = nullptr;
  Link* in = nullptr;
  Duration latency{};
  const Instant* deaf_until = nullptr;  ///< Until then, everything is lost.
};

struct Packet {
  std::uint64_t transmission = 0;
  std::uint64_t segment = 0;
  std::size_t bytes = 0;
  bool reset = false;  ///< A reset is never lost, since the next packet would provoke another.
  Instant first_link_ends{};
};

/// Packets that take one route. Those that arrive do so in order.
class Path {
 public:
  using Sink = std::function<void(const Packet&)>;

  Path(World& world, const Route& route, Sink arrive);
  void send(Packet packet);

 private:
  /// Keeps each packet until its time.
  class Leg final : public Actor {
   public:
    Leg(World& world, Sink sink) : world_(world), sink_(std::move(sink)) {}
    void push(Instant at, const Packet& packet);
    [[nodiscard]] bool empty() const { return packets_.empty(); }

   private:
    struct Timed {
      Instant at;
      Packet packet;
    };
    void act() override;

    World& world_;
    const Sink sink_;
    protocol::Ring<Timed> packets_;
  };

  void cross_switch(const Packet& packet);

  World& world_;
  const Route route_;
  Leg to_switch_;
  Leg to_receiver_;
};

}  // namespace stile::sim
