#include "bench/pool/run.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <thread>

#include "bench/child.hpp"
#include "bench/pool/carrier.hpp"
#include "bench/pool/judge.hpp"
#include "bench/pool/node_process.hpp"
#include "bench/resources.hpp"

namespace stile::bench::pool {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Time kTimeout = 10s;
// Endpoints and connections give their buffers back a second after their last use.
constexpr Time kTimeToSettle = 2500ms;

/// The number after `label` in one of the kernel's reports, or zero.
double figure_in(const std::string& file, std::string_view label) {
  std::ifstream in(file);
  double figure = 0;
  for (std::string word; in >> word;) {
    if (word == label && in >> figure) break;
  }
  return figure;
}

double tcp_memory_mib() {
  return figure_in("/proc/net/sockstat", "mem") * getpagesize() / (1 << 20);
}

double status_kib(const Child& child, std::string_view label) {
  return figure_in(fmt::format("/proc/{}/status", child.pid()), label);
}

class Cluster {
 public:
  Cluster(const Job& job, Ledger& ledger)
      : job_(job),
        ledger_(ledger),
        placement_{.addresses = replay::loopback_addresses(job.nodes), .settings = job.settings} {
    allow_all_descriptors();
    for (NodeId node = 0; node < job.nodes; ++node) {
      children_.emplace_back(fmt::format("node {}", node), [&](const Socket& parent) {
        run_node(job, placement_, node, ledger, parent);
      });
    }
  }

  Outcome run() {
    introduce();
    for (const Child& child : children_) {
      outcome_.usage.push_back(
          {.cpu = -process_cpu(child.pid()), .memory_growth_kib = -status_kib(child, "RssAnon:")});
    }
    const Clock::time_point start = Clock::now() + 50ms + job_.nodes * 200us;
    tell_all(start);
    await_traffic(start);
    for (NodeEntry& entry : ledger_.nodes) entry.must_stop = true;
    hear_from_all();
    for (NodeId node = 0; node < job_.nodes; ++node) {
      outcome_.usage[node].cpu += process_cpu(children_[node].pid());
    }
    if (job_.rest > Time::zero()) watch_rest();
    measure_memory();

    tell_all(std::byte{});
    hear_from_all();
    tell_all(std::byte{});
    for (Child& child : children_) {
      if (!child.join()) throw std::runtime_error("a node ended badly");
    }
    return outcome_;
  }

 private:
  void tell_all(const auto& value) const {
    for (const Child& child : children_) child.socket().send_value(value);
  }
  void hear_from_all() const {
    for (const Child& child : children_) (void)child.socket().receive_value<std::byte>();
  }

  void introduce() const {
    std::vector<Keys> keys;
    for (const Child& child : children_) keys.push_back(child.socket().receive_value<Keys>());
    for (const Child& child : children_) child.socket().send(std::as_bytes(std::span(keys)));
  }

  void await_traffic(Clock::time_point start) {
    while (!traffic_is_over() && Clock::now() < start + job_.duration + kTimeout) {
      outcome_.peak_tcp_mib = std::max(outcome_.peak_tcp_mib, tcp_memory_mib());
      std::this_thread::sleep_for(20ms);
    }
  }

  [[nodiscard]] bool traffic_is_over() const {
    std::uint64_t done = 0;
    std::uint64_t checked = 0;
    for (const NodeEntry& entry : ledger_.nodes) {
      if (!entry.has_sent_all) return false;
      done += entry.done;
      checked += entry.checked;
    }
    return checked >= done;
  }

  void watch_rest() {
    std::this_thread::sleep_for(kTimeToSettle);
    const Clock::time_point from = Clock::now();
    Time cpu{};
    for (const Child& child : children_) cpu -= process_cpu(child.pid());
    std::this_thread::sleep_for(job_.rest);
    for (const Child& child : children_) cpu += process_cpu(child.pid());
    outcome_.resting_cores = std::chrono::duration<double>(cpu) / (Clock::now() - from);
  }

  void measure_memory() {
    for (NodeId node = 0; node < job_.nodes; ++node) {
      Usage& usage = outcome_.usage[node];
      const double peak_mib = status_kib(children_[node], "VmHWM:") / 1024;
      usage.memory_growth_kib += status_kib(children_[node], "RssAnon:");
      usage.peak_memory_mib =
          peak_mib - static_cast<double>(ledger_.nodes[node].buffer_bytes) / (1 << 20);
      outcome_.report.peak_rss_mib += peak_mib;
      outcome_.report.peak_node_rss_mib = std::max(outcome_.report.peak_node_rss_mib, peak_mib);
    }
  }

  const Job& job_;
  Ledger& ledger_;
  const replay::Placement placement_;
  std::deque<Child> children_;
  Outcome outcome_;
};

}  // namespace

Outcome run(const Job& job) {
  Ledger ledger(job);
  Outcome outcome = Cluster(job, ledger).run();
  judge(job, ledger, outcome);
  return outcome;
}

}  // namespace stile::bench::pool
