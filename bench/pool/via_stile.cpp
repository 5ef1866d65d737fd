// Requests, grants and counters are all remote atomics on the peer's mailbox.
#include <array>
#include <optional>
#include <set>
#include <stdexcept>

#include "bench/handoff.hpp"
#include "bench/or_throw.hpp"
#include "bench/pool/carrier.hpp"
#include "stile/node.hpp"

namespace stile::bench::pool {
namespace {

// The mailbox is these arrays of words, one after another, each by the writing peer:
//   asked    slots that it has asked for
//   landed   its counter
//   grants   a ring of kMaxWindow words, each a grant's number from 1 above its slot
constexpr unsigned kSlotBits = 32;

class StileCarrier final : public Carrier {
 public:
  explicit StileCarrier(const Site& site)
      : site_(site),
        nodes_(site.job.nodes),
        words_((2 + kMaxWindow) * nodes_),
        asked_seen_(nodes_),
        node_(or_throw(Node::start(site.placement.config_of(site.node)))),
        mailbox_(or_throw(node_.register_region(std::as_writable_bytes(std::span(words_)),
                                                Rights::atomic, &doorbell_))),
        peers_(nodes_) {
    if (!site.pool.empty()) pool_ = or_throw(node_.register_region(site.pool, Rights::write));
  }

  [[nodiscard]] Keys keys() const override {
    return {mailbox_.handle().key, pool_ ? pool_->handle().key : RegionKey{}};
  }
  void meet(const std::vector<Keys>& by_node) override { keys_ = by_node; }

  // If a request or a grant is refused, the peer has failed. That is counted, and
  // what waited for it is unfinished.
  void ask(NodeId dst, std::uint64_t slots) override {
    peers_[dst].slots_awaited += slots;
    granters_.insert(dst);
    (void)endpoint(dst).add(word_at(dst, asked_word(site_.node)), slots);
  }

  void grant(NodeId src, std::span<const std::uint32_t> slots) override {
    senders_.insert(src);
    for (const std::uint32_t slot : slots) {
      const std::uint64_t number = peers_[src].grants_made++;
      (void)endpoint(src).atomic({.op = AtomicOp::swap,
                                  .at = word_at(src, grant_word(site_.node, number)),
                                  .operand = (number + 1) << kSlotBits | slot});
    }
  }

  void hand_off(NodeId dst, std::span<const std::byte> block, std::uint32_t slot) override {
    issuer_.issue(endpoint(dst), {block,
                                  site_.job.piece_bytes(),
                                  {keys_[dst].pool, slot * block.size()},
                                  word_at(dst, landed_word(site_.node)),
                                  Tag{dst}});
  }

  void poll(std::vector<Event>& events, Time timeout) override {
    const std::uint32_t rings = doorbell_.rings();
    look(events);
    if (events.empty() && doorbell_.wait(rings, timeout)) look(events);
  }

  void inject(const replay::ScheduledFault& scheduled) override {
    or_throw(node_.inject(site_.placement.lane_fault(scheduled)));
  }

  [[nodiscard]] Snapshot snapshot() const override { return node_.snapshot(); }

 private:
  struct Peer {
    std::optional<Endpoint> endpoint;
    std::uint64_t slots_awaited = 0;
    std::uint64_t grants_taken = 0;
    std::uint64_t grants_made = 0;
    std::uint64_t landed = 0;
  };

  [[nodiscard]] static std::size_t asked_word(NodeId writer) { return writer; }
  [[nodiscard]] std::size_t landed_word(NodeId writer) const { return nodes_ + writer; }
  [[nodiscard]] std::size_t grant_word(NodeId writer, std::uint64_t number) const {
    return 2 * nodes_ + writer * kMaxWindow + number % kMaxWindow;
  }
  [[nodiscard]] RemoteAddress word_at(NodeId owner, std::size_t word) const {
    return {keys_[owner].mailbox, word * sizeof(std::uint64_t)};
  }

  Endpoint& endpoint(NodeId peer) {
    std::optional<Endpoint>& endpoint = peers_[peer].endpoint;
    if (!endpoint) endpoint = node_.connect(site_.placement.addresses[peer], completions_);
    return *endpoint;
  }

  void look(std::vector<Event>& events) {
    std::array<Completion, 64> completed;
    while (const std::size_t count = completions_.poll(completed)) {
      for (const Completion& each : std::span(completed).first(count)) {
        events.push_back({each.ok() ? Event::Kind::confirmed : Event::Kind::failed,
                          static_cast<NodeId>(each.tag), each.value});
      }
    }
    for (NodeId src = 0; src < nodes_; ++src) {
      const std::uint64_t asked = read_counter(words_[asked_word(src)]);
      if (asked == asked_seen_[src]) continue;
      events.push_back({Event::Kind::asked, src, asked - std::exchange(asked_seen_[src], asked)});
    }
    std::erase_if(granters_, [&](NodeId dst) { return take_grants(dst, events); });
    std::erase_if(senders_, [&](NodeId src) { return read_landed(src, events); });
  }

  // These two say whether the peer owes us nothing more.
  bool take_grants(NodeId dst, std::vector<Event>& events) {
    Peer& peer = peers_[dst];
    for (; peer.slots_awaited > 0; --peer.slots_awaited, ++peer.grants_taken) {
      const std::uint64_t word = read_counter(words_[grant_word(dst, peer.grants_taken)]);
      if (word >> kSlotBits != peer.grants_taken + 1) return false;
      events.push_back({Event::Kind::granted, dst, static_cast<std::uint32_t>(word)});
    }
    return true;
  }

  bool read_landed(NodeId src, std::vector<Event>& events) {
    Peer& peer = peers_[src];
    const std::uint64_t landed = read_counter(words_[landed_word(src)]);
    if (landed != std::exchange(peer.landed, landed)) {
      events.push_back({Event::Kind::landed, src, landed});
    }
    return landed == peer.grants_made;
  }

  const Site site_;
  const std::size_t nodes_;
  std::vector<std::uint64_t> words_;
  std::vector<std::uint64_t> asked_seen_;
  HandoffIssuer issuer_;
  Doorbell doorbell_;
  CompletionQueue completions_{&doorbell_};
  Node node_;
  Region mailbox_;
  std::optional<Region> pool_;
  std::vector<Keys> keys_;
  std::vector<Peer> peers_;
  std::set<NodeId> granters_;  // Those that owe us slots.
  std::set<NodeId> senders_;   // Those that hold slots of ours.
};

}  // namespace

std::unique_ptr<Carrier> carry_by_stile(const Site& site) {
  return std::make_unique<StileCarrier>(site);
}

}  // namespace stile::bench::pool
