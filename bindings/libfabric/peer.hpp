// One libfabric endpoint's operations on one peer: a stile::Endpoint, and what is outstanding on
// it.
//
// Parts complete in the order of issue, so a tag need only name the peer: the part is the one at
// the front. An operation is issued as it is accepted, unless it must be held: behind a fence
// until the reads ahead of it have filled their buffers, until the node has said
// who it is (see PeerTable), until the Order lets it go, or until it has no Leftovers.
#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>

#include "counter.hpp"
#include "cq.hpp"
#include "operation.hpp"
#include "order.hpp"
#include "spellings.hpp"
#include "stile/endpoint.hpp"
#include "stile/node.hpp"

namespace stile::fabric {

class PeerTable;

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
class Peer final : public Recipient, public Waiter, public std::enable_shared_from_this<Peer> {
 public:
  Peer(Domain& domain, PeerTable& table, const Address& address, const Audience& audience);

  /// All the lanes that its node is known to have. A stranger's is just an address.
  [[nodiscard]] const NodeName& name() const { return name_; }
  void set_name(NodeName name) noexcept;
  /// The last incarnation that its name had, where work of its endpoint may yet land.
  [[nodiscard]] std::uint64_t last_run() const { return last_run_; }
  /// The lanes that its node last told of, if it was reached at one of them.
  [[nodiscard]] const std::optional<Address>& told() const { return told_; }
  /// What its node last said of itself, wherever it was reached.
  [[nodiscard]] const std::shared_ptr<const NodeName>& listed() const { return listed_; }
  void set_listed(const std::shared_ptr<const NodeName>& listed) noexcept { listed_ = listed; }
  /// What it goes by now.
  [[nodiscard]] const Address& address() const { return address_; }
  /// What its endpoint was last given: that, or a lone lane from which it has learnt more.
  [[nodiscard]] const Address& given() const { return given_; }
  /// Its endpoint has all the lanes that its node told of.
  [[nodiscard]] bool has_every_lane() const;
  /// And no others. Behind a relay or a selection, a standby that has taken over cannot be told
  /// from a successor.
  [[nodiscard]] bool can_tell_a_successor() const;
  /// For the operation that is about to be accepted: takes up the lanes of its address.
  void go_by(const Address& address);

  /// Its node has not answered since it was made or reset.
  [[nodiscard]] bool is_stranger() const { return stranger_; }
  /// It has been reset, and has had nothing to do since.
  [[nodiscard]] bool is_resting() const { return owes_reset_ && !stuck_ && operations_.empty(); }
  /// It has issued something that has yet to be reported.
  [[nodiscard]] bool is_busy() const { return released_ > 0; }
  [[nodiscard]] bool is_asking() const { return question_ == Question::sent; }
  [[nodiscard]] bool is_retired() const { return retired_; }
  [[nodiscard]] bool holds_a_fence() const { return held_fences_ > 0; }

  [[nodiscard]] std::size_t outstanding() const { return operations_.size(); }
  [[nodiscard]] bool has_room() const;
  /// Whether an operation has been reported as failed, since the last reset.
  [[nodiscard]] bool failed() const { return failed_; }
  /// Needs nothing to be outstanding.
  void reset();
  /// Makes it a stranger again, unless it has failed or has something under way.
  void ask_again();
  /// One that is resting asks its node though it has no work. It rests on if nobody answers.
  void ask_alone();

  /// If this throws, nothing was issued. Whatever else goes wrong is the operation's outcome.
  void accept(Operation&& operation);
  /// Cancels what is outstanding and frees its buffers. If this throws, it has not begun.
  void retire();
  /// The audience hears no more, and nothing more is issued.
  void abandon();
  /// Takes over the lanes, the failure and the operations of one that is not busy, and hangs that
  /// up. If this throws, it has taken only the lanes. Call advance() afterwards.
  void absorb(Peer& other);
  /// Retires one that has nothing outstanding, without waiting. It must be kept while it is asking.
  void hang_up();

  /// Issues what need wait no longer, and reports what has ended.
  void advance() noexcept;
  /// Fails what is held.
  void give_up(const Error& error) noexcept;
  void complete(const Completion& completion) noexcept override;
  void remind() noexcept override;

 private:
  /// Hears the node's address, which a stranger asks for, and a Peer ahead of the Leftovers'
  /// resets or while it waits for the Order.
  struct Scout final : Recipient {
    explicit Scout(Peer& sender) : peer(sender) {}
    using Recipient::tag;
    void complete(const Completion& completion) noexcept override;

    Peer& peer;
    std::unique_ptr<std::array<char, Endpoint::kAddressBytes>> answer;
  };
  enum class Question : std::uint8_t { none, sent, answered };

  [[nodiscard]] bool has_learnt() const;
  [[nodiscard]] bool has_learnt_more_than(const Address& address) const;
  [[nodiscard]] Status ask();
  void meet(std::string_view answer);
  void change_endpoints();
  [[nodiscard]] bool is_cancelled();
  void drop_needless_question();
  [[nodiscard]] bool awaits_reads(const Operation& operation) const;
  [[nodiscard]] bool awaits_leftovers();
  [[nodiscard]] bool issue(Operation& operation);
  void stick(const Error& error);
  void fail_unanswered(const Error& error);
  void report();
  [[nodiscard]] Error explain(Errc code) const;
  [[nodiscard]] std::optional<Error> endpoint_error() const;

  Node& node_;
  PeerTable& table_;
  Order& order_;
  Progress& progress_;
  Leftovers& leftovers_;
  const Audience* audience_;
  NodeName name_;
  std::uint64_t last_run_ = 0;
  std::optional<Address> told_;
  std::shared_ptr<const NodeName> listed_;
  Address address_;
  Address given_;
  Endpoint endpoint_;
  Scout scout_{*this};

  std::deque<Operation> operations_;
  std::size_t released_ = 0;  // So many at the front are not held.
  std::size_t reading_ = 0;   // Of those, the reads and fetches.
  std::size_t held_fences_ = 0;
  std::size_t parts_ = 0;
  std::uint64_t cleared_edition_ = 0;  // Of the leftovers, when none was for this node.

  std::optional<Error> stuck_;          // For whatever has not been issued.
  Question question_ = Question::none;  // For the first operation that is held.
  bool stranger_ = true;
  bool failed_ = false;
  bool a_part_has_failed_ = false;  // Since the last reset. A call may have met the error sooner.
  bool asks_again_ = false;         // Its question was under way already, and may be about to fail.
  bool owes_reset_ = false;
  bool in_doubt_ = false;  // A part has failed, and none has succeeded since.
  bool retired_ = false;
};

}  // namespace stile::fabric
