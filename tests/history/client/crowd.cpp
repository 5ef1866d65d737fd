// A crowd is many endpoints from one node to a peer, each with batches of tiny puts. They cost the
// sender's I/O thread much and the network little. An endpoint issues a batch only when one of its
// own has completed. So the thread never runs out of work, yet its queue has a fixed length.
#include <deque>
#include <fstream>
#include <thread>

#include "offer.hpp"
#include "pattern.hpp"
#include "stream.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPutBytes = 16;
constexpr std::size_t kBatchesOutstanding = 2;
/// They join one by one, so that the first of them do not wait behind everyone's handshakes.
constexpr std::chrono::nanoseconds kJoinEvery = 50ms;

/// The driver fits the length of a batch to the machine.
std::span<const stile::Put> announced_batch(const Client& client,
                                            std::span<const stile::Put> puts) {
  std::size_t length = 0;
  if (!(std::ifstream(client.options.directory / "batch") >> length) || length > puts.size()) {
    give_up("the driver has announced no batch that fits the window");
  }
  return puts.first(length);
}

/// Never waits, and issues one step at most, so that the caller soon comes to the next endpoint.
void keep_busy(Stream& stream, const Window& window, std::span<const stile::Put> batch) {
  stream.poll();
  if (stream.failed()) {
    if (stream.outstanding() == 0) stream.reset(window, {});
  } else if (stream.outstanding() < kBatchesOutstanding) {
    stream.begin(stream.step("scatter", window));
    stream.put(batch);
    stream.signal({.at = window.at(0), .operand = 1}, Tagged::yes);
    stream.end();
  }
}

}  // namespace

void run_crowd_target(const std::stop_token& stop, Client& client) {
  const Offer offer(client, kSaturatedNode, Kind::crowd);
  allow_races(offer.window().data());
  while (!stop.stop_requested()) std::this_thread::sleep_for(20ms);
}

// One thread serves them all. A thread for each would have the nodes wait for cores.
void run_crowd(const std::stop_token& stop, Client& client, unsigned target) {
  std::unique_ptr<Window> window;
  while (!(window = Window::open(client.offer(target, kSaturatedNode, Kind::crowd), Kind::crowd))) {
    if (stop.stop_requested()) return;
    std::this_thread::sleep_for(5ms);
  }
  const std::vector<std::byte> source(kPutBytes);
  std::vector<stile::Put> puts;
  for (std::size_t at = 0; at < window->data().size(); at += kPutBytes) {
    puts.push_back({source, window->at(kDataOffset + at)});
  }

  std::deque<Stream> streams;
  for (std::int64_t join_ns = 0; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
    if (streams.size() < client.options.crowd && now_ns() >= join_ns) {
      streams.emplace_back(client, target, Kind::crowd);
      join_ns = now_ns() + kJoinEvery.count();
    }
    const auto batch = announced_batch(client, puts);
    for (Stream& stream : streams) keep_busy(stream, *window, batch);
  }
  for (Stream& stream : streams) stream.drain();
}

}  // namespace history
