#include "bench/replay/plain_sockets.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <future>
#include <map>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/resources.hpp"
#include "bench/socket.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::minutes kSetUpPatience{5};

struct Hello {
  std::uint64_t digest;
  std::uint64_t seed;
  /// Into Plan::pairs. Beyond them, a node that reports to node 0 for the start.
  std::uint64_t subject;
};

struct PairEnd {
  Socket socket;
  std::uint64_t seed = 0;
  Buffer memory;
};

Socket dial(const Address& peer, const Hello& hello) {
  for (const auto give_up = Clock::now() + kSetUpPatience;; std::this_thread::sleep_for(20ms)) {
    try {
      Socket socket = Socket::connect(peer.lanes.front().socket);
      socket.send_value(hello);
      return socket;
    } catch (const std::system_error&) {
      if (Clock::now() >= give_up) throw;
    }
  }
}

void send_pair(const Pair& pair, const PairEnd& end, Check check, Clock::time_point start) {
  for (const PairRow& row : pair.rows) {
    std::this_thread::sleep_until(start + row.train.due);
    const auto block = end.memory.bytes().first(row.train.block_bytes);
    for (std::uint64_t at = row.first_block; at < row.end_block(); ++at) {
      Pattern{check, row.train.piece_bytes}.fill(block, derive_seed(end.seed, at));
      end.socket.send(block);
    }
  }
}

void await_receipts(const Pair& pair, const PairEnd& end, Ledger& ledger, Clock::time_point start) {
  for (const PairRow& row : pair.rows) {
    std::ignore = end.socket.receive_value<char>();
    const std::uint64_t blocks = row.train.blocks;
    ledger.sent[row.row] = {.issued = blocks, .done = blocks, .ended = Clock::now() - start};
  }
}

/// Returns the number of wrong blocks.
std::uint64_t receive_pair(const Pair& pair, const PairEnd& end, Check check, Ledger& ledger) {
  std::uint64_t wrong = 0;
  for (const PairRow& row : pair.rows) {
    for (std::uint64_t at = row.first_block; at < row.end_block(); ++at) {
      const auto block =
          end.memory.bytes().subspan(pair.slot_offset(at % pair.slots), row.train.block_bytes);
      end.socket.receive(block);
      if (at + 1 == row.end_block()) end.socket.send_value('.');
      if (!Pattern{check, row.train.piece_bytes}.matches(block, derive_seed(end.seed, at))) ++wrong;
    }
    ledger.received[row.row].announced = row.train.blocks;
  }
  return wrong;
}

/// Returns, on every node at once, when all their pairs are connected.
std::map<std::size_t, PairEnd> connect_pairs(const Plan& plan, const Placement& placement) {
  const NodeId self = *placement.only_node;
  const NodePlan& own = plan.nodes[self];
  const Socket listener = Socket::listen(placement.addresses[self].lanes.front().socket);
  std::map<std::size_t, PairEnd> ends;
  for (const std::size_t index : own.outbound) {
    const Pair& pair = plan.pairs[index];
    const Hello hello{plan.digest, random_seed(), index};
    ends[index] = {dial(placement.addresses[pair.dst], hello), hello.seed, Buffer(pair.slot_bytes)};
  }

  std::vector<Socket> waiting;
  const std::size_t callers = own.inbound.size() + (self == 0 ? plan.nodes.size() - 1 : 0);
  for (std::size_t count = 0; count < callers; ++count) {
    if (!listener.await_readable(kSetUpPatience)) throw std::runtime_error("a node is missing");
    Socket socket = listener.accept();
    const auto hello = socket.receive_value<Hello>();
    if (hello.digest != plan.digest) throw std::runtime_error("a node has another trace or flags");
    if (hello.subject >= plan.pairs.size()) {
      waiting.push_back(std::move(socket));
    } else {
      ends[hello.subject] = {std::move(socket), hello.seed,
                             Buffer(plan.pairs[hello.subject].ring_bytes())};
    }
  }
  if (self != 0) {
    const Socket roll = dial(placement.addresses[0], {plan.digest, 0, plan.pairs.size()});
    std::ignore = roll.receive_value<char>();
  }
  for (const Socket& node : waiting) node.send_value('.');
  return ends;
}

}  // namespace

void replay_over_plain_sockets(const Plan& plan, const Placement& placement, Ledger& ledger) {
  if (!plan.workload.faults.empty()) throw std::runtime_error("plain sockets take no faults");
  const NodePlan& own = plan.nodes[*placement.only_node];
  const std::map<std::size_t, PairEnd> ends = connect_pairs(plan, placement);
  const Clock::time_point start = Clock::now() + 100ms;
  const Time set_up_cpu = process_cpu();
  const Check check = plan.options.check;

  std::vector<std::future<void>> senders;
  std::vector<std::future<std::uint64_t>> receivers;
  for (const std::size_t i : own.outbound) {
    senders.push_back(std::async(std::launch::async,
                                 [&, i] { send_pair(plan.pairs[i], ends.at(i), check, start); }));
    senders.push_back(std::async(
        std::launch::async, [&, i] { await_receipts(plan.pairs[i], ends.at(i), ledger, start); }));
  }
  for (const std::size_t i : own.inbound) {
    receivers.push_back(std::async(std::launch::async, [&, i] {
      return receive_pair(plan.pairs[i], ends.at(i), check, ledger);
    }));
  }

  ProcessEntry& entry = ledger.processes[own.processes.front()];
  for (auto& sender : senders) sender.get();
  for (auto& receiver : receivers) entry.wrong.blocks += receiver.get();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  entry.peak_rss_kib = usage.ru_maxrss;
  entry.cpu = process_cpu() - set_up_cpu;
  entry.stage = Stage::audited;
}

}  // namespace stile::bench::replay
