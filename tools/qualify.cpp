// One end only offers a region. The other makes every trial, through the public API: so each is of
// the code that a program would run. M1 to M3 are as in docs/internals/movers.md.
#include "qualify.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <random>
#include <stdexcept>
#include <thread>
#include <vector>

#include "stile/stile.hpp"
#include "trial_memory.hpp"

namespace stile::tools {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
using Buffer = std::vector<std::byte>;

constexpr std::string_view kRegionName = "qualify";
constexpr std::size_t kBlocks = 8;  // In flight at once.
constexpr std::size_t kPieceBytes = 64 << 10;
constexpr auto kLongestWait = 30s;
/// A card's retries have ended by then, so whatever was going to land late has.
constexpr auto kLateness = 300ms;
constexpr unsigned kLeastRounds = 3;
/// No block has this byte.
constexpr std::byte kScribble{0xff};

enum class Way : std::uint8_t { put, get };

template <typename Value>
Value need(Result<Value> result) {
  if (!result) throw std::runtime_error(std::string(result.error().message()));
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

double milliseconds_since(Clock::time_point start) {
  return Seconds(Clock::now() - start).count() * 1e3;
}

std::uint64_t total(const Node& node, std::uint64_t RdmaSnapshot::*member) {
  std::uint64_t sum = 0;
  for (const PortSnapshot& port : node.snapshot().ports) sum += port.rdma ? *port.rdma.*member : 0;
  return sum;
}

struct Server {
  Server(const Config& config, const QualifyFlags& flags)
      : memory(need(TrialMemory::make(kBlocks * (flags.block_kib << 10U), flags.gpu))),
        node(need(Node::start(config))),
        exposure(need(node.expose(memory->bytes(), /*readable=*/true))),
        region(need(node.register_region(memory->bytes()))) {
    need(node.publish(kRegionName, region.handle().to_string()));
  }

  std::unique_ptr<TrialMemory> memory;
  Node node;
  Exposure exposure;  // A region alone would go on without, if the memory cannot be pinned.
  Region region;
};

class Trials {
 public:
  Trials(const Config& config, const QualifyFlags& flags, const std::string& peer)
      : least_time_(flags.seconds),
        node_(need(Node::start(config))),
        peer_(need(node_.resolve(peer))),
        theirs_(need(RegionHandle::parse(need(node_.lookup(peer_, kRegionName))))) {
    require(theirs_.size_bytes > 0 && theirs_.size_bytes % (kBlocks * kPieceBytes) == 0,
            "the peer is not `stile qualify --serve`");
    memory_ = need(TrialMemory::make(theirs_.size_bytes, flags.gpu));
    exposure_ = need(node_.expose(memory_->bytes(), /*readable=*/true));
  }

  std::string use_every_lane() {
    Endpoint endpoint = connect();
    std::string devices;
    for (unsigned lane = 0; lane < node_.snapshot().ports.size(); ++lane) {
      const auto rdma = [&] { return node_.snapshot().ports[lane].rdma; };
      if (!rdma()) continue;
      const auto has_carried = [](const RdmaSnapshot& it) {
        return it.sent_bytes > 0 && it.received_bytes > 0;
      };
      for (const auto end = Clock::now() + kLongestWait; !has_carried(*rdma());) {
        if (Clock::now() > end)
          throw std::runtime_error(fmt::format("lane {} read nothing. {}", lane, rdma()->fault));
        move_all(endpoint, Way::put);
        move_all(endpoint, Way::get);
      }
      devices += (devices.empty() ? "" : ", ") + rdma()->device;
    }
    return devices;
  }

  /// M1. Each block is looked at as soon as it completes, and is then written over.
  std::string end_reads() {
    Endpoint endpoint = connect();
    const unsigned rounds = repeat([&] {
      const Buffer sent = paint();
      const std::uint64_t before = total(node_, &RdmaSnapshot::received_bytes);
      move_all(endpoint, Way::put);
      scribble();
      move_all(endpoint, Way::get);
      require(look() == sent, "a get completed before all its bytes could be seen");
      scribble();
      return total(node_, &RdmaSnapshot::received_bytes) > before;
    });
    require_no_late_write();
    return fmt::format("{} rounds", rounds);
  }

  /// M2.
  std::string close_under_gets() {
    return close_under(Way::get, [&] { require_no_late_write(); });
  }

  /// M3.
  std::string close_under_puts() {
    Endpoint witness = connect();
    return close_under(Way::put, [&] {
      std::this_thread::sleep_for(kLateness);
      move_all(witness, Way::get);
      require(std::ranges::count(look(), kScribble) == 0,
              "what was written to a source after its endpoint had closed reached the peer");
    });
  }

  std::string measure(Way way, std::size_t page_bytes) {
    Endpoint endpoint = connect();
    // A put that was offered to a card, and then sent again, was not read.
    const auto by_rdma = [&] {
      if (way == Way::get) return static_cast<double>(total(node_, &RdmaSnapshot::received_bytes));
      return static_cast<double>(total(node_, &RdmaSnapshot::sent_bytes)) -
             static_cast<double>(node_.snapshot().counters.reissued_bytes);
    };
    const double by_rdma_before = by_rdma();
    const std::clock_t cpu_before = std::clock();
    const auto start = Clock::now();
    std::size_t blocks = 0;
    for (; blocks < kBlocks || Clock::now() < start + least_time_; ++blocks) {
      if (blocks >= kBlocks) finish(1);
      begin(endpoint, way, blocks % kBlocks, page_bytes);
    }
    finish(kBlocks);
    const double seconds = Seconds(Clock::now() - start).count();
    const double cpu_seconds = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
    const auto bytes = static_cast<double>(blocks * block_bytes());
    return fmt::format("{:.3f} GB/s on {:.2f} cores, {:.0f}% by RDMA", bytes / seconds / 1e9,
                       cpu_seconds / seconds,
                       100 * std::max(by_rdma() - by_rdma_before, 0.0) / bytes);
  }

  std::string time_queue_pairs() {
    const auto has_none = [&] { return total(node_, &RdmaSnapshot::connections) == 0; };
    std::vector<double> joins_ms;
    std::vector<double> closes_ms;
    repeat([&] {
      await(has_none);
      Endpoint endpoint = node_.connect(peer_);
      need(endpoint.ping(Tag{}));
      finish(1);
      const std::uint64_t before = total(node_, &RdmaSnapshot::received_bytes);
      auto start = Clock::now();
      await([&] {
        need(endpoint.get(memory_->bytes().first(4 << 10), theirs_.at(0), Tag{}));
        finish(1);
        return total(node_, &RdmaSnapshot::received_bytes) > before;
      });
      joins_ms.push_back(milliseconds_since(start));
      start = Clock::now();
      endpoint.close();
      await(has_none);
      closes_ms.push_back(milliseconds_since(start));
      return true;
    });
    std::ranges::sort(joins_ms);
    std::ranges::sort(closes_ms);
    return fmt::format("{:.2f} ms to the first READ (max {:.2f}), {:.2f} to destroy (max {:.2f})",
                       joins_ms[joins_ms.size() / 2], joins_ms.back(),
                       closes_ms[closes_ms.size() / 2], closes_ms.back());
  }

  std::string count_copies() {
    require(total(node_, &RdmaSnapshot::copied_bytes) == 0, "the CPU copied what a card had read");
    return fmt::format("none of {} MiB", total(node_, &RdmaSnapshot::received_bytes) >> 20U);
  }

 private:
  [[nodiscard]] std::size_t block_bytes() const { return theirs_.size_bytes / kBlocks; }

  template <typename Condition>
  static void await(const Condition& condition) {
    for (const auto end = Clock::now() + kLongestWait; !condition(); std::this_thread::yield())
      require(Clock::now() < end, "it made no progress by RDMA; `stile ping` may say why");
  }

  /// Gives how many rounds were a real test, which `round` says. A trial with too few fails.
  template <typename Round>
  unsigned repeat(const Round& round) {
    const auto start = Clock::now();
    unsigned rounds = 0;
    while (rounds < kLeastRounds || Clock::now() < start + least_time_) {
      await(round);
      ++rounds;
    }
    return rounds;
  }

  /// One whose gets are being read by a card.
  Endpoint connect() {
    Endpoint endpoint = node_.connect(peer_);
    const std::uint64_t before = total(node_, &RdmaSnapshot::received_bytes);
    await([&] {
      begin(endpoint, Way::get, 0);
      finish(1);
      return total(node_, &RdmaSnapshot::received_bytes) >= before + block_bytes();
    });
    return endpoint;
  }

  /// Backwards, so that no pages are merged with their neighbours.
  void begin(Endpoint& endpoint, Way way, std::size_t block, std::size_t page_bytes = kPieceBytes) {
    std::vector<Put> puts;
    std::vector<Get> gets;
    for (std::size_t left = block_bytes(); left > 0; left -= page_bytes) {
      const std::size_t at = block * block_bytes() + left - page_bytes;
      const std::span page = memory_->bytes().subspan(at, page_bytes);
      way == Way::put ? puts.push_back({page, theirs_.at(at)})
                      : gets.push_back({page, theirs_.at(at)});
    }
    need(way == Way::put ? endpoint.put(puts, Tag{}) : endpoint.get(gets, Tag{}));
  }

  /// Gives how many of them were cancelled.
  std::size_t finish(std::size_t count) {
    std::size_t cancelled = 0;
    for (; count > 0; --count) {
      const std::optional<Completion> done = node_.completions().wait(kLongestWait);
      require(done.has_value(), "an operation never completed");
      if (!done->ok() && done->code != Errc::cancelled) need(Status(fail(done->code)));
      cancelled += done->ok() ? 0 : 1;
    }
    return cancelled;
  }

  void move_all(Endpoint& endpoint, Way way) {
    for (std::size_t block = 0; block < kBlocks; ++block) begin(endpoint, way, block);
    finish(kBlocks);
  }

  /// Closes an endpoint once the first of its blocks is done, and at once reuses their memory.
  template <typename Check>
  std::string close_under(Way way, const Check& check) {
    double longest_ms = 0;
    const unsigned rounds = repeat([&] {
      Endpoint endpoint = connect();
      std::ignore = paint();
      if (way == Way::put) move_all(endpoint, way);  // Whatever the peer had is gone.
      for (std::size_t block = 0; block < kBlocks; ++block) begin(endpoint, way, block);
      finish(1);
      const auto start = Clock::now();
      endpoint.close();
      const bool was_cut_short = finish(kBlocks - 1) > 0;
      longest_ms = std::max(longest_ms, milliseconds_since(start));
      scribble();
      check();
      return was_cut_short;
    });
    return fmt::format("{} rounds; the longest close took {:.2f} ms", rounds, longest_ms);
  }

  [[nodiscard]] Buffer paint() {
    Buffer painted(theirs_.size_bytes);
    for (std::size_t at = 0; at < painted.size(); at += sizeof(std::uint64_t)) {
      const std::uint64_t word = random_() & 0x7f7f'7f7f'7f7f'7f7fU;
      std::memcpy(&painted[at], &word, sizeof word);
    }
    need(memory_->write(painted));
    return painted;
  }
  void scribble() { need(memory_->write(scribbles_)); }
  [[nodiscard]] const Buffer& look() {
    need(memory_->read(seen_));
    return seen_;
  }
  void require_no_late_write() {
    std::this_thread::sleep_for(kLateness);
    require(look() == scribbles_, "a card wrote to a buffer after its get had completed");
  }

  const Seconds least_time_;
  std::unique_ptr<TrialMemory> memory_;  // It outlasts the node.
  Node node_;
  const Address peer_;
  const RegionHandle theirs_;
  Exposure exposure_;
  const Buffer scribbles_ = Buffer(theirs_.size_bytes, kScribble);
  Buffer seen_ = Buffer(theirs_.size_bytes);
  std::mt19937_64 random_{std::random_device()()};
};

void run_trials(Trials& trials) {
  const auto tell = [](std::string_view name, const auto& trial) {
    fmt::print("{:<46}", name);
    std::fflush(stdout);
    try {
      fmt::print("{}\n", trial());
    } catch (const std::runtime_error&) {
      fmt::print("FAILED\n");
      throw;
    }
  };
  tell("Every direct lane reads", [&] { return trials.use_every_lane(); });
  tell("M1. A READ that has ended is whole, and over", [&] { return trials.end_reads(); });
  tell("M2. Nothing lands after a close", [&] { return trials.close_under_gets(); });
  tell("M3. Nothing leaves after a close", [&] { return trials.close_under_puts(); });
  for (const Way way : {Way::put, Way::get}) {
    for (const std::size_t page_kib : {64, 32, 4}) {
      tell(fmt::format("{} of {} KiB", way == Way::put ? "Puts" : "Gets", page_kib),
           [&] { return trials.measure(way, page_kib << 10U); });
    }
  }
  tell("A queue pair", [&] { return trials.time_queue_pairs(); });
  tell("Copied by this end's CPU", [&] { return trials.count_copies(); });
}

std::string lane_of(const Node& node) {
  return node.address().lanes.front().socket.to_string();
}

void serve(const Config& config, const QualifyFlags& flags) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int each : {SIGTERM, SIGINT, SIGHUP}) ::sigaddset(&signals, each);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const Server server(config, flags);
  fmt::print("On the other machine, run: stile qualify -c FILE {}\n", lane_of(server.node));
  std::fflush(stdout);
  int signal = 0;
  ::sigwait(&signals, &signal);
  const std::uint64_t copied_bytes = total(server.node, &RdmaSnapshot::copied_bytes);
  fmt::print("Its cards read {} MiB, of which its CPU copied {} bytes\n",
             total(server.node, &RdmaSnapshot::received_bytes) >> 20U, copied_bytes);
}

}  // namespace

