#include "sim/fleet/fleet.hpp"

#include <cmath>
#include <list>

#include "protocol/admission/turn.hpp"
#include "protocol/target.hpp"
#include "sim/fleet/wire.hpp"

namespace stile::fleet {
namespace {

using namespace protocol;

constexpr std::size_t kLanes = 4;
/// A SYN, an opening, a hello and a reset, and the work. A real one with 4 KiB takes 8.1.
constexpr int kPacketsOfWork = 4;
constexpr int kPacketsPerContact = 4 + kPacketsOfWork;
/// If contacts go both ways, their work takes one packet. This is the mean of the two ways then.
constexpr double kPacketsEachWay = 4.5;
constexpr RegionKey kKey{7};
constexpr PeerKey kMachine{1};
/// Between a node's contacts with other machines.
constexpr Duration kOtherWork = 50ms;

Duration seconds(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(count));
}

struct Fleet {
  explicit Fleet(const Scene& its_scene) : scene(its_scene), random(scene.seed) {}

  [[nodiscard]] Instant now() const { return events.now(); }
  [[nodiscard]] bool is_dead(unsigned lane) const { return (scene.dead_lanes >> lane & 1U) != 0; }
  [[nodiscard]] bool is_stopped(std::size_t peer) const {
    return peer < scene.stopped_peers && now() - seconds(scene.fault_at) >= began_at;
  }

  const Scene& scene;
  const Tuning tuning{};
  sim::Random random;
  Instant began_at = kNever;
  Outcome outcome;
  std::size_t open = 0;
  Events events;
  Wire wire{events, random};
  Wire peers_wire{events, random};
};

class Peer;

struct Node {
  bool is_a_peer = false;
  Instant worked_at{};  // With other machines.
  Debts debts;
  Admission admission;
  QuestionBudget budget;
  std::map<std::size_t, std::weak_ptr<Peer>> peers;
};

/// Only what the node learns from it is simulated: those machines answer at once.
void do_other_work(Fleet& fleet, Node& node) {
  if (fleet.scene.machines == 0 || node.is_a_peer) return;
  node.worked_at = std::max(node.worked_at, fleet.now() - 4s);
  while (node.worked_at + kOtherWork <= fleet.now()) {
    node.worked_at += kOtherWork;
    const PeerKey machine{2 + fleet.random.below(fleet.scene.machines)};
    const Duration trip = 2 * fleet.wire.latency;
    node.budget.note_carried(kPacketsPerContact);
    node.budget.note_trip(machine, {QuestionBudget::Trip::Of::fabric_connect, 0, trip},
                          node.worked_at);
    node.admission.observe(
        {Admission::Sample::Of::connect, Work::contact, {machine, machine}, machine, trip},
        node.worked_at);
  }
}

/// What one node knows of one peer.
class Peer final : public std::enable_shared_from_this<Peer>, Watch::Driver {
 public:
  Peer(Fleet& fleet, std::shared_ptr<Node> its_node, std::size_t its_index)
      : node(std::move(its_node)),
        index(its_index),
        machine(node->is_a_peer ? PeerKey{2 + index % fleet.scene.machines} : kMachine),
        wire(node->is_a_peer ? fleet.peers_wire : fleet.wire),
        fleet_(fleet) {}

  [[nodiscard]] bool is_stopped() const { return !node->is_a_peer && fleet_.is_stopped(index); }

  const std::shared_ptr<Node> node;
  const std::size_t index;
  const PeerKey machine;
  Wire& wire;
  Watch watch{kLanes, node->budget, machine, this};

 private:
  void wake_by(Instant at) noexcept override {
    fleet_.events.at(at, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->poll();
    });
  }
  void poll() {
    if (fleet_.now() < watch.deadline()) return;
    do_other_work(fleet_, *node);
    const Watch::Lanes lanes = watch.poll(fleet_.now());
    for (unsigned lane = 0; lane < kLanes; ++lane) {
      if (lanes[lane]) ask({lane, Incarnation{index + 1}, fleet_.now()});
    }
  }
  void ask(const Watch::Answer& answer) {
    if (!fleet_.scene.passes_datagrams) return;
    if (fleet_.is_dead(answer.lane)) return;
    ++fleet_.outcome.asked.at(node->is_a_peer ? 1 : 0);
    wire.send(Way::out,
              [&fleet = fleet_, &way = wire, peer = index, weak = weak_from_this(), answer] {
                ++fleet.outcome.questions;
                if (&way == &fleet.wire && fleet.is_stopped(peer)) return;
                way.send(Way::back, [&fleet, weak, answer] {
                  if (const auto self = weak.lock()) self->watch.handle_answer(answer, fleet.now());
                });
              });
  }

