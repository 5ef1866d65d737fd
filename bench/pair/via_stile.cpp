// The workloads over Stile's public API, with its default settings.
#include <algorithm>
#include <stdexcept>
#include <thread>
#include <vector>

#include "bench/or_throw.hpp"
#include "bench/pair/driver.hpp"
#include "stile/stile.hpp"

namespace stile::bench::pair {
namespace {

// Far longer than any gap in a run, so that busy threads never sleep in one.
constexpr std::chrono::milliseconds kBusyPoll{10};
// Every look at the counter takes its cache line from the thread that adds to it.
constexpr std::chrono::microseconds kLookInterval{2};
constexpr std::size_t kSmallBatch = 32;
constexpr Tag kFlushTag{UINT64_MAX};

// The queue drains by itself, so a full one only needs time.
template <typename Call>
void until_accepted(Call call) {
  for (;;) {
    const Status status = call();
    if (status) [[likely]]
      return;
    if (status.error().code() != Errc::try_again) {
      throw std::runtime_error(std::string(status.error().message()));
    }
    std::this_thread::yield();
  }
}

class StileSender final : public Sender {
 public:
  explicit StileSender(const Side& side)
      : workload_(side.workload),
        ring_(side.ring),
        node_(or_throw(Node::start(config_for(workload_, End::sender)))),
        peer_(node_.connect(or_throw(Address::parse(side.other.receive_string())))),
        region_(side.other.receive_value<RegionHandle>()),
        blocks_(side.other.receive_value<RegionHandle>()),
        far_pages_(workload_, End::receiver),
        completions_(workload_.depth) {
    if (side.relay != nullptr) side.relay->serve(peer_.peer());
  }

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      if (workload_.op == Op::fetch_add) {
        until_accepted([&] { return peer_.fetch_add(counter(), 1, Tag{n}); });
        continue;
      }
      if (workload_.pull) {
        list_pages(n, gets_);
        until_accepted([&] { return peer_.get(gets_, Tag{n}); });
        continue;
      }
      put(n);
      if (workload_.fence && !workload_.release) peer_.fence();
      if (workload_.blocking_flush) block_until_flushed();
      const Atomic add{.at = counter(), .operand = 1, .release = workload_.release};
      until_accepted([&] { return peer_.atomic(add, Tag{n}); });
    }
  }

  std::size_t collect(std::span<std::uint64_t> fetched, bool wait) override {
    const std::size_t count = take_completions(wait);
    for (std::size_t i = 0; i < count; ++i) {
      const Completion& completion = completions_[i];
      if (!completion.ok()) {
        throw std::runtime_error(
            std::string(peer_.error().value_or(Error(completion.code)).message()));
      }
      if (completion.tag != next_tag_++) throw std::runtime_error("completions came out of order");
      fetched[i] = completion.value;
    }
    if (workload_.pull && count > 0) {
      // Unordered, it lets a slot be refilled while a get's mirror is read. That reply is dropped,
      // so only a run that checks everything waits to rule the race out.
      const Atomic add{
          .at = counter(), .operand = count, .release = workload_.check == Check::full};
      until_accepted([&] { return peer_.atomic(add); });
    }
    return count;
  }

  void finish() override {
    if (workload_.pull) block_until_flushed();
  }

  std::size_t batch() const override { return workload_.op == Op::handoff ? 1 : kSmallBatch; }
  unsigned threads() const override { return node_.snapshot().io_threads_started; }

  std::map<std::string, std::uint64_t> totals() const override { return totals_of(node_); }

 private:
  [[nodiscard]] RemoteAddress counter() const { return region_.at(ring_.counter_offset()); }

  void put(std::uint64_t n) {
    const std::span<const std::byte> block = ring_.lend(ring_.slot_of(n));
    const RemoteAddress to = blocks_.at(ring_.offset_of(n));
    if (workload_.op == Op::small) return until_accepted([&] { return peer_.put(block, to); });
    if (workload_.page_bytes > 0) {
      list_pages(n, puts_);
    } else {
      puts_.resize(kPieces);
      for (std::size_t i = 0; i < kPieces; ++i) {
        puts_[i] = {block.subspan(i * kPieceBytes, kPieceBytes), to + i * kPieceBytes};
      }
    }
    until_accepted([&] { return peer_.put(puts_); });
  }

  template <typename Transfer>
  void list_pages(std::uint64_t n, std::vector<Transfer>& batch) const {
    const auto near = ring_.pages()[n];
    const auto far = far_pages_[n];
    batch.resize(near.size());
    for (std::size_t i = 0; i < near.size(); ++i) {
      batch[i] = {ring_.lend(ring_.memory().subspan(near[i], workload_.page_bytes)),
                  blocks_.at(far[i])};
    }
  }

