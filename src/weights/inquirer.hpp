// Asks seeds for their reports, over one endpoint to each, whatever the number of names.
//
// An endpoint gets the seed's address as it was given, so the transport's own rule says whether a
// restarted process may answer for it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "stile/node.hpp"
#include "values/time.hpp"

namespace stile::weights {

struct Inquiry {
  std::optional<Status> outcome;  ///< Once it has ended.
  CallResult result;
  std::uint64_t process = 0;  ///< That answered.
};

class Inquirer {
 public:
  /// `doorbell` rings when advance() would end an inquiry.
  Inquirer(Node& node, Doorbell& doorbell) : node_(node), completions_(&doorbell) {}
  Inquirer(const Inquirer&) = delete;
  Inquirer& operator=(const Inquirer&) = delete;
  ~Inquirer() { close(); }

  [[nodiscard]] std::shared_ptr<const Inquiry> ask(const Address& seed, std::string_view name,
                                                   Instant now);
  /// Ends the inquiries that have, and closes the endpoints that are idle.
  void advance(Instant now);
  [[nodiscard]] Instant deadline() const { return routes_.empty() ? kNever : sweep_at_; }
  void close();

 private:
  struct Route {
    Endpoint endpoint;
    Instant used_at{};
  };
  struct Open {
    std::shared_ptr<Inquiry> inquiry;
    std::shared_ptr<Route> route;
  };

  Node& node_;
  CompletionQueue completions_;
  std::uint64_t next_tag_ = 0;
  std::map<std::uint64_t, Open> open_;
  std::map<std::string, std::shared_ptr<Route>> routes_;
  Instant sweep_at_{};
};

}  // namespace stile::weights