Status run_qualify(Config config, const QualifyFlags& flags) try {
  const auto has_rdma = [](const LaneConfig& lane) { return !lane.rdma.empty(); };
  require(std::ranges::any_of(config.lanes, has_rdma),
          R"(no lane has `rdma`; give -c a file whose lanes have rdma = "auto,direct")");
  require(flags.block_kib % (kPieceBytes >> 10U) == 0, "--block-kib must be a multiple of 64");
  for (LaneConfig& lane : config.lanes) {
    if (has_rdma(lane)) lane.rdma += ",direct";
    lane.listen = lane.listen.substr(0, lane.listen.rfind(':')) + ":0";
    if (!lane.advertise.empty())
      lane.advertise = lane.advertise.substr(0, lane.advertise.rfind(':')) + ":0";
  }
  config.movers = false;  // On one host, those would come first.
  if (flags.serve) {
    serve(config, flags);
    return {};
  }
  std::optional<Server> server;
  if (flags.peer.empty()) {
    server.emplace(config, flags);
    fmt::print("Both ends are in this process: no switch is crossed, and the cores are of both.\n");
  }
  Trials trials(config, flags, server ? lane_of(server->node) : flags.peer);
  run_trials(trials);
  return {};
} catch (const std::runtime_error& error) {
  return fail(Errc::system, error.what());
}

}  // namespace stile::tools
