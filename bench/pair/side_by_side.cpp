// Several instances of a transport, each on a thread and a rail of its own. A block counts once it
// and all before it are whole, but a later one may land first, which a fence would forbid.
#include <algorithm>
#include <array>
#include <cstdio>
#include <thread>

#include "bench/pair/level.hpp"
#include "stile/doorbell.hpp"

namespace stile::bench::pair {
namespace {

template <typename Instance>
class Instances {
 public:
  using Make = std::function<std::unique_ptr<Instance>(const Side&)>;
  /// Moves some bytes, and returns how many parts the instance has finished in all.
  using Step = std::function<std::uint64_t(Instance&, const Side&)>;

  Instances(const Side& side, const Make& make, const Step& step, Level& whole_blocks)
      : sides_(side.workload.threads, side), whole_blocks_(whole_blocks) {
    for (unsigned at = 0; at < sides_.size(); ++at) {
      sides_[at].rail = Rail::of(side.workload, at, side.workload.threads);
      instances_.push_back(make(sides_[at]));
      blocks_.push_back(sides_[at].rail.block_of(0));
    }
    for (unsigned at = 0; at < sides_.size(); ++at)
      threads_.emplace_back([this, at, step](const std::stop_token& stop) { run(at, step, stop); });
  }

 private:
  void run(unsigned at, const Step& step, const std::stop_token& stop) try {
    for (std::uint64_t told = 0; !stop.stop_requested();) {
      const std::uint64_t parts = step(*instances_[at], sides_[at]);
      if (std::exchange(told, parts) == parts) continue;
      const std::lock_guard lock(mutex_);
      blocks_[at] = sides_[at].rail.block_of(parts);
      const std::uint64_t whole = std::ranges::min(blocks_);
      if (whole > whole_blocks_.get()) whole_blocks_.raise_to(whole);
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "rail %u: %s\n", at, error.what());  // The sender sees it hang.
  }

  std::vector<Side> sides_;
  std::vector<std::unique_ptr<Instance>> instances_;
  Level& whole_blocks_;
  std::mutex mutex_;
  std::vector<std::uint64_t> blocks_;  // That each has done its bit of.
  std::vector<std::jthread> threads_;
};

class Senders final : public Sender {
 public:
  Senders(const Side& side, const Driver& one)
      : threads_(side.workload.threads),
        issued_(issued_blocks_, side.workload.busy_poll),
        applied_(applied_blocks_, side.workload.busy_poll),
        instances_(side, one.make_sender, std::bind_front(&Senders::step, this), applied_) {}

  void issue(std::uint64_t /*first*/, std::uint64_t end) override { issued_.raise_to(end); }

  std::size_t collect(std::span<std::uint64_t> /*fetched*/, bool wait) override {
    if (wait) applied_.await_above(collected_);
    const std::uint64_t applied = applied_.get();
    return applied - std::exchange(collected_, applied);
  }

  unsigned threads() const override { return threads_; }

 private:
  struct Parts {
    std::uint64_t issued = 0;
    std::uint64_t applied = 0;
    std::vector<std::uint64_t> fetched;
  };

  std::uint64_t step(Sender& sender, const Side& side) {
    auto& [issued, applied, fetched] = parts_[side.rail.index];
    if (applied == issued && !issued_.await_above(side.rail.block_of(issued))) return applied;
    for (; side.rail.block_of(issued) < issued_.get(); ++issued) sender.issue(issued, issued + 1);
    fetched.resize(side.workload.depth);
    return applied += sender.collect(fetched, true);
  }

  unsigned threads_;
  std::uint64_t issued_blocks_ = 0;
  std::uint64_t applied_blocks_ = 0;
  std::uint64_t collected_ = 0;
  Level issued_;
  Level applied_;
  std::array<Parts, kMostRails> parts_;
  Instances<Sender> instances_;
};

class Receivers final : public Receiver {
 public:
  Receivers(const Side& side, const Driver& one)
      : counter_(side.ring.counter(), side.workload.busy_poll),
        instances_(side, one.make_receiver, step, counter_) {}

  void await_change(std::uint64_t seen) override { counter_.await_above(seen); }

 private:
  static std::uint64_t step(Receiver& receiver, const Side& side) {
    const std::uint64_t& parts = side.ring.counter(side.counter());
    receiver.await_change(read_counter(parts));
    return read_counter(parts);
  }

  Level counter_;
  Instances<Receiver> instances_;
};

}  // namespace

Driver side_by_side(const Driver& one) {
  return {[one](const Side& side) { return std::make_unique<Senders>(side, one); },
          [one](const Side& side) { return std::make_unique<Receivers>(side, one); }};
}

}  // namespace stile::bench::pair
