// The least that can do the job: one thread, one connection for each directed
// pair, and each block in one write, straight into its slot. It acknowledges
// nothing and survives no fault.
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <map>
#include <stdexcept>
#include <system_error>

#include "bench/pool/carrier.hpp"
#include "bench/socket.hpp"

namespace stile::bench::pool {
namespace {

/// A block follows a header that says `landed`, whose value is the slot.
struct Header {
  std::uint32_t kind = 0;
  NodeId from = 0;
  std::uint64_t value = 0;
};

struct Outgoing {
  struct Message {
    Header header;
    std::span<const std::byte> block;
  };
  Socket socket;
  std::deque<Message> messages;
  std::size_t sent_bytes = 0;  // Of the first.
  std::uint64_t blocks = 0;
};

struct Incoming {
  Socket socket;
  Header header{};
  std::span<std::byte> missing{};
  bool in_block = false;
  std::uint64_t blocks = 0;
};

class SocketCarrier final : public Carrier {
 public:
  explicit SocketCarrier(const Site& site)
      : site_(site), listener_(Socket::listen(address_of(site.node))) {
    watch(listener_, EPOLLIN, Source::listener, 0);
  }
  ~SocketCarrier() override { close(epoll_); }

  void ask(NodeId dst, std::uint64_t slots) override {
    queue(dst, Event::Kind::asked, slots);
    write(dst);
  }
  void grant(NodeId src, std::span<const std::uint32_t> slots) override {
    for (const std::uint32_t slot : slots) queue(src, Event::Kind::granted, slot);
    write(src);
  }
  void hand_off(NodeId dst, std::span<const std::byte> block, std::uint32_t slot) override {
    queue(dst, Event::Kind::landed, slot, block);
    write(dst);
  }

  void poll(std::vector<Event>& events, Time timeout) override {
    std::array<epoll_event, 64> ready;
    const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    const int count = epoll_wait(epoll_, ready.data(), ready.size(),
                                 events_.empty() ? static_cast<int>(timeout_ms) : 0);
    for (int at = 0; at < count; ++at) {
      const auto source = static_cast<Source>(ready[at].data.u64 >> 32);
      const auto index = static_cast<std::uint32_t>(ready[at].data.u64);
      if (source == Source::listener) accept();
      if (source == Source::incoming) read(incoming_[index]);
      if (source == Source::outgoing) write(index);
    }
    events.insert(events.end(), events_.begin(), events_.end());
    events_.clear();
  }

  void inject(const replay::ScheduledFault& /*fault*/) override {
    throw std::logic_error("plain sockets have no lanes to fail");
  }

 private:
  enum class Source : std::uint8_t { listener, incoming, outgoing };

  [[nodiscard]] const SocketAddress& address_of(NodeId node) const {
    return site_.placement.addresses[node].lanes.front().socket;
  }

  void watch(const Socket& socket, std::uint32_t events, Source source, std::size_t index) const {
    epoll_event event{.events = events,
                      .data = {.u64 = static_cast<std::uint64_t>(source) << 32 | index}};
    if (epoll_ctl(epoll_, EPOLL_CTL_ADD, socket.descriptor(), &event) != 0) {
      throw std::system_error(errno, std::generic_category(), "epoll_ctl");
    }
  }

  void accept() {
    Incoming& in = incoming_.emplace_back(Incoming{listener_.accept()});
    in.missing = std::as_writable_bytes(std::span(&in.header, 1));
    watch(in.socket, EPOLLIN, Source::incoming, incoming_.size() - 1);
  }

  void queue(NodeId peer, Event::Kind kind, std::uint64_t value,
             std::span<const std::byte> block = {}) {
    const auto [out, is_new] = outgoing_.try_emplace(peer);
    if (is_new) {
      out->second.socket = Socket::connect(address_of(peer));
      watch(out->second.socket, EPOLLOUT | EPOLLET, Source::outgoing, peer);
    }
    out->second.messages.push_back({{static_cast<std::uint32_t>(kind), site_.node, value}, block});
  }

  void write(NodeId peer) {
    Outgoing& out = outgoing_.at(peer);
    while (!out.messages.empty() && write_some(out)) {
      for (; !out.messages.empty(); out.messages.pop_front()) {
        const std::size_t block_bytes = out.messages.front().block.size();
        if (out.sent_bytes < sizeof(Header) + block_bytes) break;
        out.sent_bytes -= sizeof(Header) + block_bytes;
        if (block_bytes > 0) events_.push_back({Event::Kind::confirmed, peer, out.blocks++});
      }
    }
  }

  // False if the socket is full.
  static bool write_some(Outgoing& out) {
    std::array<iovec, 4 * kMaxWindow> vectors;
    msghdr message{.msg_iov = vectors.data()};
    std::size_t skip = out.sent_bytes;
    for (const auto& [header, block] : out.messages) {
      if (message.msg_iovlen + 2 > vectors.size()) break;
      for (const auto part :
           {std::span<const std::byte>(std::as_bytes(std::span(&header, 1))), block}) {
        const auto rest = part.subspan(std::min(skip, part.size()));
        skip -= part.size() - rest.size();
        vectors[message.msg_iovlen++] = {const_cast<std::byte*>(rest.data()), rest.size()};
      }
    }
    const ssize_t sent = sendmsg(out.socket.descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN) return false;
    if (sent < 0) throw std::system_error(errno, std::generic_category(), "sendmsg");
    out.sent_bytes += sent;
    return true;
  }

  // Stops after a block, so that it is checked while it is still in the cache.
  void read(Incoming& in) {
    while (const std::size_t count = in.socket.receive_waiting(in.missing)) {
      in.missing = in.missing.subspan(count);
      if (!in.missing.empty()) return;
      const auto kind = static_cast<Event::Kind>(in.header.kind);
      if (kind == Event::Kind::landed && !std::exchange(in.in_block, true)) {
        const std::size_t block_bytes = site_.job.block_bytes;
        in.missing = site_.pool.subspan(in.header.value * block_bytes, block_bytes);
        continue;
      }
      events_.push_back({kind, in.header.from, in.in_block ? ++in.blocks : in.header.value});
      in.missing = std::as_writable_bytes(std::span(&in.header, 1));
      if (std::exchange(in.in_block, false)) return;
    }
  }

  const Site site_;
  const int epoll_ = epoll_create1(EPOLL_CLOEXEC);
  const Socket listener_;
  std::deque<Incoming> incoming_;
  std::map<NodeId, Outgoing> outgoing_;
  std::vector<Event> events_;
};

}  // namespace

std::unique_ptr<Carrier> carry_by_sockets(const Site& site) {
  return std::make_unique<SocketCarrier>(site);
}

}  // namespace stile::bench::pool
