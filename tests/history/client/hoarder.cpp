// Queues a quarter of a terabyte for a peer that the driver has cut off, all from one buffer.
#include <fstream>
#include <thread>

#include "client.hpp"

#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
#include <sanitizer/allocator_interface.h>
#define HISTORY_HAS_TSAN
#endif
#endif

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPutBytes = std::size_t{16} << 20U;
constexpr std::uint64_t kPuts = 16'384;

#ifdef HISTORY_HAS_TSAN
// TSan drops its shadow memory every few seconds, and refills it by more than the rule's limit.
std::int64_t memory_kib() {
  return static_cast<std::int64_t>(__sanitizer_get_current_allocated_bytes() >> 10U);
}
#else
std::int64_t memory_kib() {
  std::ifstream status("/proc/self/status");
  std::int64_t kib = 0;
  for (std::string word; status >> word && word != "RssAnon:";) continue;
  if (!(status >> kib)) give_up("cannot tell how much memory is in use");
  return kib;
}
#endif

void hoard(const std::stop_token& stop, Client& client, unsigned peer) {
  const std::vector<std::byte> source(kPutBytes);
  const std::int64_t before_kib = memory_kib();
  auto endpoint = client.node.connect(client.options.addresses.at(peer));
  std::uint64_t puts = 0;
  // Any key will do, since nothing arrives.
  while (puts < kPuts && endpoint.put(source, {stile::RegionKey{1}, 0})) ++puts;
  std::int64_t most_kib = memory_kib();
  for (; client.named("hoard-for") && !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    most_kib = std::max(most_kib, memory_kib());
  }
  client.recorder.write(Record("hoard")
                            .with("queued_bytes", puts * kPutBytes)
                            .with("grown_kib", most_kib - before_kib));
  const std::int64_t since_ns = now_ns();
  endpoint.close();
  client.recorder.write(Record("closed").with("since_ns", since_ns));
}

}  // namespace

void run_hoarder(const std::stop_token& stop, Client& client) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    if (const auto peer = client.named("hoard-for")) hoard(stop, client, *peer);
  }
}

}  // namespace history
