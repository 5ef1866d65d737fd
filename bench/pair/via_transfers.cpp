// Blocks of scattered pages, each pushed or pulled as one transfer.
#include <deque>

#include "bench/or_throw.hpp"
#include "bench/pair/driver.hpp"
#include "stile/stile.hpp"

namespace stile::bench::pair {
namespace {

class TransferSender final : public Sender {
 public:
  explicit TransferSender(const Side& side)
      : workload_(side.workload),
        ring_(side.ring),
        node_(or_throw(Node::start(config_for(workload_, End::sender)))),
        peer_(node_.connect(or_throw(Address::parse(side.other.receive_string())))),
        region_(side.other.receive_value<RegionHandle>()),
        blocks_(side.other.receive_value<RegionHandle>()),
        far_pages_(workload_, End::receiver) {
    if (side.relay != nullptr) side.relay->serve(peer_.peer());
  }

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      Pages near;
      Pages far;
      near.append_like(Pages(ring_.lend(ring_.memory().first(workload_.page_bytes))),
                       ring_.pages()[n]);
      far.append_like(Pages(blocks_.at(0), workload_.page_bytes), far_pages_[n]);
      running_.push_back(or_throw(workload_.pull ? transfers_.pull(peer_.peer(), far, near)
                                                 : transfers_.push(peer_.peer(), near, far)));
    }
  }

  std::size_t collect(std::span<std::uint64_t> /*fetched*/, bool wait) override {
    if (wait) std::ignore = running_.front().wait(kTimeout);
    std::size_t count = 0;
    for (; !running_.empty() && running_.front().done(); ++count) {
      or_throw(running_.front().wait());
      running_.pop_front();
    }
    if (count > 0) or_throw(peer_.add(region_.at(ring_.counter_offset()), count));
    return count;
  }

  void finish() override {
    or_throw(peer_.flush(Tag{}));
    while (!node_.completions().wait(kTimeout)) continue;
  }

  unsigned threads() const override { return node_.snapshot().io_threads_started; }
  std::map<std::string, std::uint64_t> totals() const override { return totals_of(node_); }

 private:
  const Workload& workload_;
  const Ring& ring_;
  Node node_;
  Endpoint peer_;  // It only counts the blocks that are done.
  RegionHandle region_;
  RegionHandle blocks_;
  PageTable far_pages_;
  Transfers transfers_{node_};
  std::deque<Transfer> running_;
};

}  // namespace

Driver transfers_driver() {
  const auto make_sender = [](const Side& side) -> std::unique_ptr<Sender> {
    return std::make_unique<TransferSender>(side);
  };
  return {make_sender, stile_driver().make_receiver};
}

}  // namespace stile::bench::pair