  Fleet& fleet_;
};

/// A target with one counter.
class Host final : Regions, StagingBudget, Sockets, Calls, BootClock {
 public:
  Host(Fleet& fleet, Incarnation process)
      : fleet_(fleet),
        target({process, *this, *this, *this, *this, *this}, SessionId{1}, fleet.tuning) {}

  std::uint64_t counter = 0;

 private:
  RegionView* pin(RegionKey /*key*/) override { return &region_; }
  void unpin(RegionView& /*region*/, bool /*signalled*/) override {}
  bool borrow(std::size_t /*bytes*/) override { return true; }
  void repay(std::size_t /*bytes*/) override {}
  std::size_t unread_bytes(const TargetChannel& /*channel*/) override { return 0; }
  CallResult handle(Service /*service*/, Bytes /*request*/, LeaseEnd /*end*/) noexcept override {
    return {};
  }
  [[nodiscard]] bool has_room_for_notifications() const noexcept override { return true; }
  bool notify(Bytes /*data*/, LeaseEnd /*end*/) override { return true; }
  Duration boot_time() override { return fleet_.now().time_since_epoch(); }

  Fleet& fleet_;
  RegionView region_{kKey, std::as_writable_bytes(std::span(&counter, 1)), Rights::all};

 public:
  Target target;
};

/// One endpoint, for one add. It does what the node's Outbound and its connections do.
class Contact final : public std::enable_shared_from_this<Contact> {
 public:
  Contact(Fleet& fleet, std::shared_ptr<Node> node, std::shared_ptr<Peer> peer)
      : fleet_(fleet),
        node_(std::move(node)),
        peer_(std::move(peer)),
        index_(fleet.outcome.contacts.size()),
        origin_(EndpointId{fleet.random.bits()}, {false, false, false, true}, fleet.tuning,
                node_->debts) {}

  void begin() {
    self_ = shared_from_this();
    ++fleet_.open;
    do_other_work(fleet_, *node_);
    fleet_.outcome.contacts.push_back(
        {.began_at = now() - std::min(fleet_.began_at, now()),
         .is_a_peers = node_->is_a_peer,
         .is_for_the_stopped = !node_->is_a_peer && peer_->index < fleet_.scene.stopped_peers});
    origin_.turn_to(peer_->watch, 0,
                    {[](void* self) { static_cast<Contact*>(self)->wake(); }, this}, now());
    origin_.issue({.opcode = wire::Opcode::atomic,
                   .tagged = true,
                   .at = {kKey, 0},
                   .length = sizeof(std::uint64_t),
                   .operand = 1});
    turn_.follow(now());
    origin_.handle_issued(now());
    follow_up();
  }

 private:
  struct Connection {
    OriginChannel* near = nullptr;
    TargetChannel* far = nullptr;
    std::shared_ptr<Tcp> tcp;
    std::array<bool, 2> has_opened{};  // By Way: its part of the lanes' handshake has come.
    bool has_said_hello = false;
  };
  struct OwnTurn final : Turn {
    explicit OwnTurn(Contact& its)
        : Turn(its.origin_, its.node_->admission,
               {PeerKey{its.peer_->index + 1}, its.peer_->machine}),
          contact(its) {}
    void handle_placed() noexcept override { contact.wake(); }
    using Turn::withdraw;
    Contact& contact;
  };

  [[nodiscard]] Instant now() const { return fleet_.now(); }
  [[nodiscard]] Record& record() { return fleet_.outcome.contacts[index_]; }
  /// It does nothing once the contact has ended.
  template <typename Call>
  auto later(Call call) {
    return [weak = weak_from_this(), call](const auto&... arguments) {
      const auto self = weak.lock();
      if (!self || !self->self_) return;
      call(arguments...);
      self->follow_up();
    };
  }
  void wake() {
    fleet_.events.at(now(), later([this] { keep_time(); }));
  }

  void keep_time() {
    if (now() >= timer_) timer_ = kNever;
    origin_.heed_watch(now());
    if (turn_.follow(now())) origin_.handle_issued(now());
    origin_.handle_timeout(now());
  }

