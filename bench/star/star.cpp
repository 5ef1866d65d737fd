#include "bench/star/star.hpp"

#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <deque>

#include "bench/child.hpp"
#include "bench/or_throw.hpp"
#include "bench/resources.hpp"

namespace stile::bench::star {
namespace {

struct Arrival {
  double share = 0;
  std::uint64_t tallies = 0;  ///< That follow. Only a process that is leaving has any.
};

}  // namespace

Member::Member(const replay::Placement& placement, NodeId id, const Socket& parent)
    : placement_(placement),
      id_(id),
      parent_(parent),
      node_(or_throw(Node::start(placement.config_of(id)))) {
  // By default a timer may fire 50 us late, which would count against every train.
  prctl(PR_SET_TIMERSLACK, 1UL);
}

double Member::meet(double share) {
  parent_.send_value(Arrival{.share = share});
  return parent_.receive_value<double>();
}

Tally& Member::measure(const std::string& variant, const std::function<void(Tally&)>& round) {
  Tally& tally = tallies_[variant];
  meet();
  const Counters before = node_.snapshot().counters;
  const Duration cpu = process_cpu();
  meet();
  const auto start = Clock::now();
  if (round) round(tally);
  meet();
  if (id_ == kHub) tally.totals.elapsed += Clock::now() - start;
  tally.totals.cpu += process_cpu() - cpu;
  const Counters after = node_.snapshot().counters;
  for (const CounterField& field : kCounterFields) {
    tally.totals.counters.*field.member += after.*field.member - before.*field.member;
  }
  return tally;
}

void Member::leave() {
  parent_.send_value(Arrival{.tallies = tallies_.size()});
  for (auto& [variant, tally] : tallies_) {
    tally.note("peak_rss_mib", peak_rss_mib());
    parent_.send_string(variant);
    tally.send(parent_);
  }
}

Tallies run_star(NodeId nodes, const Config& settings, const std::function<void(Member&)>& part,
                 const std::function<void(NodeId)>& before_node_starts) {
  return run_star({.addresses = replay::loopback_addresses(nodes), .settings = settings}, part,
                  before_node_starts);
}

Tallies run_star(const replay::Placement& placement, const std::function<void(Member&)>& part,
                 const std::function<void(NodeId)>& before_node_starts) {
  allow_all_descriptors();
  const auto nodes = static_cast<NodeId>(placement.addresses.size());
  std::deque<Child> children;
  for (NodeId id = 0; id < nodes; ++id) {
    children.emplace_back(fmt::format("node {}", id), [&](const Socket& parent) {
      placement.enter(id);
      if (before_node_starts) before_node_starts(id);
      Member member(placement, id, parent);
      part(member);
      member.leave();
    });
  }

  Tallies tallies;
  for (;;) {
    double sum = 0;
    for (const Child& child : children) {
      const auto arrival = child.socket().receive_value<Arrival>();
      sum += arrival.share;
      for (std::uint64_t count = 0; count < arrival.tallies; ++count) {
        tallies[child.socket().receive_string()].receive_and_add(child.socket());
      }
    }
    if (!tallies.empty()) break;
    // The hub comes last, so that waking the others is not part of its round.
    for (NodeId id = nodes; id-- > 0;) children[id].socket().send_value(sum);
  }
  for (Child& child : children) {
    if (!child.join()) throw std::runtime_error("a node did not end cleanly");
  }
  return tallies;
}

void keep_to_half_of_the_cores(bool upper) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  const int half = CPU_COUNT(&cores) / 2;
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && (seen++ >= half) != upper) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

double peak_rss_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss) / 1024;
}

}  // namespace stile::bench::star
