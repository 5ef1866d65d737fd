#include "bench/names/run.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <list>
#include <thread>

#include "bench/child.hpp"
#include "bench/or_throw.hpp"
#include "bench/pattern.hpp"
#include "bench/quantiles.hpp"
#include "bench/resources.hpp"
#include "bench/shared_array.hpp"
#include "stile/node.hpp"

namespace stile::bench::names {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr auto kTimeout = 40s;
constexpr auto kPause = 50ms;

// These are shared with the children.
struct Name {
  std::atomic<std::uint64_t> incarnation;  // Once it has been claimed.
  std::atomic<Clock::time_point> claimed_at;
};
struct Tally {
  std::atomic<std::uint64_t> failed_claims;
  std::atomic<std::uint64_t> failed_renewals;
  std::uint64_t wrong;  // These two are the visitor's.
  Histogram connect_us;
};

std::string name_of(std::size_t index) {
  return fmt::format("node-{}", index);
}

class Cluster {
 public:
  explicit Cluster(const Job& job) : job_(job), survivors_(job.names / 2), names_(job.names) {}

  Outcome run() {
    Outcome outcome;
    const Clock::time_point started_at = Clock::now();
    const std::list<Child> lasting = start(0, survivors_);
    const std::list<Child> doomed = start(survivors_, job_.names);
    outcome.claimed_ms = await(names_, started_at);
    if (outcome.claimed_ms.max != kInfinitelyLate) {
      Child visitor("the visitor", [this](const Socket& parent) { visit(parent); });
      outcome.etcd_cores = hold();

      const Clock::time_point killed_at = Clock::now();
      for (const Child& child : doomed) kill(child.pid(), SIGKILL);
      for (Name& name : names_.subspan(survivors_)) name.incarnation = 0;
      const std::list<Child> successors = start(survivors_, job_.names);
      outcome.back_ms = await(names_.subspan(survivors_), killed_at);
      visitor.socket().send_value(std::byte{});
      if (!visitor.join()) throw std::runtime_error("the visitor ended badly");
    }
    outcome.connect_ms = tally().connect_us.quantiles().scaled(1e-3);
    outcome.failed_claims = tally().failed_claims;
    outcome.failed_renewals = tally().failed_renewals;
    outcome.wrong = tally().wrong;
    return outcome;
  }

 private:
  [[nodiscard]] Tally& tally() const { return tally_[0]; }

  [[nodiscard]] std::list<Child> start(unsigned first, unsigned end) const {
    std::list<Child> children;
    for (; first < end; first += job_.per_process) {
      children.emplace_back(name_of(first), [&](const Socket& /*parent*/) {
        closefrom(STDERR_FILENO + 1);  // It has inherited one for each child before it.
        Node node = or_throw(Node::start(job_.settings));
        std::vector<std::optional<NameClaim>> claims(std::min(job_.per_process, end - first));
        std::vector<std::jthread> threads;
        for (unsigned at = 0; at < claims.size(); ++at) {
          threads.emplace_back([&, at] { claims[at] = claim(node, first + at); });
        }
        for (;;) pause();
      });
    }
    return children;
  }

  [[nodiscard]] NameClaim claim(Node& node, unsigned index) const {
    const Registry registry = or_throw(Registry::open(job_.etcd));
    const auto on_change = [this](const Status& status) {
      tally().failed_renewals += status ? 0 : 1;
    };
    for (;; std::this_thread::sleep_for(1s)) {
      if (Result<NameClaim> held = registry.claim(node, name_of(index), on_change)) {
        names_[index].claimed_at = Clock::now();
        names_[index].incarnation = node.incarnation();
        return *std::move(held);
      }
      ++tally().failed_claims;
    }
  }

  [[nodiscard]] static Quantiles await(std::span<const Name> names, Clock::time_point since) {
    const auto is_claimed = [](const Name& name) { return name.incarnation != 0; };
    while (!std::ranges::all_of(names, is_claimed) && Clock::now() < since + kTimeout) {
      std::this_thread::sleep_for(kPause);
    }
    std::vector<double> times_ms;
    for (const Name& name : names) {
      times_ms.push_back(is_claimed(name) ? (name.claimed_at.load() - since) / Milliseconds(1)
                                          : kInfinitelyLate);
    }
    return Quantiles::of(std::move(times_ms));
  }

  [[nodiscard]] double hold() const {
    const auto etcd_cpu = [this] { return job_.etcd_pid > 0 ? process_cpu(job_.etcd_pid) : 0ns; };
    const auto cpu_before = etcd_cpu();
    const Clock::time_point from = Clock::now();
    std::this_thread::sleep_for(job_.hold);
    return Milliseconds(etcd_cpu() - cpu_before) / (Clock::now() - from);
  }

  void visit(const Socket& parent) const {
    Node node = or_throw(Node::start(job_.settings));
    RegistryConfig patient = job_.etcd;
    patient.timeout = kTimeout;
    const Registry registry = or_throw(Registry::open(patient));
    for (std::uint64_t visits = 0; !parent.await_readable(kPause); ++visits) {
      const std::size_t index = derive_seed(0, visits) % survivors_;
      const Clock::time_point asked_at = Clock::now();
      if (const Result<Endpoint> endpoint = registry.connect(node, name_of(index), 10s)) {
        tally().connect_us.add((Clock::now() - asked_at) / 1us);
        if (endpoint->peer().incarnation != names_[index].incarnation) ++tally().wrong;
      } else {
        tally().connect_us.add_infinitely_late();
      }
    }
    // A name that is still being claimed is late, and not wrong.
    std::vector<std::uint64_t> claimed;
    for (const Name& name : names_) claimed.push_back(name.incarnation);
    std::map<std::string, Address> listed = or_throw(registry.list());
    for (std::size_t index = 0; index < claimed.size(); ++index) {
      if (claimed[index] != 0 && listed[name_of(index)].incarnation != claimed[index])
        ++tally().wrong;
    }
  }

  const Job& job_;
  const unsigned survivors_;
  SharedArray<Name> names_;
  SharedArray<Tally> tally_{1};
};

}  // namespace

Outcome run(const Job& job) {
  allow_all_descriptors();
  // In a child, since looking a host up starts a thread.
  const auto check = [&](const Socket& /*parent*/) {
    or_throw(or_throw(Registry::open(job.etcd)).list());
  };
  if (!Child("etcd", check).join()) throw std::runtime_error("no name was claimed");
  return Cluster(job).run();
}

}  // namespace stile::bench::names