  void follow_up() {
    while (OriginChannel* const channel = origin_.poll_wakeup()) {
      if (channel->driver == nullptr)
        channel->driver = &connections_.emplace_back(Connection{channel});
      serve(*static_cast<Connection*>(channel->driver));
    }
    while (TargetChannel* const channel = host_.target.poll_wakeup())
      serve_far(*static_cast<Connection*>(channel->driver), {});
    if (turn_.is_unsettled()) turn_.settle(now());
    if (origin_.idle()) return end();
    if (origin_.deadline() >= timer_) return;
    timer_ = origin_.deadline();
    fleet_.events.at(timer_, later([this] { keep_time(); }));
  }

  void end() {
    Record& own = record();
    own.ended_at = now() - std::min(fleet_.began_at, now());
    own.has_failed = origin_.failure().has_value();
    own.is_wrong = host_.counter > 1 || (!own.has_failed && host_.counter == 0);
    for (Connection& each : connections_) {
      if (each.tcp) each.tcp->abort(Way::out);
    }
    turn_.withdraw();
    --fleet_.open;
    self_.reset();
  }

  void dial(Connection& connection) {
    const unsigned lane = raw(connection.near->lane);
    origin_.handle_claim(*connection.near, true, now());
    ++record().dials;
    connection.tcp = std::make_shared<Tcp>(
        peer_->wire, fleet_.is_dead(lane) || !fleet_.scene.passes_tcp,
        Tcp::Handlers{
            later([&, this](Duration trip) { handle_connected(connection, trip); }),
            later([&, this](Way way, const Buffer& bytes) { take(connection, way, bytes); }),
            later([&, this](Way way) { handle_reset(connection, way); })});
    connection.tcp->dial();
  }

  void handle_connected(Connection& connection, Duration round_trip) {
    OriginChannel& channel = *connection.near;
    turn_.handle_connected(peer_->machine, now() - channel.dial.began_at(), round_trip, now());
    origin_.handle_connected(channel, now(), round_trip);
    connection.tcp->write(Way::out, {});
  }

  void handle_reset(Connection& connection, Way way) {
    if (way == Way::back) {
      turn_.handle_hang_up();
      origin_.handle_closed(*std::exchange(connection.near, nullptr), now());
    } else if (connection.far != nullptr) {
      host_.target.handle_closed(*std::exchange(connection.far, nullptr), now());
    }
  }

  void take(Connection& connection, Way way, Bytes bytes) {
    if (way == Way::out && peer_->is_stopped()) return;
    if (!std::exchange(connection.has_opened.at(raw(way)), true)) {
      return way == Way::out ? connection.tcp->write(Way::back, {}) : serve(connection);
    }
    if (way == Way::out) return serve_far(connection, bytes);
    OriginChannel& channel = *connection.near;
    while (!bytes.empty() && !channel.is_closed())
      origin_.end_read(channel, pour(bytes, origin_.begin_read(channel)), now());
    turn_.handle_read(channel, [&] { return peer_->machine; });
    serve(connection);
  }

  static std::size_t pour(Bytes& from, MutableBytes into) {
    const std::size_t count = std::min(from.size(), into.size());
    std::ranges::copy(from.first(count), into.begin());
    from = from.subspan(count);
    return count;
  }

  void serve(Connection& connection) {
    OriginChannel& channel = *connection.near;
    if (!channel.is_closed() && !connection.tcp) dial(connection);
    if (!channel.is_closed() && connection.has_opened.at(raw(Way::back))) {
      const auto flights = channel.flights.tail();
      Buffer written;
      for (const Bytes slice : origin_.begin_write(channel, now()))
        written.insert(written.end(), slice.begin(), slice.end());
      if (!written.empty()) {
        origin_.end_write(channel, written.size(), now());
        const bool is_long = channel.flights.tail() != flights && fleet_.scene.machines == 0;
        connection.tcp->write(Way::out, std::move(written), is_long ? kPacketsOfWork : 1);
      }
      if (channel.is_suspect()) {
        std::ignore = origin_.begin_read(channel);
        origin_.end_read(channel, 0, now());
      }
    }
    if (!channel.is_closed()) return;
    if (connection.tcp) connection.tcp->abort(Way::out);
    origin_.handle_closed(*std::exchange(connection.near, nullptr), now());
  }

