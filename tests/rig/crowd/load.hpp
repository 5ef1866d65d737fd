// The work that a crowd's nodes send, and its record.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <queue>
#include <random>
#include <span>
#include <stile/node.hpp>
#include <string>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <vector>

namespace stile::crowd {

// A node's region has a counter for each sender, and then room for a block.
constexpr std::size_t kCounters = 1 << 16;
constexpr std::size_t kBlockOffset = kCounters * sizeof(std::uint64_t);
constexpr std::size_t kLargestBlock = 2 << 20;

struct Peer {
  Address address;
  RegionHandle region;
};

// A train is a put or a get, a fence, and an add to its sender's counter, for a peer picked at
// random. Times are in seconds, on the monotonic clock.
struct Flow {
  std::string name;
  bool gets = false;
  bool keeps_endpoints = false;  // Or else each train has a new one.
  Priority priority = Priority::normal;
  std::size_t bytes = 0;
  std::size_t first_node = 0, nodes = 0;  // Of this process.
  std::size_t first_peer = 0, peers = 0;
  double begin = 0, end = 0;
  // What each node sends.
  double rate = 0;         // Trains a second, as Poisson arrivals.
  std::size_t window = 0;  // Trains that are replaced as they end.
  std::size_t burst = 0;   // Trains that are not.
  double spread = 0;       // The window and the burst start within so long.
};

// Thread-safe. Every put writes `block`, and every get must read it.
class Load {
 public:
  Load(std::span<Node> nodes, std::size_t first_id, std::span<const std::byte> block);

  [[noreturn]] void run();
  void meet(std::size_t id, Peer peer);
  void add(Flow flow);
  std::size_t open_trains();
  // Records the trains that have not ended, as "open", and flushes the record.
  void write_record();

 private:
  struct Kept {
    Endpoint endpoint;
    std::uint64_t resets = 0;
  };
  struct Train {
    const Flow* flow = nullptr;
    std::size_t node = 0, peer = 0;
    double began = 0;
    std::optional<Endpoint> own;
    Kept* kept = nullptr;
    std::uint64_t resets_before = 0;
    std::vector<std::byte> read;
  };
  struct Start {
    double at = 0;
    const Flow* flow = nullptr;
    std::size_t node = 0;
    bool is_arrival = false;
    bool operator<(const Start& other) const { return at > other.at; }
  };

  void plan_arrival(const Flow& flow, std::size_t node, double after);
  double begin_due_trains();
  Endpoint& endpoint_for(Train& train);
  void begin(const Flow& flow, std::size_t node);
  void finish(std::uint64_t tag, Errc code, std::uint64_t fetched);
  void record(const Train& train, std::string_view outcome, std::uint64_t fetched);

  std::span<Node> nodes_;
  std::size_t first_id_;
  std::span<const std::byte> block_;
  CompletionQueue completions_;

  std::mutex mutex_;
  std::ofstream record_;
  std::mt19937_64 random_;
  std::map<std::size_t, Peer> peers_;
  std::deque<Flow> flows_;
  std::priority_queue<Start> starts_;
  std::map<std::tuple<const Flow*, std::size_t, std::size_t>, Kept> kept_;  // By node and peer.
  std::unordered_map<std::uint64_t, Train> trains_;                         // By tag.
  std::uint64_t last_tag_ = 0;
};

}  // namespace stile::crowd
