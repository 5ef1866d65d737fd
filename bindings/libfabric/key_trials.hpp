// The work of one libfabric endpoint that may have gone to the wrong process.
//
// A key does not name its owner. But keys are random, so one that has worked at a process is no
// other's. Until then it is *on trial* there: the work may be a block for another process, sent by
// an address that has since been pointed at that one. StrayCheck keeps fences from passing it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <unordered_set>
#include <vector>

#include "domain.hpp"
#include "question.hpp"
#include "stile/region.hpp"

namespace stile::fabric {

class Peer;
struct Operation;

/// An index's text, which its process does not list. So it may be pointed at any other.
struct Relay {
  enum class State : std::uint8_t { unturned, being_asked, turned, unknown };

  Address address;
  State state = State::unturned;
  std::uint64_t process = 0;  ///< Once it is turned, the one that answers there, if any.
};

struct KeyTrial {
  enum class Verdict : std::uint8_t { open, worked, failed };

  RegionKey key{};
  std::uint64_t number = 0;      ///< They rise. It gets a new one when it is fenced.
  const Peer* peer = nullptr;    ///< Null once that has been removed.
  std::shared_ptr<Relay> relay;  ///< If the work went by one.
  Verdict verdict = Verdict::open;
  /// Its Peer has had a fence since. If that went astray too, it orders all the owner's later work.
  bool is_fenced = false;
};

using Trials = std::vector<std::shared_ptr<KeyTrial>>;

/// The keys that one Peer has sent lately, which need no further trial. To forget one is safe.
using SentKeys = std::unordered_set<RegionKey>;

/// All of it needs the domain's lock.
class KeyTrials {
 public:
  static constexpr std::size_t kMostSentKeys = 16384;

  explicit KeyTrials(Domain& domain) : domain_(domain) {}

  /// Puts the operation's keys on trial, but for those in `sent`. If this throws, it has not.
  void open(const Peer& peer, SentKeys& sent, Operation& operation);
  /// The operation has its outcome.
  void close(const Operation& operation) noexcept;

  /// The last trial's number.
  [[nodiscard]] std::uint64_t last() const { return last_; }
  /// Other Peers' trials since that number, which are open or have failed.
  [[nodiscard]] Trials of_others(const Peer& peer, std::uint64_t since, bool only_fenced) const;
  /// Fences the Peer's own trials since that number.
  void fence(const Peer& peer, std::uint64_t since) noexcept;

  /// Has the Peer advanced by the first wake() after the next verdict.
  void await_verdict(Peer& peer);
  void wake() noexcept;
  /// Not from within a collect().
  void stop_asking() { questions_.clear(); }

  /// Its failures stay, as those of no Peer.
  void remove(const Peer& peer) noexcept;
  /// With no Peer, of all that have been removed.
  void clear_failures(const Peer* peer) noexcept;

 private:
  /// Finds out who answers there now. That counts as a verdict.
  void ask(const std::shared_ptr<Relay>& relay) noexcept;

  Domain& domain_;
  std::list<Question> questions_;  // They outlive their Peers, as trials do.
  std::map<std::uint64_t, std::shared_ptr<KeyTrial>> unproven_;
  std::uint64_t last_ = 0;
  std::vector<Peer*> waiting_;
  std::size_t due_ = 0;  // So many at the front of `waiting_` were there at the last verdict.
  bool is_waking_ = false;
};

}  // namespace stile::fabric
