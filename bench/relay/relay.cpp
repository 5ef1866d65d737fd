#include "bench/relay/relay.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <memory>
#include <stdexcept>
#include <thread>

#include "bench/relay/delay_line.hpp"
#include "bench/resources.hpp"

namespace stile::bench::relay {
namespace {

constexpr std::size_t kSecondOctet = 13;
constexpr std::uint8_t kFrontOctet = 128;
/// Enough for two connections.
constexpr std::size_t kWorkersPerPort = 10;

// Returns when both directions have ended.
void join(const Socket& client, const SocketAddress& target, std::chrono::nanoseconds round_trip,
          Workers& workers) {
  // Over a real cable, the client could not have sent before its SYN was answered.
  std::this_thread::sleep_for(round_trip);
  Socket server;
  try {
    server = Socket::connect(target);
  } catch (const std::exception&) {
    return client.reset();
  }
  const DelayLine there(client, server, round_trip / 2, workers);
  const DelayLine back(server, client, round_trip / 2, workers);
}

void accept_for_ever(const Socket& listener, SocketAddress target,
                     std::chrono::nanoseconds round_trip, Workers& workers) {
  for (;;) {
    workers.start(
        [=, &workers, client = listener.accept()] { join(client, target, round_trip, workers); });
  }
}

// Answers each two addresses that the parent sends with an error, or an empty string.
void run(const Socket& parent, std::chrono::nanoseconds round_trip) {
  prctl(PR_SET_TIMERSLACK, 1);  // By default every sleep may be 50 µs too long.
  allow_all_descriptors();
  static Workers& workers = *new Workers;

  for (;;) {
    const auto front = parent.receive_value<SocketAddress>();
    const auto target = parent.receive_value<SocketAddress>();
    std::string failure;
    try {
      workers.add(kWorkersPerPort);
      std::thread(accept_for_ever, Socket::listen(front), target, round_trip, std::ref(workers))
          .detach();
    } catch (const std::exception& error) {
      failure = error.what();
    }
    parent.send_string(failure);
  }
}

}  // namespace

SocketAddress front_of(SocketAddress address) {
  address.ip[kSecondOctet] += kFrontOctet;
  return address;
}

SocketAddress behind(SocketAddress front) {
  front.ip[kSecondOctet] -= kFrontOctet;
  return front;
}

void advertise_relay(Config& config) {
  constexpr std::string_view kBehind = "127.0.";
  for (LaneConfig& lane : config.lanes) {
    if (!lane.listen.starts_with(kBehind)) {
      throw std::invalid_argument("the relay serves 127.0.x.y only, not " + lane.listen);
    }
    lane.advertise = fmt::format("127.{}.{}", kFrontOctet, lane.listen.substr(kBehind.size()));
  }
}

Relay::Relay(std::chrono::microseconds round_trip, const std::function<void()>& prepare)
    : process_("relay", [&](const Socket& parent) {
        if (prepare) prepare();
        run(parent, round_trip);
      }) {}

void Relay::serve(const SocketAddress& front, const SocketAddress& target) {
  process_.socket().send_value(front);
  process_.socket().send_value(target);
  if (const std::string failure = process_.socket().receive_string(); !failure.empty()) {
    throw std::runtime_error(fmt::format("the relay cannot use port {}: {}", front.port, failure));
  }
}

void Relay::serve(const Address& advertised) {
  for (const LaneAddress& lane : advertised.lanes) serve(lane.socket);
}

}  // namespace stile::bench::relay
