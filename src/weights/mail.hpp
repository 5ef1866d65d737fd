// Sends messages, over an endpoint for each peer in use. Whatever fails is lost.
#pragma once

#include <map>

#include "stile/node.hpp"
#include "values/time.hpp"
#include "weights/messages.hpp"

namespace stile::weights {

class Mail {
 public:
  explicit Mail(Node& node) : node_(node) {}

  void send(const Letter& letter, Instant now);
  /// Closes the endpoints that are idle.
  void advance(Instant now);
  [[nodiscard]] Instant deadline() const { return routes_.empty() ? kNever : sweep_at_; }
  void close() { routes_.clear(); }

 private:
  struct Route {
    CompletionQueue completions;
    Endpoint endpoint;
    std::size_t unconfirmed = 0;
    Instant used_at{};
  };

  Node& node_;
  std::map<std::uint64_t, Route> routes_;  // By incarnation.
  Instant sweep_at_{};
};

}  // namespace stile::weights
