// One libfabric endpoint's stream to one process: a stile::Endpoint, and what is outstanding on it.
//
// Every part names that process as its owner, so Stile sends it nowhere else. Parts complete in the
// order of issue, so a tag need only name the peer: the part is the one at the front. An operation
// is issued as it is accepted, unless it must be held: behind a fence until the reads ahead of it
// have filled their buffers, or behind a probe, or until the process has no Leftovers, or for a
// StrayCheck.
#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "counter.hpp"
#include "cq.hpp"
#include "key_trials.hpp"
#include "lane_sets.hpp"
#include "operation.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

/// Where an endpoint's outcomes go. Any of them may be missing.
struct Audience {
  Use<Cq> queue;
  Use<Counter> reads;
  Use<Counter> writes;

  void tell(std::list<Outcome>& outcome) const;
  /// The queue decides if there is one: it names each operation that failed.
  [[nodiscard]] bool has_unread_error() const;
};

/// All of it needs the domain's lock. It must be retired before it is destroyed.
class Peer final : public Recipient {
 public:
  /// The address has the incarnation. Takes `connected`, if given, which that process has answered.
  Peer(Domain& domain, Address address, Endpoint* connected, const Audience& audience,
       KeyTrials& trials);

  [[nodiscard]] std::uint64_t process() const { return address_.incarnation; }
  /// With the lanes of every index that has stood for the process.
  [[nodiscard]] const Address& address() const { return address_; }
  void add_lanes(const Address& address);
  /// Ahead of the next operation, asks the process for the rest of its lanes.
  void learn_lanes() {
    learns_ = true;
    perhaps_its_name_.reset();
  }
  /// The same, if these turn out to be all that its name has room for.
  void learn_lanes_if_named_by(const Address& lanes);

  /// Asks whether the process is still there. One that is stuck cannot, and has no answer.
  void probe() noexcept;
  /// The same, but it goes on with whichever process answers, and so does the work that it holds.
  /// Unless that process is one to `shun`.
  void follow() noexcept;
  void shun(std::uint64_t process) { shunned_.insert(process); }
  [[nodiscard]] bool is_probing() const { return probe_.listing != nullptr; }
  [[nodiscard]] bool is_following() const { return follows_; }
  /// The process has not been lost, or has answered the last probe.
  [[nodiscard]] bool has_answered() const { return answered_; }
  /// New work needs an answer first. What a stuck one accepts just fails.
  [[nodiscard]] bool may_be_lost() const { return !answered_ && !stuck_; }

  [[nodiscard]] std::size_t outstanding() const { return operations_.size(); }
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_stuck() const { return stuck_.has_value(); }
  [[nodiscard]] bool is_clear() const { return !stuck_ && operations_.empty(); }
  /// Whether an operation has been reported as failed, since the last reset.
  [[nodiscard]] bool failed() const { return failed_; }
  /// From the process's last Peer, whose error has yet to be read.
  void inherit_failure();
  /// Needs nothing to be outstanding.
  void reset();

  /// If this throws, nothing was issued. Whatever else goes wrong is the operation's outcome.
  void accept(Operation&& operation);
  /// Cancels what is outstanding and frees its buffers. If this throws, it has not begun.
  void retire();
  /// The audience hears no more, and nothing more is issued.
  void abandon();

  /// Issues what need wait no longer, and reports what has ended.
  void advance() noexcept;
  /// Fails what is held.
  void give_up(const Error& error) noexcept;
  void complete(const Completion& completion) noexcept override;

 private:
  struct Probe final : Recipient {
    explicit Probe(Peer& sender) : peer(sender) {}
    using Recipient::tag;
    void complete(const Completion& completion) noexcept override { peer.end_probe(completion); }

    Peer& peer;
    std::unique_ptr<AddressText> listing;  ///< While one is outstanding.
  };

  /// For the StrayCheck of the first operation that is held.
  struct KeyQuestion final : Recipient {
    explicit KeyQuestion(Peer& sender) : peer(sender) {}
    using Recipient::tag;
    void complete(const Completion& completion) noexcept override { peer.heed_keys(completion); }

    Peer& peer;
    StrayCheck::Answer answer;
    bool is_open = false;
    bool is_wanted = false;  ///< Its operation has not failed meanwhile.
  };

  [[nodiscard]] Status pay_reset();
  [[nodiscard]] Status send_probe();
  void end_probe(const Completion& completion) noexcept;
  void fail_probe(const Error& error);
  [[nodiscard]] bool awaits_reads(const Operation& operation) const;
  [[nodiscard]] bool needs_a_probe() const;
  [[nodiscard]] bool check_for_strays(StrayCheck& check);
  void heed_keys(const Completion& completion) noexcept;
  [[nodiscard]] bool issue(Operation& operation);
  void stick(const Error& error);
  void report();
  [[nodiscard]] Errc outcome_of(const Completion& completion, bool had_an_owner) const;
  [[nodiscard]] Error explain(Errc code) const;
  [[nodiscard]] std::optional<Error> endpoint_error() const;

  Progress& progress_;
  Leftovers& leftovers_;
  KeyTrials& trials_;
  const Audience* audience_;
  Address address_;
  std::deque<Operation> operations_;
  Probe probe_{*this};
  KeyQuestion question_{*this};
  SentKeys sent_keys_;
  std::optional<Address> perhaps_its_name_;
  std::set<std::uint64_t> shunned_;
  Endpoint endpoint_;  // After all that can throw, since it may be taken from another.

  std::size_t released_ = 0;  // So many at the front are not held.
  std::size_t reading_ = 0;   // Of those, the reads and fetches.
  std::size_t held_fences_ = 0;
  std::size_t parts_ = 0;
  // The last trial when these were accepted. What they check, later work need not.
  std::uint64_t trial_at_fence_ = 0;
  std::uint64_t trial_at_operation_ = 0;

  std::optional<Error> stuck_;              // For whatever has not been issued.
  Leftovers::Clock::time_point failed_at_;  // When a part last did.
  bool answered_ = true;
  bool probed_ = false;  // For the first operation that is held.
  bool follows_ = false;
  bool learns_ = false;
  bool failed_ = false;
  bool a_part_has_failed_ = false;  // Since the last reset. A call may have met the error sooner.
  bool owes_reset_ = false;
  bool in_doubt_ = false;  // A part has failed, and nothing has succeeded since.
  bool retired_ = false;
};

}  // namespace stile::fabric
