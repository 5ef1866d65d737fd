// Handoffs through an Outbox and an Inbox.
#include <deque>
#include <utility>

#include "bench/or_throw.hpp"
#include "bench/pair/driver.hpp"
#include "stile/stile.hpp"

namespace stile::bench::pair {
namespace {

class OutboxSender final : public Sender {
 public:
  explicit OutboxSender(const Side& side)
      : ring_(side.ring),
        node_(or_throw(Node::start(config_for(side.workload, End::sender)))),
        peer_(or_throw(Address::parse(side.other.receive_string()))),
        outbox_(or_throw(Outbox::open(node_, peer_))) {
    if (side.relay != nullptr) side.relay->serve(peer_);
  }

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      deliveries_.push_back(or_throw(outbox_.send(ring_.slot_of(n), n)));
    }
  }

  std::size_t collect(std::span<std::uint64_t> /*fetched*/, bool wait) override {
    if (wait) std::ignore = deliveries_.front().wait(kTimeout);
    std::size_t count = 0;
    for (; !deliveries_.empty() && deliveries_.front().done(); ++count) {
      or_throw(deliveries_.front().wait());
      deliveries_.pop_front();
    }
    return count;
  }

  unsigned threads() const override { return node_.snapshot().io_threads_started; }
  std::map<std::string, std::uint64_t> totals() const override { return totals_of(node_); }

 private:
  const Ring& ring_;
  Node node_;
  Address peer_;
  Outbox outbox_;
  std::deque<Delivery> deliveries_;
};

/// An inbox reuses its latest slot first, which may still be in the cache. So that its blocks go
/// through as much memory as those of other transports, a whole ring of them is kept unreleased.
class InboxReceiver final : public Receiver {
 public:
  explicit InboxReceiver(const Side& side)
      : ring_(side.ring),
        memory_(2 * ring_.slots() * kBlockBytes),
        mirror_(side.workload.on_device ? std::make_unique<DeviceMirror>(memory_.bytes())
                                        : nullptr),
        node_(or_throw(Node::start(config_for(side.workload, End::receiver)))),
        inbox_(or_throw(Inbox::open(node_, {2 * ring_.slots(), kBlockBytes, slots()}))) {
    side.other.send_string(node_.address().to_string());
  }

  void await_change(std::uint64_t seen) override {
    for (auto timeout = kTimeout; ring_.counter() - seen < ring_.slots(); timeout = {}) {
      Result<Block> block = inbox_.receive(timeout);
      if (!block && block.error().code() == Errc::try_again) return;
      kept_.push_back(or_throw(std::move(block)));
      if (kept_.size() > ring_.slots()) kept_.pop_front();
      ++ring_.counter();
    }
  }

  std::optional<std::uint64_t> count_wrong(std::uint64_t first, std::uint64_t end) override {
    std::uint64_t wrong = 0;
    for (std::uint64_t n = end; n-- > first;) {
      const Block& block = kept_[kept_.size() - (end - n)];
      wrong += block.id() == n && (ring_.is_skipped(n) || ring_.holds(on_host(block), n)) ? 0 : 1;
    }
    return wrong;
  }

 private:
  [[nodiscard]] std::span<std::byte> slots() const {
    return mirror_ ? mirror_->of(memory_.bytes()) : memory_.bytes();
  }

  [[nodiscard]] std::span<const std::byte> on_host(const Block& block) const {
    const auto data = or_throw(block.data());
    if (!mirror_) return data;
    const auto copy = memory_.bytes().subspan(
        static_cast<std::size_t>(data.data() - slots().data()), data.size());
    mirror_->download(copy);
    mirror_->finish();
    return copy;
  }

  const Ring& ring_;
  Buffer memory_;
  std::unique_ptr<DeviceMirror> mirror_;
  Node node_;
  Inbox inbox_;
  std::deque<Block> kept_;
};

}  // namespace

Driver inbox_driver() {
  return driver_of<OutboxSender, InboxReceiver>();
}

}  // namespace stile::bench::pair
