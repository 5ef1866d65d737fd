// An endpoint, and the memory that its outstanding operations use.
//
// Every operation is tagged with its number, and completions come in the order of issue, so a
// queue matches them up. Any call takes in those that have arrived; no thread waits for them.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "batch.hpp"
#include "bell.hpp"
#include "stile/node.hpp"

namespace stile::python {

/// The caller makes it, so that nothing is left to allocate once the operation is accepted.
struct Outcome {
  bool done = false;
  std::uint64_t value = 0;
  std::optional<Error> error;
  std::uint64_t number = 0;  ///< Of operations that the endpoint had accepted before it.
  std::uint64_t resets = 0;  ///< Up to this operation, and including it.
};

using SharedOutcome = std::shared_ptr<Outcome>;

/// Operations that have failed since the last reset, when no caller has been told of any.
struct Loss {
  Error error;  ///< The first, unless that is a rejection and a later one may have been applied.
  bool only_cancelled = false;  ///< By closing: nothing had gone wrong.
  bool logged = false;          ///< Which tells no caller.
  std::size_t operations = 0;
  std::weak_ptr<Outcome> last;
};

class Stream {
 public:
  Stream(Node& node, const Address& peer, std::shared_ptr<Bell> bell);
  Stream(const std::function<Endpoint(const CompletionQueue&)>& connect, std::shared_ptr<Bell> bell)
      : bell_(std::move(bell)), endpoint_(connect(completions_)) {}

  [[nodiscard]] const Address& peer() const { return endpoint_.peer(); }

  // Each is accepted whole, or throws and has issued nothing.
  void put(SharedOutcome outcome, const Batch& batch);
  void get(SharedOutcome outcome, const Batch& batch);
  void atomic(SharedOutcome outcome, const Atomic& atomic);
  void notify(SharedOutcome outcome, const Memory& data);
  void ping(SharedOutcome outcome);
  void flush(SharedOutcome outcome);
  void reset(SharedOutcome outcome);

  void fence();
  [[nodiscard]] Status set_priority(Priority priority) { return endpoint_.set_priority(priority); }
  [[nodiscard]] Priority priority() const { return endpoint_.priority(); }
  [[nodiscard]] std::optional<Error> error() const { return endpoint_.error(); }
  void close();

  /// Null if everything has finished.
  [[nodiscard]] SharedOutcome last_outstanding();
  /// The number of the notification that waits for room at the peer, if one does.
  [[nodiscard]] std::optional<std::uint64_t> held_at();
  [[nodiscard]] std::optional<Loss>& loss();
  /// Errors stick, so a caller who is given one has heard of every failure up to the next reset.
  void note_heard();

  // For a caller to see, who has then heard.
  [[nodiscard]] std::optional<Error> tell_error();
  [[nodiscard]] std::uint64_t value_or_throw(const Outcome& outcome);

  /// Settles what has completed, and lets go of its memory. If it throws, nothing is lost.
  void collect();
  /// Gives up the interpreter's lock meanwhile. False if the time ran out first.
  bool wait(const Outcome& outcome, std::chrono::nanoseconds timeout);
  /// From now on completions also ring the node's bell, which event loops can watch.
  void ring_bell() const { completions_.also_ring(bell_->doorbell()); }

 private:
  enum class Order : std::uint8_t {
    free,     ///< It may overtake whatever is not fenced before it.
    release,  ///< It is applied only if all before it was.
    summary,  ///< It changes nothing, and only speaks for all before it.
  };

  struct Pending {
    SharedOutcome outcome;
    Order order = Order::free;
    std::vector<Memory> held;
    std::uint64_t fences = 0;    ///< Before it.
    std::optional<Error> cause;  ///< Set if the endpoint has forgotten why this might fail.
  };

  /// The last operation that the target refused.
  struct Rejection {
    std::uint64_t resets;
    std::uint64_t fences;
    std::optional<Error> doubt;  ///< Set once an operation that may have overtaken it has ended.
  };

  template <typename Call>
  void issue(Pending pending, const Call& call);
  void settle(const Pending& pending, const Completion& completion);
  [[nodiscard]] Error explain(const Pending& pending, Errc code);
  void note_failed(const Pending& pending);
  void remember_cause(const std::optional<Error>& error);

  std::uint64_t issued_ = 0;
  std::uint64_t fences_ = 0;
  std::uint64_t resets_ = 0;
  bool heard_ = false;
  std::optional<Loss> loss_;  // Never once `heard_`.
  std::optional<Rejection> rejection_;
  std::optional<std::uint64_t> device_failed_after_resets_;
  std::array<Completion, 8> arrived_;
  std::span<const Completion> unsettled_;  // The end of `arrived_`.
  std::shared_ptr<Bell> bell_;
  Doorbell doorbell_;
  CompletionQueue completions_{&doorbell_};
  std::deque<Pending> pending_;
  Endpoint endpoint_;  // Last, so that it closes before the memory goes.
};

}  // namespace stile::python
