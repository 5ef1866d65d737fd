#include "bench/replay/plain_sockets.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <deque>
#include <map>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <vector>

#include "bench/replay/plain_pair.hpp"
#include "bench/resources.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Hello {
  std::uint64_t digest;
  std::uint64_t seed;
  /// Into Plan::pairs. Beyond them, a node that reports to node 0 for the start.
  std::uint64_t subject;
};

Socket dial(const LaneAddress& peer, const Hello& hello) {
  for (const auto give_up = Clock::now() + kSetUpTimeout;; std::this_thread::sleep_for(20ms)) {
    try {
      Socket socket = Socket::connect(peer.socket);
      socket.prefer_cubic();
      socket.send_value(hello);
      return socket;
    } catch (const std::system_error&) {
      if (Clock::now() >= give_up) throw;
    }
  }
}

class PlainProcess {
 public:
  explicit PlainProcess(const Role& role)
      : role_(role),
        own_(role.node_plan()),
        stripes_(role.placement.fabric_link_rates().size()),
        sources_{SourcePool(source_bytes_to_prefault(role))},
        rings_(own_.first_rings_bytes) {}

  [[noreturn]] void run() {
    connect();
    role_.reach(Stage::ready);
    role_.await(Phase::running);
    const Time set_up_cpu = process_cpu();
    carry_trace();
    role_.entry().saw_every_block = true;
    role_.reach(Stage::sent);

    role_.await(Phase::auditing);
    for (PlainReceiver& receiver : receivers_) role_.entry().wrong += receiver.audit();
    role_.entry().cpu = process_cpu() - set_up_cpu;
    role_.reach(Stage::audited);
    role_.await(Phase::over);
    _exit(0);
  }

 private:
  // Across machines it returns on every node at once, with the clock running.
  void connect() {
    const Plan& plan = role_.plan;
    const std::vector<Address>& addresses = role_.placement.addresses;
    const NodeId self = role_.life().node;
    std::vector<Socket> listeners;
    while (listeners.size() < stripes_) {
      listeners.push_back(Socket::listen(addresses[self].lanes[listeners.size()].socket));
    }
    for (const std::size_t index : own_.outbound) {
      Stripes stripes{.seed = random_seed()};
      for (std::size_t lane = 0; lane < stripes_; ++lane) {
        stripes.sockets.push_back(
            dial(addresses[plan.pairs[index].dst].lanes[lane], {plan.digest, stripes.seed, index}));
      }
      senders_.emplace_back(role_, plan.pairs[index], std::move(stripes), sources_);
    }

    const std::vector<Socket> waiting = accept_callers(listeners);
    if (!role_.placement.spans_machines()) return;
    if (self != 0) {
      const Socket roll = dial(addresses[0].lanes[0], {plan.digest, 0, plan.pairs.size()});
      std::ignore = roll.receive_value<char>();
    }
    for (const Socket& node : waiting) node.send_value('.');
    role_.start_clock();
  }

  /// Returns the connections of the nodes that wait for this one's signal to start.
  std::vector<Socket> accept_callers(const std::vector<Socket>& listeners) {
    const Plan& plan = role_.plan;
    const bool calls_roll = role_.placement.only_node == 0;
    std::map<std::size_t, Stripes> inbound;
    std::vector<Socket> waiting;
    for (const Socket& listener : listeners) {
      const std::size_t callers = own_.inbound.size() + (calls_roll ? plan.nodes.size() - 1 : 0);
      for (std::size_t count = 0; count < callers; ++count) {
        if (!listener.await_readable(kSetUpTimeout)) throw std::runtime_error("a node is missing");
        Socket socket = listener.accept();
        const auto hello = socket.receive_value<Hello>();
        if (hello.digest != plan.digest) {
          throw std::runtime_error("a node has another trace or flags");
        }
        if (hello.subject >= plan.pairs.size()) {
          waiting.push_back(std::move(socket));
        } else {
          inbound[hello.subject].seed = hello.seed;
          inbound[hello.subject].sockets.push_back(std::move(socket));
        }
      }
    }
    for (auto& [index, stripes] : inbound) {
      const Pair& pair = plan.pairs[index];
      receivers_.emplace_back(role_, pair, std::move(stripes),
                              rings_.data() + pair.first_ring_offset);
    }
    return waiting;
  }

  void carry_trace() {
    prctl(PR_SET_TIMERSLACK, 1UL);  // As for a Sender. The threads inherit it.
    std::vector<std::thread> threads;
    const auto start = [&](auto work) { threads.push_back(role_.spawn(work)); };
    for (PlainSender& sender : senders_) {
      start([&sender] { sender.fill(); });
      start([&sender] { sender.await_receipts(); });
      for (std::size_t i = 0; i < stripes_; ++i) start([&sender, i] { sender.send(i); });
    }
    for (PlainReceiver& receiver : receivers_) {
      for (std::size_t i = 0; i < stripes_; ++i) start([&receiver, i] { receiver.receive(i); });
      if (role_.plan.options.even_harness) start([&receiver] { receiver.check(); });
    }
    for (std::thread& thread : threads) thread.join();
  }

  const Role& role_;
  const NodePlan& own_;
  const std::size_t stripes_;
  SharedSources sources_;
  Buffer rings_;
  std::deque<PlainSender> senders_;
  std::deque<PlainReceiver> receivers_;
};

}  // namespace

void run_over_plain_sockets(const Role& role) {
  PlainProcess(role).run();
}

}  // namespace stile::bench::replay
