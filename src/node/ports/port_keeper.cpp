#include "node/ports/port_keeper.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>
#include <tuple>

#include "lanes/datagram_socket.hpp"
#include "lanes/ports/main_address.hpp"
#include "memory/current_gpu.hpp"
#include "os/thread.hpp"
#include "values/errno_text.hpp"

namespace stile::node {
namespace {

using ports::Port;
using ports::PortName;

/// For what no message will announce: a failure to look or to listen, or having no netlink.
constexpr Duration kRetryAfter = std::chrono::seconds(1);
constexpr Duration kNeighboursEvery = std::chrono::seconds(30);
/// A look reads every route, and a routing daemon may change some all the time. So a change of
/// routes alone waits until so many times the last look's cost has passed. A link's never waits.
constexpr int kRestPerLook = 20;
/// So many ports are tried, in search of one that is free for datagrams too.
constexpr int kPortsTried = 16;

Duration thread_cpu_time() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

bool is_on_a_card(const PortName& name) {
  return !name.is_loopback() && !name.is_wildcard();
}

/// What a watcher must hear, having heard all about `was`.
std::vector<LaneChange> news_of(unsigned lane, const Port& was, const Port& is) {
  std::vector<LaneChange> news;
  const auto add = [&](LaneEvent event, std::string reason) {
    news.push_back({.event = event, .lane = lane, .reason = std::move(reason)});
  };
  if (was.is_up() && !is.is_up()) add(LaneEvent::port_down, is.fault);
  if (is.is_up() && is.address && (!was.is_up() || (was.address && was.address != is.address))) {
    add(LaneEvent::port_up, fmt::format("{}{}{}", is.address->to_string(),
                                        is.interface.empty() ? "" : " on ", is.interface));
  }
  if (!is.sharing.empty() && is.sharing != was.sharing) add(LaneEvent::port_shared, is.sharing);
  return news;
}

// From anywhere in the range: were it from the start, a new process would always get the ports of
// the last that died, and peers that know that one only by "host:port" would take it for its
// restart.
Result<lanes::Socket> listen_within(ports::PortRange range, const PortName& name,
                                    SocketAddress at) {
  const auto listen = [&] {
    return is_on_a_card(name) ? lanes::Socket::listen_ahead(at) : lanes::Socket::listen(at);
  };
  if (at.port != 0 || range.first == 0) return listen();
  const std::string in_use = values::errno_text(EADDRINUSE);
  const unsigned start = randombytes_uniform(range.size());
  for (unsigned tried = 0; tried < range.size(); ++tried) {
    at.port = static_cast<std::uint16_t>(range.first + (start + tried) % range.size());
    auto socket = listen();
    if (socket || socket.error().message().find(in_use) == std::string::npos) return socket;
  }
  return fail(Errc::system, fmt::format("cannot listen on {}: every port of {}-{} is in use",
                                        ports::host_of(at), range.first, range.last));
}

// A lane answers datagrams at its port, and every node that asks has a UDP port of the same pool.
Result<lanes::Socket> listen_for_both(ports::PortRange range, const PortName& name,
                                      const SocketAddress& at) {
  for (int tried = 1;; ++tried) {
    auto socket = listen_within(range, name, at);
    if (!socket || at.port != 0 || tried == kPortsTried ||
        !lanes::DatagramSocket::is_taken(socket->local_address()))
      return socket;
  }
}

}  // namespace

Result<std::unique_ptr<PortKeeper>> PortKeeper::start(Context& context, Directory& directory,
                                                      const Config& config) {
  auto keeper = std::make_unique<PortKeeper>(context, directory);
  const Status opened = keeper->read_names(config).and_then([&] { return keeper->open(config); });
  if (!opened) return tl::unexpected(opened.error());
  // A wildcard never moves, but which addresses are its own does.
  if (std::ranges::all_of(keeper->names_, &PortName::is_loopback)) return keeper;

  keeper->stop_signal_ = os::File(::eventfd(0, EFD_CLOEXEC));
  if (!keeper->stop_signal_) return lanes::system_failure("follow the ports");
  try {
    keeper->thread_ = os::start_thread([self = keeper.get()] { self->follow(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot follow the ports: {}", error.what()));
  }
  return keeper;
}

PortKeeper::~PortKeeper() {
  if (!thread_.joinable()) return;
  ::eventfd_write(stop_signal_.get(), 1);
  thread_.join();
}

Result<std::vector<PortName>> PortKeeper::names_in(const Config& config) {
  std::vector<PortName> names;
  for (const LaneConfig& lane : config.lanes) {
    auto name = PortName::parse(lane);
    if (!name) return tl::unexpected(name.error());
    if ((config.key || config.insecure) && name->is_loopback() &&
        ports::is_loopback_only_here(lane.listen, *name->address)) {
      const SocketAddress main = ports::main_address(ports::Host::read().value_or(ports::Host()));
      name->address = ports::wildcard_like(main, name->tcp_port);
      name->advertise = name->advertise.value_or(main);
    }
    if (!name->is_loopback() && !config.key && !config.insecure) {
      return fail(Errc::invalid_argument,
                  fmt::format("{} is not a loopback address, so the node needs a cluster key: "
                              "make one with `stile keygen FILE` and set STILE_KEY_FILE=FILE, or "
                              "set `insecure` to do without",
                              lane.listen));
    }
    if (const auto dialled = name->advertise ? name->advertise : name->address;
        dialled && dialled->is_wildcard()) {
      return fail(Errc::invalid_argument,
                  fmt::format("peers cannot dial {}; give the lane an address to advertise",
                              dialled->to_string()));
    }
    names.push_back(std::move(*name));
  }
  return names;
}

Status PortKeeper::read_names(const Config& config) {
  auto names = names_in(config);
  if (!names) return tl::unexpected(names.error());
  names_ = std::move(*names);
  for (const PortName& name : names_) {
    const bool advertises_a_port = name.advertise && name.advertise->port != 0;
    lanes_.push_back({.has_any_port = name.tcp_port == 0 && !advertises_a_port});
  }
  return ports::PortRange::parse(config.ports).map([&](ports::PortRange range) { range_ = range; });
}

Status PortKeeper::open(const Config& config) {
  // The socket comes first, so that no change falls between it and the first look.
  if (!std::ranges::all_of(names_, &PortName::is_loopback)) {
    if (auto changes = ports::HostChanges::open()) changes_ = std::move(*changes);
  }
  ports::Host host;
  if (!std::ranges::all_of(names_, &PortName::is_loopback)) {
    host = ports::Host::read().value_or(host);
  }
  std::vector<Port> ports = ports::survey(names_, host, {}, lanes::is_local);
  if (!config.cards.empty() &&
      ports::prefer_cards(ports::own_cards(config.cards, memory::current_gpu()), ports, names_)) {
    ports = ports::survey(names_, host, {}, lanes::is_local);
  }

  const auto has_address = [](const Port& port) { return port.is_up() || !port.interface.empty(); };
  if (std::ranges::none_of(ports, has_address)) {
    return fail(Errc::system,
                fmt::format("cannot listen on {}: {} ({}){}", config.lanes[0].listen,
                            values::errno_text(EADDRNOTAVAIL), ports[0].fault,
                            ports.size() > 1 ? ", and no other lane has an address either" : ""));
  }
  for (unsigned lane = 0; lane < ports.size(); ++lane) {
    if (auto listening = listen(lane, ports[lane]); !listening) return listening;
  }
  publish(std::move(host), std::move(ports));
  return {};
}

Status PortKeeper::listen(unsigned lane, Port& port) {
  if (!port.address) return {};
  Lane& own = lanes_[lane];
  // The address that it last had has gone to another card.
  if (!own.listener && port.interface.empty() && !names_[lane].address) return {};
  if (const SocketAddress at{port.address->ip, names_[lane].tcp_port};
      !own.listener || own.at != at) {
    if (Status listening = listen_at(lane, at); !listening) return listening;
    names_[lane].tcp_port = own.at->port;
  }
  port.address->port = names_[lane].tcp_port;

  if (port.binding != ports::Binding::always || port.index != own.bound_index) retire(own.bound);
  if (port.binding == ports::Binding::always && !own.bound) {
    auto socket = own.listener->socket().listen_also_on(port.interface);
    if (!socket) return tl::unexpected(socket.error());
    own.bound_index = port.index;
    add_listener(own.bound, std::move(*socket), lane);
    own.bound->share_lane_among(2);
  }
  own.listener->share_lane_among(own.bound ? 2 : 1);
  return {};
}

Status PortKeeper::listen_at(unsigned lane, const SocketAddress& at) {
  // Loopback's address will not come later, as ::1 will not on a machine without IPv6.
  auto socket = listen_for_both(range_, names_[lane], at);
  if (!socket) return tl::unexpected(socket.error());
  Lane& own = lanes_[lane];
  own.at = socket->local_address();
  retire(own.bound);
  add_listener(own.listener, std::move(*socket), lane);
  return {};
}

// A lane keeps its listener until it has a new one, so two that exchanged addresses would wait
// for each other. The socket itself is passed on, since a retired listener closes it only later.
void PortKeeper::hand_over_listeners(const std::vector<Port>& ports) {
  const auto is_at = [&](unsigned lane, const SocketAddress& at) {
    return !ports[lane].interface.empty() && ports[lane].address == at;
  };
  std::vector<std::optional<lanes::Socket>> handed(ports.size());
  for (unsigned from = 0; from < ports.size(); ++from) {
    Lane& giver = lanes_[from];
    if (!giver.listener) continue;
    const SocketAddress at = giver.listener->socket().local_address();
    if (is_at(from, at)) continue;
    unsigned to = 0;
    while (to < ports.size() && !is_at(to, at)) ++to;
    if (to == ports.size()) continue;
    // If this fails, so does listening there, and both are tried again.
    auto socket = giver.listener->socket().duplicate();
    if (!socket) continue;
    handed[to] = std::move(*socket);
    giver.listener->hand_over();
    giver.at.reset();
    retire(giver.bound);
    retire(giver.listener);
  }
  for (unsigned lane = 0; lane < ports.size(); ++lane) {
    if (!handed[lane]) continue;
    retire(lanes_[lane].bound);
    lanes_[lane].at = handed[lane]->local_address();
    add_listener(lanes_[lane].listener, std::move(*handed[lane]), lane);
  }
}

// An address that has gone to a card of no lane of ours may be wanted by another process.
void PortKeeper::give_up_moved_addresses(const std::vector<Port>& ports, const ports::Host& host) {
  for (unsigned lane = 0; lane < ports.size(); ++lane) {
    Lane& own = lanes_[lane];
    if (!own.listener || !own.at || names_[lane].address || !host.has(*own.at)) continue;
    const auto is_there = [&](const Port& port) {
      return !port.interface.empty() && port.address->ip == own.at->ip &&
             (&port == &ports[lane] || port.address == own.at);
    };
    if (std::ranges::any_of(ports, is_there)) continue;
    // A node must have an address, and one that is its own. So its last is kept until the lane has
    // a new one. Its port may be taken there, and then any will do for the time being.
    const auto has_address = [](const Lane& any) { return any.at.has_value(); };
    if (std::ranges::count_if(lanes_, has_address) > 1) {
      own.at.reset();
      retire(own.bound);
      retire(own.listener);
    } else if (!ports[lane].interface.empty() && !listen_at(lane, *ports[lane].address)) {
      std::ignore = listen_at(lane, {ports[lane].address->ip});
    }
  }
}

void PortKeeper::add_listener(std::shared_ptr<Listener>& slot, lanes::Socket socket,
                              unsigned lane) {
  // Origins hang up a fallback that they do not need, so a quiet one has probably been
  // abandoned, and the news lost.
  if (names_[lane].fallback) socket.keep_alive_after(std::chrono::seconds(5));
  retire(slot);
  slot = unadopted_.emplace_back(
      std::make_shared<Listener>(context_, std::move(socket), lane, names_.size()));
}

void PortKeeper::retire(std::shared_ptr<Listener>& slot) {
  if (slot && std::erase(unadopted_, slot) == 0) slot->retire();
  slot.reset();
}

// In this order, so that whoever hears of a change finds it in the address and the snapshot.
void PortKeeper::publish(ports::Host host, std::vector<Port> ports) {
  const auto last = context_.ports.states();
  surveyed_ = std::vector(ports);
  std::vector<LaneChange> news;
  std::vector<LaneChange> troubles;
  for (unsigned lane = 0; lane < ports.size(); ++lane) {
    if (context_.ports.is_disabled(lane))
      ports[lane].fault = fmt::format("disabled, until `stile lane enable {}`", lane);
    const Port was = last->ports.empty() ? Port() : last->ports[lane];
    std::ranges::move(news_of(lane, was, ports[lane]), std::back_inserter(news));
    std::ranges::move(news_of(lane, Port(), ports[lane]), std::back_inserter(troubles));
  }
  std::vector<std::optional<SocketAddress>> listening;
  for (const Lane& lane : lanes_) listening.push_back(lane.at);
  context_.lookout.listen_on(listening);
  issue_address();
  Scheduler& scheduler = context_.scheduler;
  // Each connection looks whether it is one that must end.
  if (context_.ports.update(std::move(host), std::move(ports))) scheduler.wake_all();
  for (; !unadopted_.empty(); unadopted_.pop_back()) scheduler.adopt(unadopted_.back());
  context_.news.tell_of_ports(std::move(news), std::move(troubles));
}

Status PortKeeper::set_enabled(unsigned lane, bool enabled) {
  const std::lock_guard lock(mutex_);
  const auto now = context_.ports.states();
  if (lane >= now->ports.size())
    return fail(Errc::invalid_argument, fmt::format("this node has no lane {}", lane));
  if (!enabled && now->ports[lane].is_up() &&
      std::ranges::count_if(now->ports, &Port::is_up) == 1) {
    return fail(Errc::invalid_argument,
                fmt::format("lane {} is the last that is up; drain the node instead", lane));
  }
  context_.ports.set_disabled(lane, !enabled);
  context_.scheduler.wake_all();  // Its connections may have outlasted its card.
  publish(now->host, surveyed_);
  return {};
}

void PortKeeper::issue_address() {
  std::vector<std::optional<Editions::Lane>> lanes(lanes_.size());
  std::vector<std::uint16_t> awaited_ports;
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    const std::optional<SocketAddress>& listening = lanes_[lane].at;
    if (!listening) {
      awaited_ports.push_back(names_[lane].tcp_port);
      continue;
    }
    SocketAddress advertised = names_[lane].advertise.value_or(*listening);
    if (advertised.port == 0) advertised.port = listening->port;
    lanes[lane] = {{advertised, names_[lane].fallback},
                   *listening,
                   lanes_[lane].has_any_port && !fills_range_at(*listening)};
  }
  context_.editions.issue(lanes, std::move(awaited_ports));
  directory_.publish_address(context_.address());
}

// A range that leaves no room for a neighbour is as good as fixed ports.
bool PortKeeper::fills_range_at(const SocketAddress& at) const {
  const auto is_there = [&](const Lane& lane) {
    return lane.at && lane.at->ip == at.ip && range_.first <= lane.at->port &&
           lane.at->port <= range_.last;
  };
  return std::ranges::count_if(lanes_, is_there) == range_.size();
}

void PortKeeper::follow() {
  ::pthread_setname_np(::pthread_self(), "stile-ports");
  std::array<pollfd, 2> watched = {{{.fd = stop_signal_.get(), .events = POLLIN},
                                    {.fd = changes_ ? changes_->fd() : -1, .events = POLLIN}}};
  // The first look may have failed, so there is a second.
  Instant look_at = clock_now() + kRetryAfter;
  Instant rested_at{};
  for (;;) {
    const Duration wait = std::clamp<Duration>(look_at - clock_now(), {}, kNeighboursEvery);
    const int ready =
        ::poll(watched.data(), watched.size(),
               static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count()));
    if (watched[0].revents != 0) return;
    if (ready > 0 && changes_)
      look_at = std::min(look_at, changes_->clear() ? rested_at : Instant());
    if (ready > 0 && clock_now() < look_at) continue;
    try {
      if (clock_now() >= look_at) {
        const Duration before = thread_cpu_time();
        look_at = refresh() ? kNever : clock_now() + kRetryAfter;
        rested_at =
            clock_now() + std::min(kRestPerLook * (thread_cpu_time() - before), kRetryAfter);
      }
      watch_neighbours();
    } catch (const std::bad_alloc&) {
      look_at = clock_now() + kRetryAfter;
    }
  }
}

void PortKeeper::watch_neighbours() {
  const auto states = context_.ports.states();
  for (const bool ipv4 : {false, true}) {
    const auto port = std::ranges::find_if(states->ports, [&](const Port& any) {
      return any.address && !any.address->is_loopback() && any.address->is_ipv4() == ipv4;
    });
    if (port == states->ports.end()) continue;
    const auto table = ports::NeighbourTable::read(ipv4);
    if (!table) continue;
    std::string warning =
        ports::neighbour_warning(std::exchange(neighbours_[ipv4 ? 1 : 0], table), *table);
    if (warning.empty()) continue;
    context_.news.tell({.event = LaneEvent::neighbours_full,
                        .lane = static_cast<unsigned>(port - states->ports.begin())},
                       warning);
  }
}

// False if it should be tried again, though nothing changes.
bool PortKeeper::refresh() {
  auto host = ports::Host::read();
  if (!host && changes_) return false;
  const std::lock_guard lock(mutex_);
  const auto last = context_.ports.states();
  if (!host) host = last->host;
  host->remember(last->host);
  std::vector<Port> ports = ports::survey(names_, *host, surveyed_, lanes::is_local);

  hand_over_listeners(ports);
  give_up_moved_addresses(ports, *host);
  bool settled = changes_ || std::ranges::all_of(ports, &Port::is_up);
  for (unsigned lane = 0; lane < ports.size(); ++lane) {
    if (const Status listening = listen(lane, ports[lane]); !listening) {
      ports[lane].fault = listening.error().message();
      settled = false;
    }
  }
  publish(std::move(*host), std::move(ports));
  return settled;
}

}  // namespace stile::node
