// Which process each index of a libfabric endpoint stands for, and the one Peer of each process.
//
// A fence orders one Peer's work and no other's. That is sound because work is accepted only once
// its process is known. A name has its incarnation. Text must be answered first, and so must an
// index whose process has been lost, or one that shares a socket with another process's address.
// An index that is asked again keeps its process unless that is lost.
//
// The vector's only index has no other to be out of order with. So when that is asked again, its
// work is accepted at once. An index that is inserted meanwhile waits in its place, except that an
// unrelated name takes work with no fence.
#pragma once

#include <rdma/fabric.h>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "address_vector.hpp"
#include "peer.hpp"
#include "question.hpp"

namespace stile::fabric {

/// All of it needs the domain's lock.
class PeerTable {
 public:
  PeerTable(Domain& domain, const Audience& audience) : domain_(domain), audience_(audience) {}
  PeerTable(const PeerTable&) = delete;
  PeerTable& operator=(const PeerTable&) = delete;

  /// Where an operation on that index goes, or the status with which its call is refused.
  [[nodiscard]] tl::expected<Peer*, int> find(const AddressVector& vector, fi_addr_t index,
                                              bool is_fenced);
  /// For an operation on an index that has just been found. Null unless it is one.
  [[nodiscard]] std::shared_ptr<Relay> relay_of(fi_addr_t index);

  /// Empties an index. If this throws, it has not.
  void forget(fi_addr_t index);
  /// Resets the peers that have failed. False if an error is unread, or on its way.
  [[nodiscard]] bool recover();
  /// Drops what is outstanding in silence.
  void wind_up();

 private:
  struct Slot {
    std::shared_ptr<Peer> peer;  ///< Only slots have shares of it.
    std::shared_ptr<Relay> relay{};
    std::unique_ptr<Question> question{};  ///< One that nobody answered stays until recover().
    std::uint64_t edition = 0;             ///< The vector's insertions up to this one are heeded.
    std::uint64_t contests_heeded = 0;     ///< By heed_predecessors().
    bool has_successor = false;  ///< Another index has met a process that answers to its address.
  };

  [[nodiscard]] tl::expected<Peer*, int> resolve(const AddressVector& vector, fi_addr_t index);
  [[nodiscard]] int heed_predecessors(const AddressVector& vector, const Peer& peer);
  void ask(Slot& slot, const Address& address, std::uint64_t edition);
  [[nodiscard]] int heed_answer(Slot& slot, const Spelling& spelling);
  void attach(Slot& slot, const Address& address, Endpoint* connected);
  void note_successor(const Peer& peer);
  void detach(Slot& slot);
  void clear_removed_failures();
  [[nodiscard]] bool is_following();

  Domain& domain_;
  const Audience& audience_;
  KeyTrials trials_{domain_};
  std::vector<Slot> slots_;
  std::map<std::uint64_t, std::weak_ptr<Peer>> by_process_;
  std::uint64_t successions_ = 0;
  std::map<std::uint64_t, Address> failed_and_removed_;  // Until every error has been read.
  Peer* follower_ = nullptr;  // While its process may differ from its key.
};

}  // namespace stile::fabric
