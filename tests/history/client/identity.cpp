// Every node publishes who it is, so that an answer from the wrong one gives itself away.
#include <thread>

#include "client.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kName = "who";

/// Long enough for damage to find it.
std::string introduction(unsigned node) {
  return std::string(200, static_cast<char>('a' + node));
}

/// -1 if it is nobody's.
int speaker(std::string_view value) {
  for (unsigned node = 0; node <= kNeighbour; ++node) {
    if (value == introduction(node)) return static_cast<int>(node);
  }
  return -1;
}

}  // namespace

void introduce(stile::Node& node, unsigned as) {
  const auto status = node.publish(kName, introduction(as));
  if (!status) give_up(status.error().message());
}

// Only when the driver asks: the sockets of a lookup would pass for those of an endpoint,
// and their answers could excuse one that is overdue.
void run_inquirer(const std::stop_token& stop, Client& client) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    const auto peer = client.named("ask-about");
    if (!peer) continue;
    const std::int64_t since_ns = now_ns();
    const auto value = client.node.lookup(client.options.addresses.at(*peer), kName);
    Record record("lookup");
    record.with("since_ns", since_ns).with("target", *peer);
    record.with("code", value ? stile::Errc::ok : value.error().code());
    if (value) record.with("speaker", speaker(*value));
    client.recorder.write(record);
  }
}

}  // namespace history
