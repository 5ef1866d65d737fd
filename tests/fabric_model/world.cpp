#include "fabric_model/world.hpp"

#include <algorithm>
#include <string>
#include <utility>

namespace stile::test {
namespace {

World* the_world = nullptr;

std::uint64_t owner_of(RegionKey key) {
  return static_cast<std::uint32_t>(key) / 2;
}

bool is_key_of(const Process& process, RegionKey key) {
  return owner_of(key) == process.number;
}

void tell_address(const Process& process, std::span<char> answer) {
  std::ranges::fill(answer, '\0');
  std::ranges::copy(process.address.to_string(), answer.begin());
}

}  // namespace

bool has_lane(const Address& address, const SocketAddress& socket) {
  return std::ranges::find(address.lanes, socket, &LaneAddress::socket) != address.lanes.end();
}

World::World() {
  the_world = this;
}

World::~World() {
  the_world = nullptr;
}

World& World::current() {
  return *the_world;
}

SocketAddress World::private_lane() {
  static const SocketAddress lane = SocketAddress::parse("172.17.0.1:7000").value();
  return lane;
}

bool World::reaches(const SocketAddress& socket, const Process& process, bool now) const {
  if (!process.is_alive || (now && std::ranges::find(down, socket) != down.end())) return false;
  if (socket == private_lane() && !process.has_the_private_lane) return false;
  return socket == process.relay || has_lane(process.address, socket);
}

bool World::reaches(const Address& address, const Process& process, bool now) const {
  return std::ranges::any_of(
      address.lanes, [&](const LaneAddress& lane) { return reaches(lane.socket, process, now); });
}

const Process* World::named_by(const Address& address, bool now) const {
  const SocketAddress& first = address.lanes.front().socket;
  const Process* found = nullptr;
  for (const Process& process : processes) {
    const auto is_its_own = [&](const LaneAddress& lane) {
      return has_lane(process.address, lane.socket) || has_lane(process.former, lane.socket);
    };
    if (!reaches(address, process, now)) continue;
    if (std::ranges::all_of(address.lanes, is_its_own)) return &process;
    // Behind a relay it cannot tell that it is not the one sought.
    if (has_lane(address, process.relay) && reaches(process.relay, process, now)) return &process;
    if (first == process.address.lanes.front().socket) found = &process;
  }
  return found;
}

// The process that is wanted answers by any lane. Once it is lost, whoever matches does.
const Process* World::answerer(const Stream& stream) const {
  const auto owned =
      std::ranges::find_if(stream.work, [](const Work& work) { return work.at.owner != 0; });
  const std::uint64_t wanted =
      stream.is_bound || owned == stream.work.end() ? stream.address.incarnation : owned->at.owner;
  const auto process = std::ranges::find(processes, wanted, &Process::number);
  if (process != processes.end() &&
      (reaches(stream.address, *process, true) ||
       (stream.learnt == &*process && reaches(process->address, *process, true)))) {
    return &*process;
  }
  return named_by(stream.address, true);
}

std::vector<World::Stream*> World::busy() const {
  std::vector<Stream*> found;
  for (const auto& stream : streams) {
    if (!stream->work.empty()) found.push_back(stream.get());
  }
  return found;
}

void World::step(Stream& stream, bool is_patient) {
  const Process* const process = answerer(stream);
  if (process == nullptr || process->is_paused) {
    if (!is_patient) fail(stream, Errc::peer_failed);
    return;
  }
  if (stream.is_bound && stream.met != process) return fail(stream, Errc::peer_restarted);
  const Work work = stream.work.front();
  if (work.at.owner != 0 && work.at.owner != process->number) return fail(stream, Errc::bad_key);
  stream.met = process;
  stream.is_bound = true;
  stream.address.incarnation = process->number;
  const bool is_lone = stream.address.lanes.size() == 1;
  const bool follows = is_lone ? has_lane(process->address, stream.address.lanes.front().socket)
                               : stream.address == process->address;
  if (follows) stream.learnt = process;

  if (work.kind == Work::Kind::put) {
    if (!is_key_of(*process, work.at.key)) return fail(stream, Errc::bad_key);
    on_landing(*process, work.at.offset, false);
  } else if (work.kind == Work::Kind::question) {
    tell_address(*process, work.answer);
  } else if (work.kind == Work::Kind::keys) {
    tell_keys(*process, work);
  } else if (work.kind == Work::Kind::reset) {
    std::erase_if(late_writes_, [&](const LateWrite& write) { return write.stream == &stream; });
  }
  stream.work.pop_front();
  if (work.tag) completions.push_back({work.tag->value});
}

void World::give_out(RegionKey key) {
  digests_.insert(KeyDigest::of(key, owner_of(key)).bytes);
}

void World::tell_keys(const Process& process, const Work& work) const {
  *work.result = {.size = static_cast<std::uint8_t>((work.digests.size() + 7) / 8)};
  for (std::size_t at = 0; at < work.digests.size(); ++at) {
    if (process.claims_every_key || digests_.contains(work.digests[at].bytes)) {
      work.result->data[at / 8] |= std::byte{1} << (at % 8);
    }
  }
}

void World::fail(Stream& stream, Errc code) {
  if (stream.work.empty()) return;
  const Work& first = stream.work.front();
  if (first.kind == Work::Kind::put && stream.is_bound && stream.met->is_paused &&
      first.at.owner == stream.met->number && is_key_of(*stream.met, first.at.key)) {
    late_writes_.push_back({&stream, stream.met, first.at});
  }
  stream.error = Error(code);
  for (const Work& work : std::exchange(stream.work, {})) {
    if (work.tag) completions.push_back({work.tag->value, 0, code});
    if (code == Errc::bad_key) code = Errc::cancelled;
  }
}

void World::land_late_writes() {
  std::erase_if(late_writes_, [&](const LateWrite& write) {
    if (write.at->is_alive && write.at->is_paused) return false;
    if (write.at->is_alive) on_landing(*write.at, write.to.offset, true);
    return true;
  });
}

}  // namespace stile::test
