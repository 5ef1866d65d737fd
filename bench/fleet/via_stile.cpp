// A rank's node, and its endpoints.
#include <optional>
#include <unordered_map>

#include "bench/fleet/carrier.hpp"
#include "bench/fleet/waits.hpp"
#include "bench/handoff.hpp"
#include "bench/or_throw.hpp"
#include "stile/node.hpp"

namespace stile::bench::fleet {
namespace {

class ViaStile final : public Carrier {
 public:
  ViaStile(const Rank& rank, std::span<std::byte> region)
      : rank_(rank),
        habit_(rank.job.habit_of(rank.node).endpoints),
        trains_(rank.entry().departures),
        doorbell_(rank.entry().doorbell),
        node_(or_throw(Node::start(rank.placement.config_of(rank.node)))),
        region_(
            or_throw(node_.register_region(region, Rights::write | Rights::atomic, &doorbell_))),
        completions_(&doorbell_) {
    if (rank.job.notes_waits) waits_.emplace(rank, node_);
  }

  [[nodiscard]] RegionHandle handle() const override { return region_.handle(); }

  // Adding nothing to a counter of its own disturbs no check.
  void warm_up() override {
    if (habit_ != Habit::Endpoints::warm) return;
    for (Departure& each : trains_) {
      each.is_for_first_life = rank_.job.restarts(each.train.dst);
      if (peers_.contains(each.peer())) continue;
      const RemoteAddress counter = rank_.ledger.directory[each.train.dst].at(each.offset);
      or_throw(peer_for(each).endpoint.add(counter, 0, Tag{0}));
      const auto done = completions_.wait(std::chrono::seconds(10));
      if (!done || !done->ok()) throw std::runtime_error("an endpoint could not be warmed up");
    }
  }

  void issue(std::size_t index, const RegionHandle& region,
             std::span<const std::byte> blocks) override {
    Departure& departure = trains_[index];
    const replay::Train& train = departure.train;
    if (waits_) waits_->note_issue(departure);
    Endpoint& endpoint = endpoint_for(index);
    const RemoteAddress counter = region.at(departure.offset);
    for (std::uint64_t block = 0; block < train.blocks; ++block) {
      issuer_.issue(endpoint,
                    {blocks.subspan(block * train.block_bytes, train.block_bytes),
                     train.piece_bytes, counter + slot_offset(train, block), counter, Tag{index}});
    }
  }

  [[nodiscard]] std::size_t poll(std::span<Completion> completions) override {
    return completions_.poll(completions);
  }

  [[nodiscard]] Time note_failure(std::size_t index) override {
    const Departure& departure = trains_[index];
    if (habit_ == Habit::Endpoints::fresh) return departure.issued;
    Peer& peer = peers_.at(departure.peer());
    if (std::exchange(peer.resets_at_failure, resets_[index]) != resets_[index]) {
      peer.waiting_since = departure.issued;
    }
    return peer.waiting_since;
  }

  void note_end(std::size_t index) override {
    if (waits_) waits_->note_end(trains_[index]);
    fresh_.erase(index);
  }

  void wait(std::uint32_t rings, Time alarm) override {
    if (waits_ && rank_.ledger.now() < rank_.ledger.until) alarm = std::min(alarm, waits_->step());
    const Time now = rank_.ledger.now();
    if (alarm > now) doorbell_.wait(rings, std::min(alarm, now + std::chrono::hours(1)) - now);
  }

  void inject(const replay::ScheduledFault& fault) override {
    or_throw(node_.inject(rank_.placement.lane_fault(fault)));
  }

  [[nodiscard]] Counters counters() const override { return node_.snapshot().counters; }

 private:
  struct Peer {
    Endpoint endpoint;
    unsigned resets = 0;
    std::optional<unsigned> resets_at_failure{};
    Time waiting_since{};  ///< Before that failure.
  };

  [[nodiscard]] Endpoint connect(const Departure& departure) {
    return node_.connect(rank_.placement.addresses[departure.train.dst], completions_);
  }

  [[nodiscard]] Peer& peer_for(const Departure& departure) {
    const auto known = peers_.find(departure.peer());
    if (known == peers_.end()) {
      return peers_.emplace(departure.peer(), Peer{connect(departure)}).first->second;
    }
    Peer& peer = known->second;
    if (peer.endpoint.error()) {
      or_throw(peer.endpoint.reset());
      ++peer.resets;
    }
    return peer;
  }

  [[nodiscard]] Endpoint& endpoint_for(std::size_t index) {
    if (habit_ == Habit::Endpoints::fresh) {
      return fresh_.emplace(index, connect(trains_[index])).first->second;
    }
    Peer& peer = peer_for(trains_[index]);
    resets_[index] = peer.resets;
    return peer.endpoint;
  }

  const Rank& rank_;
  const Habit::Endpoints habit_;
  const std::span<Departure> trains_;
  Doorbell& doorbell_;
  Node node_;
  const Region region_;
  CompletionQueue completions_;
  HandoffIssuer issuer_;
  std::unordered_map<std::uint64_t, Peer> peers_;
  std::unordered_map<std::size_t, Endpoint> fresh_;  // By train.
  // By train. Those between the same two resets of an endpoint fail together.
  std::vector<unsigned> resets_ = std::vector<unsigned>(trains_.size());
  std::optional<WaitWatch> waits_;
};

}  // namespace

std::unique_ptr<Carrier> via_stile(const Rank& rank, std::span<std::byte> region) {
  return std::make_unique<ViaStile>(rank, region);
}

}  // namespace stile::bench::fleet
