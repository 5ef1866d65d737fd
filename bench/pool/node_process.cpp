#include "bench/pool/node_process.hpp"

#include <malloc.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "bench/pool/receiver.hpp"
#include "bench/pool/sender.hpp"
#include "bench/resources.hpp"

namespace stile::bench::pool {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Time kLongestSleep = std::chrono::milliseconds(200);

std::int64_t heap_in_use_bytes() {
  const auto heap = mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

class Process {
 public:
  Process(const Job& job, const replay::Placement& placement, NodeId node, Ledger& ledger)
      : entry_(ledger.nodes[node]), sender_(job, node, ledger), receiver_(job, node, ledger) {
    const Site site{job, placement, node, receiver_.pool()};
    carrier_ = job.via == Via::stile ? carry_by_stile(site) : carry_by_sockets(site);
    for (const replay::ScheduledFault& fault : job.workload.faults) {
      if (fault.node == node) faults_.push_back(fault);
    }
  }

  [[nodiscard]] Carrier& carrier() const { return *carrier_; }

  void work(Clock::time_point start) {
    entry_.heap_growth_bytes = -heap_in_use_bytes();
    std::this_thread::sleep_until(start);
    const Time cpu_before = thread_cpu();
    std::vector<Event> events;
    while (!entry_.must_stop) {
      const Time now = Clock::now() - start;
      for (const Event& event : events) handle(event, now);
      events.clear();
      const Time next_fault = inject_faults(now);
      const Time next = std::min(next_fault, sender_.step(*carrier_, now));
      carrier_->poll(events, std::clamp(next - (Clock::now() - start), Time{}, kLongestSleep));
    }
    entry_.own_thread_cpu = thread_cpu() - cpu_before;
  }

  void audit() {
    entry_.heap_growth_bytes += heap_in_use_bytes();
    receiver_.audit();
    const Snapshot snapshot = carrier_->snapshot();
    entry_.counters = snapshot.counters;
    for (const EndpointSnapshot& endpoint : snapshot.endpoints) {
      for (const LaneSnapshot& lane : endpoint.lanes) {
        entry_.lanes_up += works(lane.state) ? 1 : 0;
        entry_.dials += lane.generation;
      }
    }
  }

 private:
  void handle(const Event& event, Time now) {
    switch (event.kind) {
      case Event::Kind::asked:
        receiver_.handle_request(event.peer, event.value);
        return receiver_.grant(*carrier_);
      case Event::Kind::landed:
        receiver_.handle_counter(event.peer, event.value, now);
        return receiver_.grant(*carrier_);
      case Event::Kind::granted:
        return sender_.handle_grant(event.peer, static_cast<std::uint32_t>(event.value));
      case Event::Kind::confirmed:
      case Event::Kind::failed:
        return sender_.handle_outcome(event, now);
    }
  }

  // Says when the next is due.
  Time inject_faults(Time now) {
    for (; !faults_.empty() && faults_.front().from <= now; faults_.pop_front()) {
      carrier_->inject(faults_.front());
      ++entry_.faults_applied;
    }
    return faults_.empty() ? replay::kNever : faults_.front().from;
  }

  NodeEntry& entry_;
  Sender sender_;
  Receiver receiver_;
  std::unique_ptr<Carrier> carrier_;  // Uses their memory, so it goes first.
  std::deque<replay::ScheduledFault> faults_;
};

}  // namespace

void run_node(const Job& job, const replay::Placement& placement, NodeId node, Ledger& ledger,
              const Socket& parent) {
  const auto report_and_wait = [&] {
    parent.send_value(std::byte{});
    (void)parent.receive_value<std::byte>();
  };
  Process process(job, placement, node, ledger);
  std::vector<Keys> keys(job.nodes);
  parent.send_value(process.carrier().keys());
  parent.receive(std::as_writable_bytes(std::span(keys)));
  process.carrier().meet(keys);

  process.work(parent.receive_value<Clock::time_point>());
  report_and_wait();
  process.audit();
  report_and_wait();
}

}  // namespace stile::bench::pool
