// A convoy is many endpoints to one peer, each with a backlog that outlasts the episode. They
// fill both links, and would keep them if they could.
#include <fstream>
#include <thread>

#include "offer.hpp"
#include "pattern.hpp"
#include "stream.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kBlocks = 96;

struct Order {
  unsigned number = 0;  ///< Zero while there is none.
  unsigned target = 0;
  unsigned endpoints = 0;
};

Order current_order(const Options& options) {
  Order order;
  std::ifstream file(options.directory / fmt::format("{}.convoy", options.node));
  return file >> order.number >> order.target >> order.endpoints ? order : Order{};
}

/// Most have a backlog when they are stopped. Half end that by a reset, and half by closing.
void haul(const std::stop_token& stop, Client& client, unsigned target, const Window& window,
          std::span<const std::byte> block, bool reset) {
  Stream stream(client, target, Kind::convoy);
  for (std::uint64_t i = 0; i < kBlocks; ++i) {
    stream.begin(stream.step("haul", window).with("bytes", block.size()));
    stream.put(block, window.at(kDataOffset), Tagged::yes);
    stream.end([](const Outcome& outcome, Record& done) { done.with("hauled", outcome.ok()); });
  }
  while (!stop.stop_requested()) stream.pause(10ms);
  if (reset) {
    stream.reset(window, {});
    stream.drain();
  } else {
    stream.reconnect(stream.peer());
  }
}

void send(const std::stop_token& stop, Client& client, const Order& order) {
  const Options& options = client.options;
  const auto window =
      Window::open(client.offer(order.target, options.node, Kind::convoy), Kind::convoy);
  if (!window) return;
  const std::vector<std::byte> block(data_bytes(Kind::convoy));
  std::vector<std::jthread> hauls;
  for (unsigned i = 0; i < order.endpoints; ++i) {
    hauls.emplace_back(haul, std::ref(client), order.target, std::cref(*window), std::span(block),
                       i % 2 == 0);
  }
  while (current_order(options).number == order.number && !stop.stop_requested()) {
    std::this_thread::sleep_for(20ms);
  }
  for (auto& each : hauls) each.request_stop();
}

}  // namespace

void run_convoys(const std::stop_token& stop, Client& client) {
  const Offer offer(client, client.options.node, Kind::convoy);
  allow_races(offer.window().data());
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    if (const Order order = current_order(client.options); order.number != 0) {
      send(stop, client, order);
    }
  }
}

}  // namespace history
