#include "sim/application.hpp"

#include <numeric>

namespace stile::sim {

using protocol::Request;
using protocol::wire::Opcode;

constexpr std::size_t kLeastListBytes = 2 * protocol::wire::kLeastPageBytes;

Application::Application(World& world, const Keys& keys, OriginNode& node)
    : Task(world, node.process),
      scenario_(world.scenario),
      random_(world.random),
      keys_(keys),
      node_(node) {
  node.application = this;
  wake();
}

Routine Application::run() {
  for (const Train& train : scenario_.trains) {
    if (train.origin != node_.index) continue;
    while (world_.now() < Clock::kStart + train.due) co_await sleep(Clock::kStart + train.due);
    issue_train(train);
  }
  while (scenario_.trains.empty() && issued_ < scenario_.requests) {
    issue_burst();
    draining_ = random_.one_in(4);
    // Not inside the co_await, where g++ 12 evaluates both arms, and so draws once more.
    const Instant until =
        draining_ ? kNever : world_.now() + random_.spread(1us, scenario_.longest_think);
    co_await sleep(until);
    if (scenario_.weather == Weather::stormy && random_.one_in(20)) {
      node_.disconnect();
      draining_ = false;
      co_await sleep(world_.now() + random_.spread(1us, scenario_.longest_think));
    }
  }
  draining_ = true;
  while (!node_.ledger.drained()) co_await sleep();

  draining_ = false;
  resting_ = true;
  while (world_.faults_allowed) co_await sleep();

  // The last faults may have yet to show. The checkers see to it that each error has a cause.
  careful_ = draining_ = true;
  do {
    if (node_.ledger.stuck()) node_.reset(true);
    issue_handoff();
    node_.flush(true);
    node_.submit();
    while (!node_.ledger.drained()) co_await sleep();
  } while (node_.ledger.stuck());
}

void Application::issue_train(const Train& train) {
  if (node_.ledger.stuck()) node_.reset(true);
  if (train.pulled) {
    issue({.opcode = Opcode::get, .at = {draw_key(), 0}, .length = train.blocks * kBlockBytes});
  } else {
    for (std::size_t block = 0; block < train.blocks; ++block) issue_block();
  }
  node_.flush(true);
  node_.ledger.end_train(Clock::kStart + train.due);
  node_.submit();
}

void Application::issue_block() {
  for (std::size_t put = 0; put < kPutsPerBlock; ++put) {
    issue({.opcode = Opcode::put,
           .at = {draw_key(), random_.between(0, scenario_.region_bytes - kPutBytes)},
           .length = kPutBytes});
  }
  announce();
}

void Application::issue_burst() {
  if (node_.ledger.stuck() && !random_.one_in(4)) node_.reset(random_.one_in(2));
  const std::size_t end =
      std::min(scenario_.requests, issued_ + random_.between(1, scenario_.longest_burst));
  while (issued_ < end) {
    if (random_.one_in(scenario_.handoff_odds)) {
      issue_handoff();
    } else {
      issue_anything();
    }
  }
  node_.submit();
}

void Application::issue_batch_and_call() {
  const Opcode opcode = random_.one_in(scenario_.get_odds) ? Opcode::get : Opcode::put;
  for (std::size_t left = random_.between(1, 4); left > 0; --left) {
    Request part = draw_transfer(opcode);
    part.batch_continues = true;
    issue(part);
  }
  Request call = draw_call();
  call.release = true;
  issue(call);
}

void Application::issue_handoff() {
  if (scenario_.soft || random_.one_in(scenario_.call_odds)) return issue_batch_and_call();
  const bool batch = random_.one_in(3);
  for (std::size_t left = random_.between(1, 4); left > 0; --left) {
    Request put = draw_transfer(Opcode::put);
    put.batch_continues = batch && left > 1;
    put.page |= batch && put.length <= protocol::wire::kMaxInlineBytes;
    issue(put);
  }
  announce();
}

void Application::announce() {
  Request add = draw_atomic();
  add.atomic = AtomicOp::add;
  add.release = random_.one_in(scenario_.release_odds);
  if (!add.release) node_.fence();
  issue(add);
}

void Application::issue_anything() {
  if (!scenario_.soft && random_.one_in(scenario_.fence_odds)) node_.fence();
  if (random_.one_in(30)) node_.flush(!random_.one_in(8));
  if (random_.one_in(scenario_.get_odds)) {
    issue(draw_transfer(Opcode::get));
  } else if (random_.one_in(2 * scenario_.call_odds)) {
    issue(draw_call());
  } else {
    issue(random_.one_in(scenario_.atomic_odds) ? draw_atomic() : draw_transfer(Opcode::put));
  }
}

Request Application::draw_transfer(Opcode opcode) {
  const std::size_t longest = scenario_.longest_transfer_bytes;
  const std::size_t length =
      random_.one_in(4) ? random_.spread(0, longest) : random_.between(longest / 3, longest);
  if (scenario_.list_odds > 0 &&
      std::min(length, scenario_.tuning.piece_bytes) >= kLeastListBytes &&
      random_.one_in(scenario_.list_odds)) {
    return draw_list(opcode, std::min(length, scenario_.tuning.piece_bytes));
  }
  if (scenario_.stride_odds > 0 &&
      std::min(length, scenario_.tuning.piece_bytes) >= Stride::kLeastSliceBytes &&
      random_.one_in(scenario_.stride_odds)) {
    return draw_strided(opcode, std::min(length, scenario_.tuning.piece_bytes));
  }
  return {.opcode = opcode,
          .at = {draw_key(), random_.between(0, scenario_.region_bytes - length)},
          .length = length};
}

// Its pages are on a grid, so that many are neighbours and none overlap.
Request Application::draw_list(Opcode opcode, std::size_t length) {
  const std::size_t most =
      std::min(length / protocol::wire::kLeastPageBytes, protocol::wire::kMaxListedPages);
  const std::size_t count = random_.one_in(2) ? 2 : random_.spread(2, most);
  const std::size_t page_bytes = length / count;
  offsets_.resize(scenario_.region_bytes / page_bytes);
  const std::size_t first = random_.between(0, scenario_.region_bytes % page_bytes);
  for (std::size_t at = 0; at < offsets_.size(); ++at) offsets_[at] = first + at * page_bytes;
  for (std::size_t at = 0; at < count; ++at) {
    if (!random_.one_in(3))
      std::swap(offsets_[at], offsets_[random_.between(at, offsets_.size() - 1)]);
  }
  offsets_.resize(count);
  Request list{.opcode = opcode, .at = {draw_key(), offsets_.front()}, .length = page_bytes};
  list.set_pages(offsets_, nullptr);
  return list;
}

Request Application::draw_strided(Opcode opcode, std::size_t length) {
  const std::size_t unit =
      std::max<std::size_t>(Stride::kLeastSliceBytes, length / random_.spread(1, 24));
  length -= length % unit;
  const auto draw_stride = [&](std::size_t room_bytes) {
    if (random_.one_in(4)) return Stride();
    const std::size_t slice =
        unit * std::gcd(length / unit, random_.pick<std::size_t>({1, 1, 2, 3}));
    const std::size_t gaps = std::max<std::size_t>((length - 1) / slice, 1);
    return Stride{
        static_cast<std::uint32_t>(slice),
        static_cast<std::uint32_t>(slice + random_.between(0, (room_bytes - length) / gaps))};
  };
  const Stride here = draw_stride(scenario_.longest_transfer_bytes);
  const Stride there = draw_stride(scenario_.region_bytes);
  Request request{
      .opcode = opcode,
      .at = {draw_key(), random_.between(0, scenario_.region_bytes - there.extent_of(length))},
      .length = length};
  request.set_strides(here, there);
  return request;
}

// Few words and small values, so that origins contend and comparisons come out equal.
Request Application::draw_atomic() {
  const std::uint64_t width = random_.pick({4, 8});
  return {.opcode = random_.pick({Opcode::atomic, Opcode::fetch}),
          .atomic = static_cast<AtomicOp>(random_.between(0, protocol::raw(AtomicOp::bit_xor))),
          .release = !scenario_.soft && random_.one_in(2 * scenario_.release_odds),
          .at = {draw_key(), width * random_.below(3)},
          .length = width,
          .operand = random_.one_in(2) ? random_.bits() : random_.below(3),
          .expected = random_.below(3)};
}

Request Application::draw_call() {
  const bool notifies = !scenario_.soft && !random_.one_in(3);
  const std::size_t longest =
      std::min(scenario_.longest_transfer_bytes, notifies ? kMaxNotificationBytes : kMaxCallBytes);
  return {.opcode = notifies ? Opcode::notify : Opcode::call,
          .release = notifies || random_.one_in(2),
          .at = {RegionKey{notifies ? protocol::raw(Service::notifications)
                                    : random_.spread(2, UINT16_MAX)}},
          .length = random_.one_in(4) ? longest : random_.spread(sizeof(std::uint64_t), longest)};
}

RegionKey Application::draw_key() {
  const std::size_t region = careful_ ? 0 : random_.below(scenario_.regions.size());
  const bool restricted = scenario_.regions[region] != Rights::all;
  return keys_[restricted && !random_.one_in(scenario_.mistake_odds / 4) ? 0 : region];
}

// Its handles are mostly the present ones, or were. Some are typed, and some are anybody's.
std::uint64_t Application::draw_owner() {
  if (careful_) return keys_.owner;
  if (issued_ == 0 || random_.one_in(20)) {
    owner_ = random_.pick<std::uint64_t>(
        {0, 0, keys_.owner, keys_.owner, keys_.owner, random_.between(1, 3)});
  }
  return owner_;
}

void Application::issue(Request request) {
  const bool names_memory = !protocol::wire::is_call(request.opcode);
  if (names_memory && scenario_.weather == Weather::takeover) request.at.owner = draw_owner();
  if (names_memory && !careful_ && random_.one_in(scenario_.mistake_odds)) {
    if (random_.one_in(3)) {
      request.at.key = Keys::bogus();
    } else if (request.is_list()) {
      offsets_[random_.below(offsets_.size())] = random_.pick<std::uint64_t>(
          {scenario_.region_bytes - request.length / offsets_.size() + 1, UINT64_MAX - 7});
      request.at.offset = offsets_.front();
    } else {
      request.at.offset = random_.pick<std::uint64_t>(
          {request.at.offset + 1, scenario_.region_bytes - request.length / 2, UINT64_MAX - 7});
    }
  }
  request.tagged = !request.batch_continues && (scenario_.soft || request.opcode == Opcode::fetch ||
                                                random_.one_in(scenario_.tag_odds));
  node_.issue(request);
  ++issued_;
}

}  // namespace stile::sim
