// NIXL's listen port, whose callers say anything.
//
// Whatever others send in between, one caller's metadata is taken whole, and it fetches the
// agent's.
#include <utility>

#include "input.hpp"
#include "nixl/listener.hpp"

namespace stile::fuzz {
namespace {

using namespace nixl;
using Verb = ExchangeCall::Verb;

/// To start nodes takes far longer than an input does, so all inputs share one.
struct Host {
  Node node = Node::start({}).value();
  Agent agent{Backend::start(node, "host").value()};
  std::unique_ptr<Listener> listener = Listener::start(agent, {}, 0).value();
  std::uint64_t last_session = 0;
};

struct Visitor {
  Visitor(Host& its_host, std::string name, std::string_view address, std::size_t registrations)
      : host(its_host), metadata{std::move(name), Address::parse(address).value()} {
    for (std::size_t count = 1; count <= registrations; ++count)
      metadata.registrations.push_back({4096 * count, 8, RegionKey{count}});
  }

  [[nodiscard]] CallResult call(std::string_view request) const {
    const std::vector<char> exact(request.begin(), request.end());
    return host.listener->handle({.address = metadata.address, .session = session},
                                 std::as_bytes(std::span(exact)));
  }
  [[nodiscard]] CallResult call(Verb verb, std::size_t offset, std::size_t total_bytes,
                                std::string_view rest) const {
    const ExchangeCall head{verb, static_cast<std::uint32_t>(offset),
                            static_cast<std::uint32_t>(total_bytes)};
    return call(std::string(reinterpret_cast<const char*>(&head), sizeof head).append(rest));
  }

  Host& host;
  Metadata metadata;
  std::uint64_t session = ++host.last_session;
};

/// Near enough to a sound exchange to get far into one.
class Heckler {
 public:
  Heckler(Host& host, Input& input)
      : input_(input), self_(host, "heckler", "127.0.0.1:2@00000000000000cd", input.below(4)) {}

  void interrupt() {
    // Too few for their unfinished bytes to push out another's.
    while (calls_ < 12 && input_.one_in(2)) {
      ++calls_;
      STILE_CHECK(call().size <= kMaxResultBytes);
    }
  }

  /// An empty exchange takes the place of one that is unfinished, and ends at once.
  void leave() const { std::ignore = self_.call(Verb::send, 0, 0, {}); }

 private:
  CallResult call() {
    if (input_.one_in(8)) return self_.call(Input(input_.take(input_.below(32))).text());
    const auto verb = static_cast<Verb>(input_.below(4));
    if (verb == Verb::invalidate)
      return self_.call(verb, 0, 0, input_.one_in(2) ? "guest" : "host");
    std::string part = bytes_.substr(sent_, input_.below(256));
    if (!part.empty() && input_.one_in(8)) part.back() = input_.any<char>();
    const std::size_t offset = input_.near(sent_);
    sent_ = (sent_ + part.size()) % bytes_.size();
    return self_.call(verb, offset, input_.near(bytes_.size()), part);
  }

  Input& input_;
  const Visitor self_;
  const std::string bytes_ = self_.metadata.encode();
  std::size_t sent_ = 0;
  int calls_ = 0;
};

}  // namespace

void run(Input input) {
  static Host host;
  const Visitor guest(host, "guest", "127.0.0.1:1@00000000000000ab", input.below(32));
  Heckler heckler(host, input);

  const std::string bytes = guest.metadata.encode();
  for (std::size_t offset = 0; offset < bytes.size();) {
    STILE_CHECK(!host.agent.backend().find_peer("guest"));
    const std::string part = bytes.substr(offset, 256 - input.below(256));
    STILE_CHECK(guest.call(Verb::send, offset, bytes.size(), part).status == Errc::ok);
    offset += part.size();
    heckler.interrupt();
  }

  std::string fetched;
  for (bool is_last = false; !is_last; heckler.interrupt()) {
    const CallResult result = guest.call(Verb::fetch, fetched.size(), 0, {});
    STILE_CHECK(result.status == Errc::ok);
    fetched += Input(result.bytes()).text();
    is_last = result.size < kMaxResultBytes;
  }
  STILE_CHECK(Metadata::decode(fetched).value().name == "host");

  STILE_CHECK(host.agent.backend().find_peer("guest"));
  STILE_CHECK(guest.call(Verb::invalidate, 0, 0, "guest").status == Errc::ok);
  heckler.leave();
  host.agent.remove_peer("heckler");
  STILE_CHECK(host.agent.peer_count() == 0);
}

}  // namespace stile::fuzz
