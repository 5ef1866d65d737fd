// Which Peer each index of a libfabric endpoint leads to.
//
// Two indices may lead to one node, and a fence must order what went through either. Their text
// need not show it. So a Peer starts as a stranger, which holds its operations and asks its node
// for all of its lanes, and for its incarnation. The answer shows which other Peers are that node,
// and they become one, with what they hold in the order of posting. A stranger has issued nothing,
// so it has passed nothing by then. Nor may it be passed. A Peer that it resembles waits for its
// answer, and shares its failure if none comes. If it might be anyone, every fence waits.
//
// Ports change hands when a node restarts. So after a failure, all of this is found out again.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "peer.hpp"

namespace stile::fabric {

/// All of it needs the domain's lock. Any collect() may make two of its Peers one.
class PeerTable {
 public:
  PeerTable(Domain& domain, const Audience& audience) : domain_(domain), audience_(audience) {}
  PeerTable(const PeerTable&) = delete;
  PeerTable& operator=(const PeerTable&) = delete;

  /// Where an operation on that index goes, until the next collect(). Null if it must wait.
  [[nodiscard]] Peer* find(fi_addr_t index, const Spelling& spelling);
  /// If this throws, nothing was issued.
  void post(Peer& peer, Operation&& operation);

  /// A stranger's node has answered.
  void introduce(Peer& stranger, NodeName name);
  /// Whether a stranger that may be its node holds earlier work, which this must not pass.
  [[nodiscard]] bool awaits_stranger(const Peer& peer, const Operation& operation) const;
  /// Whether another run with that name has work under way, which could fail ahead of a fence.
  [[nodiscard]] bool has_busy_predecessor(const NodeName& name) const;
  /// It also fails what strangers hold that have its name.
  void note_failure(const Peer& known) noexcept;
  void note_question(Peer& asker);
  void note_question_ended(const Peer& asker) noexcept;

  /// Empties an index. If this throws, it has not.
  void forget(fi_addr_t index);
  /// Resets the peers that have failed. False if an error is unread, or on its way.
  [[nodiscard]] bool recover();
  /// Drops what is outstanding in silence.
  void wind_up();

 private:
  using Shared = std::shared_ptr<Peer>;
  using LaneKey = std::pair<decltype(SocketAddress::ip), std::uint16_t>;

  /// Of a stranger, or a Peer that has since been removed or reset. It fails what was posted to
  /// that node before the application had read it, which a stranger may be holding.
  struct Failure {
    static constexpr std::uint64_t kUnread = UINT64_MAX;

    NodeName name;
    std::uint64_t read_at = kUnread;  ///< How many operations had been posted by then.
    std::uint64_t expected_run = 0;   ///< A stranger's.
  };

  void renew(fi_addr_t index, const Address& address);
  [[nodiscard]] Shared find_or_make(const Address& address);
  [[nodiscard]] std::vector<Shared> find_all(const Address& address) const;
  [[nodiscard]] std::vector<Shared> find_joinable(const Address& address) const;
  [[nodiscard]] std::vector<Shared> find_all(const NodeName& name) const;
  [[nodiscard]] std::optional<NodeName> expectation(fi_addr_t index,
                                                    const Spelling& spelling) const;
  void ask_those_that_rest(const Address& address);
  [[nodiscard]] bool has_the_name(const Peer& peer, const Address& address) const noexcept;
  [[nodiscard]] bool resembles(const Address& address, std::uint64_t expected_run,
                               const Peer& peer) const noexcept;
  [[nodiscard]] bool is_of(const Failure& failure, const Peer& peer) const noexcept;
  void doubt_predecessors(const Peer& peer);
  void share_failure(const Peer& stranger) noexcept;
  void apply_failures(Peer& peer) const noexcept;
  void gather(const Shared& into);
  void merge(const Shared& other, const Shared& into);
  void dismiss(const Shared& peer, const Shared& heir);
  void rename(Peer& peer, NodeName name);
  void unlist(const Peer& peer);
  void note_what_was_read();
  void prune_failures();

  Domain& domain_;
  const Audience& audience_;

  std::vector<Shared> by_index_;           // Nothing else keeps a share of a Peer that is in use.
  std::multimap<LaneKey, Peer*> by_lane_;  // Each lane of each name.
  std::vector<Shared> dismissed_;          // Kept until their questions have completed.
  std::vector<Shared> spares_;  // They rest with no index, for the lanes that they have learnt.
  std::vector<std::weak_ptr<Peer>> askers_;
  std::set<std::uint64_t> doubted_runs_;
  std::set<LaneKey> private_lanes_;
  /// What each index's node listed before it failed. So a peer that has died holds up no other.
  std::map<fi_addr_t, NodeName> last_listed_;
  std::vector<Failure> failures_;  // Those that are unread come last.
  std::uint64_t posted_ = 0;
  bool has_fenced_ = false;
};

}  // namespace stile::fabric
