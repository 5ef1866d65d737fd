// rig_crowd KEY=VALUE...: a process of many nodes, each a target and a sender.
// It prints a card for each node, and then obeys lines on standard input. crowds.py drives it.
#include <sys/mman.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <exception>
#include <iostream>
#include <sstream>
#include <thread>
#include <utility>

#include "load.hpp"

namespace stile::crowd {
namespace {

[[noreturn]] void give_up(std::string_view why) {
  std::cerr << "rig_crowd: " << why << '\n';
  std::_Exit(2);
}

template <typename T>
T must(Result<T> result) {
  if (!result) give_up(result.error().message());
  return std::move(*result);
}

// Words of the form KEY=VALUE.
class Settings {
 public:
  explicit Settings(std::istream& words) {
    for (std::string word; words >> word;)
      values_[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }

  std::string text(const std::string& key) const {
    return values_.contains(key) ? values_.at(key) : "";
  }
  double number(const std::string& key) const {
    return values_.contains(key) ? std::stod(values_.at(key)) : 0;
  }
  std::size_t count(const std::string& key) const { return static_cast<std::size_t>(number(key)); }

 private:
  std::map<std::string, std::string> values_;
};

Flow flow_from(const Settings& settings) {
  const std::string priority = settings.text("priority");
  Flow flow{.name = settings.text("name"),
            .gets = settings.text("op") == "get",
            .keeps_endpoints = settings.text("endpoints") == "kept",
            .bytes = settings.count("bytes"),
            .first_node = settings.count("first_node"),
            .nodes = settings.count("nodes"),
            .first_peer = settings.count("first_peer"),
            .peers = settings.count("peers"),
            .begin = settings.number("begin"),
            .end = settings.number("end"),
            .rate = settings.number("rate"),
            .window = settings.count("window"),
            .burst = settings.count("burst"),
            .spread = settings.number("spread")};
  if (priority == "urgent") flow.priority = Priority::urgent;
  if (priority == "bulk") flow.priority = Priority::bulk;
  if (flow.bytes > kLargestBlock) give_up("a block is too large");
  return flow;
}

// Most of it is never touched, and so takes no memory.
std::span<std::byte> map_memory(std::size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) give_up("out of memory");
  return {static_cast<std::byte*>(start), bytes};
}

class Crowd {
 public:
  Crowd(const Settings& settings, std::span<const std::byte> block)
      : first_id_(settings.count("first_id")) {
    std::size_t port = settings.count("first_port");
    for (std::size_t index = 0; index < settings.count("nodes"); ++index) {
      Config config;
      for (auto& lane : config.lanes)
        lane.listen = settings.text("ip") + ":" + std::to_string(port++);
      config.io_threads = static_cast<decltype(config.io_threads)>(settings.count("io_threads"));
      config.max_connections =
          static_cast<decltype(config.max_connections)>(settings.count("max_connections"));
      Node& node = nodes_.emplace_back(must(Node::start(config)));
      const auto memory = memory_.emplace_back(map_memory(kBlockOffset + kLargestBlock));
      if (settings.count("filled") != 0)
        std::memcpy(&memory[kBlockOffset], block.data(), block.size());
      const Region& region = regions_.emplace_back(must(node.register_region(memory)));
      std::cout << node.address().to_string() << ' ' << region.handle().to_string() << '\n';
    }
  }

  std::span<Node> nodes() { return nodes_; }

  void print_meters() {
    std::size_t endpoints = 0, held = 0, reissued_bytes = 0, hedges = 0, lanes_replaced = 0;
    for (Node& node : nodes_) {
      const Snapshot snapshot = node.snapshot();
      endpoints += snapshot.endpoints.size();
      reissued_bytes += snapshot.counters.reissued_bytes;
      hedges += snapshot.counters.hedges;
      lanes_replaced += snapshot.counters.lanes_replaced;
      for (const auto& endpoint : snapshot.endpoints)
        held += endpoint.held == Held::by_own_node ? 1 : 0;
    }
    std::cout << "endpoints=" << endpoints << " held=" << held
              << " reissued_bytes=" << reissued_bytes << " hedges=" << hedges
              << " lanes_replaced=" << lanes_replaced << '\n';
  }

  // As SENDER:TARGET:COUNT, for those that are not zero.
  void print_counters() const {
    for (std::size_t index = 0; index < memory_.size(); ++index) {
      auto* counters = reinterpret_cast<std::uint64_t*>(memory_[index].data());
      for (std::size_t sender = 0; sender < kCounters; ++sender) {
        const std::uint64_t count = std::atomic_ref(counters[sender]).load();
        if (count != 0) std::cout << sender << ':' << first_id_ + index << ':' << count << ' ';
      }
    }
    std::cout << '\n';
  }

 private:
  std::size_t first_id_;
  std::vector<Node> nodes_;
  std::vector<std::span<std::byte>> memory_;
  std::vector<Region> regions_;
};

void obey(const std::string& line, Crowd& crowd, Load& load) {
  std::istringstream words(line);
  std::string verb;
  words >> verb;
  if (verb == "peer") {
    std::size_t id = 0;
    std::string address, region;
    words >> id >> address >> region;
    load.meet(id, {must(Address::parse(address)), must(RegionHandle::parse(region))});
  } else if (verb == "flow") {
    load.add(flow_from(Settings(words)));
  } else if (verb == "meters") {
    crowd.print_meters();
  } else if (verb == "counters") {
    crowd.print_counters();
  } else if (verb == "open") {
    std::cout << load.open_trains() << '\n';
  } else if (verb == "record") {
    load.write_record();
    std::cout << "done\n";
  } else {
    give_up("no such command: " + line);
  }
}

[[noreturn]] void serve(const Settings& settings) {
  std::vector<std::uint64_t> pattern(kLargestBlock / sizeof(std::uint64_t));
  for (std::size_t index = 0; index < pattern.size(); ++index)
    pattern[index] = (index + 1) * 0x9e3779b97f4a7c15;
  const auto block = std::as_bytes(std::span(pattern));
  Crowd crowd(settings, block);
  Load load(crowd.nodes(), settings.count("first_id"), block);
  std::thread([&load] { load.run(); }).detach();
  for (std::string line; std::cout.flush() && std::getline(std::cin, line);)
    obey(line, crowd, load);
  std::_Exit(0);  // The load never ends.
}

}  // namespace
}  // namespace stile::crowd

int main(int argc, char** argv) try {
  std::stringstream words;
  for (int index = 1; index < argc; ++index) words << argv[index] << ' ';
  stile::crowd::serve(stile::crowd::Settings(words));
} catch (const std::exception& error) {
  stile::crowd::give_up(error.what());
}
