// The limit: a rank's trains over bare TCP, with no node and no thread but the rank's own. It dials
// a peer's first lane for its first train, and keeps the connection. Nothing is signed, nothing is
// sent again, and a silent peer is waited for. journal/a-fair-limit-for-the-fleet.md has the
// reasons for its economies.
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <unordered_map>

#include "bench/buffer.hpp"
#include "bench/fleet/carrier.hpp"
#include "bench/fleet/streams.hpp"

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kScratchBytes = 32 << 10;
// The host's ring of the doorbell ends no sleep here, so a rank that has sent all keeps looking.
constexpr Time kLookEvery = std::chrono::milliseconds(500);

class ViaSockets final : public Carrier {
 public:
  ViaSockets(const Rank& rank, std::span<std::byte> region)
      : rank_(rank), region_(region), listener_(Socket::listen_briskly(address_of(rank.node))) {
    watch(EPOLL_CTL_ADD, listener_.descriptor(), EPOLLIN);
    watch(EPOLL_CTL_ADD, timer_, EPOLLIN | EPOLLET);
  }
  ViaSockets(const ViaSockets&) = delete;
  ViaSockets& operator=(const ViaSockets&) = delete;
  ~ViaSockets() override {
    close(timer_);
    close(poller_);
  }

  [[nodiscard]] RegionHandle handle() const override { return {key_, region_.size()}; }

  void issue(std::size_t index, const RegionHandle& region,
             std::span<const std::byte> blocks) override {
    Departure& departure = rank_.entry().departures[index];
    OutStream*& stream = peers_[departure.peer()];
    departure.was_cold = stream == nullptr;
    if (departure.was_cold) {
      stream = &keep<OutStream>(Socket::dial_briskly(address_of(departure.train.dst)), rank_.ledger,
                                completions_);
    }
    stream->queue(index, departure, region.key, blocks);
    counters_.payload_bytes += blocks.size();
    settle(*stream, stream->write(), departure.was_cold);
  }

  [[nodiscard]] std::size_t poll(std::span<Completion> completions) override {
    const auto count = std::min(std::ssize(completions), std::ssize(completions_));
    std::copy_n(completions_.begin(), count, completions.begin());
    completions_.erase(completions_.begin(), completions_.begin() + count);
    return count;
  }

  [[nodiscard]] Time note_failure(std::size_t index) override {
    return rank_.entry().departures[index].issued;
  }

  void wait(std::uint32_t /*rings*/, Time alarm) override {
    const Time now = rank_.ledger.now();
    const bool has_work = alarm <= now || (!completions_.empty() && now < rank_.ledger.until);
    if (!has_work && (alarm < alarm_ || alarm_ <= now)) {
      set_alarm(alarm == replay::kNever ? now + kLookEvery : alarm);
    }
    std::array<epoll_event, 64> events;
    const int count = epoll_wait(poller_, events.data(), events.size(), has_work ? 0 : -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) handle(event);
  }

  void inject(const replay::ScheduledFault& /*fault*/) override {
    throw std::logic_error("bare sockets have no lanes to fault");
  }

  [[nodiscard]] Counters counters() const override { return counters_; }

 private:
  [[nodiscard]] const SocketAddress& address_of(NodeId node) const {
    return rank_.placement.addresses[node].lanes.front().socket;
  }

  void watch(int how, int descriptor, std::uint32_t events) const {
    epoll_event event{.events = events, .data = {.fd = descriptor}};
    checked(epoll_ctl(poller_, how, descriptor, &event), "epoll_ctl");
  }

  // A timeout of epoll's own may run over by a thousandth, which is as long as a train takes.
  void set_alarm(Time alarm) {
    alarm_ = alarm;
    const Time at = rank_.ledger.signals().start.time_since_epoch() + alarm;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(at);
    const itimerspec when{.it_value = {seconds.count(), (at - seconds).count()}};
    checked(timerfd_settime(timer_, TFD_TIMER_ABSTIME, &when, nullptr), "timerfd_settime");
  }

  template <typename End>
  End& keep(Socket socket, auto&&... more) {
    const std::size_t descriptor = socket.descriptor();
    if (descriptor >= streams_.size()) streams_.resize(descriptor + 1);
    auto& stream = streams_[descriptor] = std::make_unique<End>(std::move(socket), more...);
    return static_cast<End&>(*stream);
  }

  void handle(const epoll_event& event) {
    if (event.data.fd == timer_) return;
    if (event.data.fd == listener_.descriptor()) {
      Socket socket = listener_.accept_waiting();
      if (socket.descriptor() < 0) return;
      Stream& stream = keep<InStream>(std::move(socket), key_, region_);
      return settle(stream, stream.read(scratch_.bytes()), /*is_new=*/true);
    }
    Stream& stream = *streams_[event.data.fd];
    const bool lives = ((event.events & EPOLLIN) == 0 || stream.read(scratch_.bytes())) &&
                       (event.events & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) == 0 && stream.write();
    settle(stream, lives, /*is_new=*/false);
  }

  // Once room has been wanted it is reported ever after, but only when a write has lacked it.
  void settle(Stream& stream, bool lives, bool is_new) {
    if (!lives) return drop(stream);
    if (!is_new && (stream.awaits_room || !stream.has_more_to_write())) return;
    stream.awaits_room = stream.has_more_to_write();
    watch(is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, stream.descriptor(),
          EPOLLET | EPOLLIN | EPOLLRDHUP | (stream.awaits_room ? EPOLLOUT : 0U));
  }

  void drop(Stream& stream) {
    if (auto* const out = dynamic_cast<OutStream*>(&stream)) {
      out->fail();
      std::erase_if(peers_, [out](const auto& peer) { return peer.second == out; });
    }
    streams_[stream.descriptor()].reset();
  }

  const Rank& rank_;
  const std::span<std::byte> region_;
  const RegionKey key_{random_seed()};
  const Socket listener_;
  const int poller_ = checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  const int timer_ = checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create");
  Time alarm_ = Time::min();
  const Buffer scratch_{kScratchBytes};
  std::vector<Completion> completions_;
  std::vector<std::unique_ptr<Stream>> streams_;  // By descriptor.
  std::unordered_map<std::uint64_t, OutStream*> peers_;
  Counters counters_;
};

}  // namespace

std::unique_ptr<Carrier> via_sockets(const Rank& rank, std::span<std::byte> region) {
  return std::make_unique<ViaSockets>(rank, region);
}

}  // namespace stile::bench::fleet