  void serve_far(Connection& connection, Bytes bytes) {
    Target& target = host_.target;
    if (!std::exchange(connection.has_said_hello, true)) {
      const auto hello = wire::exactly<wire::Hello>(wire::peek_frame(bytes).body);
      connection.far = &target.handle_hello(hello.value());
      connection.far->driver = &connection;
      bytes = {};
    }
    if (connection.far == nullptr) return;
    TargetChannel& channel = *connection.far;
    for (std::size_t count = 1; count > 0;) {
      const auto slices = target.begin_read(channel, now());
      count = 0;
      for (const MutableBytes slice : slices) count += pour(bytes, slice);
      if (!slices.empty()) target.end_read(channel, count, now());
    }
    if (const Bytes output = target.begin_write(channel, now()); !output.empty()) {
      connection.tcp->write(Way::back, {output.begin(), output.end()});
      target.end_write(channel, output.size());
    }
    if (!channel.is_closed()) return;
    connection.tcp->abort(Way::back);
    target.handle_closed(*std::exchange(connection.far, nullptr), now());
  }

  Fleet& fleet_;
  const std::shared_ptr<Node> node_;
  const std::shared_ptr<Peer> peer_;
  const std::size_t index_;
  std::shared_ptr<Contact> self_;  // Until it has ended.
  Host host_{fleet_, Incarnation{peer_->index + 1}};
  Origin origin_;
  OwnTurn turn_{*this};
  std::list<Connection> connections_;
  Instant timer_ = kNever;
};

}  // namespace

Outcome run(const Scene& scene) {
  Fleet fleet(scene);
  const bool is_mutual = scene.machines > 0;
  for (Wire* const wire : {&fleet.wire, &fleet.peers_wire}) {
    wire->packet_time = seconds(
        1 / (scene.contacts_per_second * (is_mutual ? kPacketsEachWay : kPacketsPerContact)));
    wire->longest_queue = seconds(scene.queue_ms / 1000);
    wire->latency = seconds(scene.round_trip_ms / 2000);
  }
  if (is_mutual) fleet.wire.reverse = &fleet.peers_wire;
  fleet.peers_wire.reverse = &fleet.wire;
  std::vector<std::shared_ptr<Node>> peers(is_mutual ? scene.peers : 0);
  for (auto& peer : peers) {
    peer = std::make_shared<Node>();
    peer->is_a_peer = true;
  }
  std::vector<std::shared_ptr<Peer>> kept;  // As by an endpoint that stays open.
  std::vector<std::shared_ptr<Node>> nodes(scene.nodes);
  for (auto& node : nodes) node = std::make_shared<Node>();
  for (std::size_t at = 0; scene.have_met && at < nodes.size(); ++at) {
    std::make_shared<Contact>(fleet, nodes[at],
                              std::make_shared<Peer>(fleet, nodes[at], at % scene.peers))
        ->begin();
    fleet.events.run_until(fleet.now() + seconds(4 / scene.contacts_per_second));
  }
  fleet.events.run_until(fleet.now() + 1s);
  fleet.outcome = {};
  fleet.wire.passed = 0;

  const Instant start = fleet.began_at = fleet.now();
  fleet.events.at(start + seconds(scene.fault_at),
                  [&] { fleet.peers_wire.is_cut = fleet.wire.is_cut = scene.cut_for > 0; });
  fleet.events.at(start + seconds(scene.fault_at + scene.cut_for),
                  [&] { fleet.peers_wire.is_cut = fleet.wire.is_cut = false; });

  while (fleet.now() < start + seconds(scene.seconds)) {
    const bool is_a_peers = is_mutual && fleet.random.below(2) == 0;
    const auto& from = is_a_peers ? peers : nodes;
    const auto node =
        from.empty() ? std::make_shared<Node>() : from[fleet.random.below(from.size())];
    const std::size_t index =
        fleet.random.below(is_a_peers ? scene.machines * scene.peers : scene.peers);
    auto peer = node->peers[index].lock();
    if (!peer) node->peers[index] = peer = std::make_shared<Peer>(fleet, node, index);
    if (is_mutual) kept.push_back(peer);
    if (scene.peers_work || !is_a_peers) std::make_shared<Contact>(fleet, node, peer)->begin();
    // They come at random, and so sometimes in bunches.
    const double chance = static_cast<double>(fleet.random.between(1, 1'000'000)) / 1e6;
    const double gap = -std::log(chance) / (scene.load * scene.contacts_per_second);
    fleet.events.run_until(fleet.now() + seconds(gap));
  }
  for (const Instant end = fleet.now() + 60s; fleet.open > 0 && fleet.now() < end;)
    fleet.events.run_until(fleet.now() + 100ms);
  fleet.outcome.packets = fleet.wire.passed;
  return std::move(fleet.outcome);
}

}  // namespace stile::fleet
