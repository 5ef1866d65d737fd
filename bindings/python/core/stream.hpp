// An endpoint, and the memory that its outstanding operations use.
//
// Every operation is tagged, and completions come in the order of issue, so a queue
// matches them up. Any call takes in those that have arrived; no thread waits for them.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "batch.hpp"
#include "bell.hpp"
#include "stile/node.hpp"

namespace stile::python {

struct Outcome {
  bool done = false;
  std::uint64_t value = 0;
  std::optional<Error> error;
  std::uint64_t resets = 0;  ///< Up to this operation, and including it.
};

/// Operations that have failed since the last reset, when no caller has been told of any.
struct Loss {
  Error first_error;
  std::size_t operations = 0;
  std::weak_ptr<Outcome> last;
};

class Stream {
 public:
  Stream(Node& node, const Address& peer);
  explicit Stream(const std::function<Endpoint(const CompletionQueue&)>& connect)
      : endpoint_(connect(completions_)) {}

  [[nodiscard]] const Address& peer() const { return endpoint_.peer(); }

  // Each is accepted whole, or throws and has issued nothing.
  std::shared_ptr<Outcome> put(const Batch& batch);
  std::shared_ptr<Outcome> get(const Batch& batch);
  std::shared_ptr<Outcome> atomic(const Atomic& atomic);
  std::shared_ptr<Outcome> ping();
  std::shared_ptr<Outcome> flush();
  std::shared_ptr<Outcome> reset();

  void fence() { endpoint_.fence(); }
  [[nodiscard]] std::optional<Error> error() const { return endpoint_.error(); }
  void close();

  /// Null if everything has finished.
  [[nodiscard]] std::shared_ptr<Outcome> last_outstanding();
  [[nodiscard]] const std::optional<Loss>& loss();
  /// Errors stick, so a caller who is given one has heard of every failure up to the next reset.
  void note_heard();

  // For a caller to see, who has then heard.
  [[nodiscard]] std::optional<Error> tell_error();
  [[nodiscard]] std::optional<Error> tell_error(const Outcome& outcome);

  /// Settles what has completed, and lets go of its memory.
  void collect();
  /// Gives up the interpreter's lock meanwhile. False if the time ran out first.
  bool wait(const Outcome& outcome, std::chrono::nanoseconds timeout);

  /// An event loop needs both: the queue's descriptor says that there is something to
  /// collect, and its alarm that somebody else has.
  [[nodiscard]] int descriptor() const;
  Alarms& alarms() { return alarms_; }

 private:
  struct Pending {
    std::shared_ptr<Outcome> outcome = std::make_shared<Outcome>();
    std::vector<Memory> held;
    std::optional<Error> cause;  ///< Set if the endpoint has forgotten why this might fail.
  };

  template <typename Call>
  std::shared_ptr<Outcome> issue(Pending pending, const Call& call);
  [[nodiscard]] Error explain(const Pending& pending, Errc code) const;
  void note_failed(const std::shared_ptr<Outcome>& outcome);
  void remember_cause(const std::optional<Error>& error);

  std::uint64_t resets_ = 0;
  bool heard_ = false;
  std::optional<Loss> loss_;  // Never once `heard_`.
  Alarms alarms_;
  Doorbell doorbell_;
  CompletionQueue completions_{&doorbell_};
  std::deque<Pending> pending_;
  Endpoint endpoint_;  // Last, so that it closes before the memory goes.
};

}  // namespace stile::python
