// One libfabric endpoint's operations on one peer: a stile::Endpoint, and what is outstanding on
// it.
//
// A libfabric operation is one or more of Stile's, its parts. They complete in the order
// of issue, so a tag need only name the peer: the part is the one at the front.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "counter.hpp"
#include "cq.hpp"
#include "outcome.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

/// Where an endpoint's outcomes go. Any of them may be missing.
struct Audience {
  Use<Cq> queue;
  Use<Counter> reads;
  Use<Counter> writes;

  void tell(const Outcome& outcome) const;
  /// The queue decides if there is one: it names each operation that failed.
  [[nodiscard]] bool has_unread_error() const;
};

/// All of it needs the domain's lock.
class Peer {
 public:
  Peer(Domain& domain, const Address& address, const Audience& audience);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  /// Cancels what is outstanding, and tells the audience.
  ~Peer();

  [[nodiscard]] const Address& address() const { return endpoint_.peer(); }
  [[nodiscard]] std::size_t outstanding() const { return operations_.size(); }
  /// Whether an operation has been reported as failed, since the last reset.
  [[nodiscard]] bool failed() const { return failed_; }
  void reset();

  /// An operation is begin(), its parts, and end(). None of them can be refused:
  /// whatever goes wrong is the operation's outcome.
  void begin(const Outcome& outcome, bool fenced);
  void put(std::span<const std::byte> from, RemoteAddress to, bool copy);
  void get(std::span<std::byte> into, RemoteAddress from);
  void atomic(const Atomic& atomic, void* result);
  void end();

  void complete(const Completion& completion);

 private:
  struct Operation {
    Outcome outcome;
    std::size_t parts = 0;  ///< That have not completed.
    bool refused = false;   ///< Some were not issued, because an error had stuck.
  };
  struct Part {
    void* result = nullptr;
    Width width{};
    std::vector<std::byte> copy{};
  };

  [[nodiscard]] Tag tag();
  void track(const Status& issued, Part part);
  [[nodiscard]] Error explain(Errc code) const;

  Progress& progress_;
  const Audience& audience_;
  Endpoint endpoint_;
  std::deque<Operation> operations_;
  std::deque<Part> parts_;
  bool failed_ = false;
};

}  // namespace stile::fabric