  // The adds that complete meanwhile are kept for collect().
  void block_until_flushed() {
    until_accepted([&] { return peer_.flush(kFlushTag); });
    for (;;) {
      for (const Completion& completion : std::span(completions_).first(poll_queue(true))) {
        if (completion.tag == kFlushTag.value) return;
        kept_.push_back(completion);
      }
    }
  }

  std::size_t take_completions(bool wait) {
    if (kept_.empty()) return poll_queue(wait);
    const std::size_t count = kept_.size();
    std::ranges::copy(kept_, completions_.begin());
    kept_.clear();
    return count;
  }

  std::size_t poll_queue(bool wait) {
    const CompletionQueue& queue = node_.completions();
    if (!wait) return queue.poll(completions_);
    if (!workload_.busy_poll) return queue.wait(completions_, kTimeout);
    std::size_t count = 0;
    spin_until([&] { return (count = queue.poll(completions_)) > 0; });
    return count;
  }

  const Workload& workload_;
  const Ring& ring_;
  Node node_;
  Endpoint peer_;
  RegionHandle region_;
  RegionHandle blocks_;  // The same, unless they are on a GPU.
  PageTable far_pages_;
  std::vector<Put> puts_;
  std::vector<Get> gets_;
  std::vector<Completion> completions_;
  std::vector<Completion> kept_;
  std::uint64_t next_tag_ = 0;
};

class StileReceiver final : public Receiver {
 public:
  explicit StileReceiver(const Side& side)
      : workload_(side.workload),
        counter_(side.ring.counter()),
        node_(or_throw(Node::start(config_for(workload_, End::receiver)))),
        region_(or_throw(node_.register_region(side.ring.memory(), Rights::all,
                                               workload_.busy_poll ? nullptr : &doorbell_))) {
    side.other.send_string(node_.address().to_string());
    side.other.send_value(region_.handle());
    if (workload_.on_device)
      blocks_ = or_throw(node_.register_region(side.ring.lend(side.ring.blocks())));
    side.other.send_value(blocks_ ? blocks_->handle() : region_.handle());
  }

  void await_change(std::uint64_t seen) override {
    // A fetch-add hands over no block, so the application has nothing to wait for.
    if (workload_.op == Op::fetch_add) return std::this_thread::sleep_for(kTimeout);
    if (!workload_.busy_poll) return (void)doorbell_.wait_until(counter_, seen + 1, kTimeout);
    spin_until([&] {
      for (const auto next_look = Clock::now() + kLookInterval; Clock::now() < next_look;) {
      }
      return read_counter(counter_) != seen;
    });
  }

 private:
  const Workload& workload_;
  const std::uint64_t& counter_;
  Doorbell doorbell_;
  Node node_;
  Region region_;
  std::optional<Region> blocks_;
};

}  // namespace

Config config_for(const Workload& workload, End end) {
  Config config = workload.settings;
  config.io_threads = workload.threads;
  if (workload.busy_poll) config.busy_poll = kBusyPoll;
  if (workload.round_trip.count() > 0) relay::advertise_relay(config);
  if (!workload.fabric.rdma) return config;
  Address usual;
  for (const LaneConfig& lane : config.lanes)
    usual.lanes.push_back({or_throw(SocketAddress::parse(lane.listen)), lane.fallback});
  std::vector<Address> ends(2, usual);
  workload.fabric.place(ends);
  for (std::size_t at = 0; at < config.lanes.size(); ++at) {
    const LaneAddress& lane = ends[end == End::sender ? 0 : 1].lanes[at];
    config.lanes[at].listen = SocketAddress{lane.socket.ip}.to_string();
    config.lanes[at].rdma = workload.fabric.device_of(at, lane.fallback);
  }
  return config;
}

std::map<std::string, std::uint64_t> totals_of(const Node& node) {
  const Snapshot snapshot = node.snapshot();
  const Counters& counters = snapshot.counters;
  std::optional<std::uint64_t> by_rdma;
  for (const PortSnapshot& port : snapshot.ports) {
    if (port.rdma)
      by_rdma = by_rdma.value_or(0) + port.rdma->sent_bytes + port.rdma->received_bytes;
  }
  if (by_rdma && *by_rdma < counters.payload_bytes / 2)
    throw std::runtime_error("under half of the payload went by RDMA");
  check_rdma(snapshot);
  return {{"payload_bytes", counters.payload_bytes},
          {"reissued_bytes", counters.reissued_bytes},
          {"streams_opened", counters.streams_opened},
          {"fences", counters.fences},
          {"control_frames", counters.control_frames}};
}

Driver stile_driver() {
  return driver_of<StileSender, StileReceiver>();
}

}  // namespace stile::bench::pair
