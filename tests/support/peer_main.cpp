// stile-test-peer CONTROL_FD MEMORY_FD: a node that a test drives, stops and kills.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <map>
#include <sstream>

#include "checks.hpp"
#include "peer_messages.hpp"

namespace stile::test::peer {
namespace {

class Peer {
 public:
  Peer(int control, std::span<std::byte> mapping)
      : control_(control),
        doorbell_(reinterpret_cast<Doorbell*>(mapping.data())),
        memory_(mapping.subspan(kDoorbellBytes)) {}

  void serve() {
    Request request;
    while (recv(control_, &request, sizeof request, 0) == sizeof request) {
      answer(std::visit([this](const auto& asked) { return handle(asked); }, request));
    }
  }

 private:
  void answer(const Reply& reply) const { send(control_, &reply, sizeof reply, MSG_NOSIGNAL); }

  Reply handle(const Start& start) {
    Config config{.lanes = {}, .key = start.key};
    for (const auto& lane : start.listen.address().lanes) {
      config.lanes.push_back({.listen = lane.socket.to_string(), .fallback = lane.fallback});
    }
    if (start.lanes.front() != '\0') config.lanes.clear();
    std::istringstream list(start.lanes.data());
    for (std::string lane; std::getline(list, lane, ',');) config.lanes.push_back({.listen = lane});
    node_ = must(Node::start(config));
    return {.address = FlatAddress::of(node_->address())};
  }

  Reply handle(const Register& asked) {
    auto region = must(node_->register_region(memory_.subspan(asked.offset, asked.size_bytes),
                                              asked.rights, doorbell_));
    const RegionHandle handle = region.handle();
    regions_.emplace(handle.key, std::move(region));
    return {.handle = handle};
  }

  Reply handle(const Revoke& revoke) {
    regions_.at(revoke.key).revoke();
    return {};
  }

  Reply handle(const Inject& asked) {
    Fault fault{.action = asked.action,
                .lane = asked.lane,
                .duration = asked.duration,
                .direction = asked.direction,
                .after_bytes = asked.after_bytes};
    if (asked.peer) fault.peer = asked.peer->address();
    must(node_->inject(fault));
    return {};
  }

  Reply handle(const Publish& asked) {
    must(node_->publish(kMemoryName, asked.handle.to_string()));
    return {};
  }

  Reply handle(const LookUp& asked) {
    return {.handle =
                must(RegionHandle::parse(must(node_->lookup(asked.at.address(), kMemoryName))))};
  }

  Reply handle(Reset /*unused*/) {
    must(endpoint_->reset());
    return {};
  }

  Reply handle(HangUp /*unused*/) {
    endpoint_.reset();
    return {};
  }

  Reply handle(ClearFaults /*unused*/) {
    node_->clear_faults();
    return {};
  }

  Reply handle(Report /*unused*/) {
    const Snapshot snapshot = node_->snapshot();
    Reply reply{.counters = snapshot.counters};
    for (const auto& origin : snapshot.origins) {
      reply.origins.connections += origin.connections;
      reply.origins.held_operations += origin.held_operations;
      reply.origins.kept_results += origin.kept_results;
    }
    for (const LaneTotals& lane : snapshot.lanes) {
      reply.damage_reports += lane.changes[static_cast<std::size_t>(LaneEvent::damaged)];
    }
    return reply;
  }

  Reply handle(const HandOff& handoff) {
    if (!endpoint_) endpoint_ = node_->connect(handoff.to.address());
    must(endpoint_->put(memory_.first(handoff.size_bytes), handoff.slot));
    endpoint_->fence();
    must(endpoint_->add(handoff.counter, 1));
    must(endpoint_->flush(Tag{}));
    return {};
  }

  Reply handle(const Finish& finish) {
    const Reply reply{.code = node_->completions().wait(kPatience).value().code};
    if (finish.then_die) {
      answer(reply);
      kill(getpid(), SIGKILL);
    }
    return reply;
  }

  int control_;
  Doorbell* doorbell_;
  std::span<std::byte> memory_;
  std::optional<Node> node_;
  std::optional<Endpoint> endpoint_;
  std::map<RegionKey, Region> regions_;
};

}  // namespace
}  // namespace stile::test::peer

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("only the tests run this program");
  // Even a stopped peer must not outlive a test that crashed.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int memory = std::stoi(argv[2]);
  const auto size = static_cast<std::size_t>(lseek(memory, 0, SEEK_END));
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  if (mapping == MAP_FAILED) throw std::runtime_error("cannot map the shared memory");
  stile::test::peer::Peer(std::stoi(argv[1]), {static_cast<std::byte*>(mapping), size}).serve();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "stile-test-peer: " << error.what() << '\n';
  return 1;
}
