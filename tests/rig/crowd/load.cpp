#include "load.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <iomanip>
#include <utility>

namespace stile::crowd {
namespace {

using Seconds = std::chrono::duration<double>;

// So that neither starts nor completions keep the other waiting.
constexpr std::size_t kBatch = 256;
constexpr double kLongestWait = 0.02;
constexpr double kRestAfterFailure = 0.01;

double now() {
  return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

Load::Load(std::span<Node> nodes, std::size_t first_id, std::span<const std::byte> block)
    : nodes_(nodes),
      first_id_(first_id),
      block_(block),
      record_("record." + std::to_string(getpid())),
      random_(first_id * 77 + static_cast<std::size_t>(getpid())) {
  record_ << std::fixed << std::setprecision(4);
}

void Load::run() {
  for (std::array<Completion, kBatch> done;;) {
    const Seconds wait(begin_due_trains());
    const std::size_t count =
        completions_.wait(done, std::chrono::duration_cast<std::chrono::nanoseconds>(wait));
    const std::lock_guard lock(mutex_);
    for (const Completion& each : std::span(done).first(count))
      finish(each.tag, each.code, each.value);
  }
}

void Load::meet(std::size_t id, Peer peer) {
  const std::lock_guard lock(mutex_);
  peers_.insert_or_assign(id, std::move(peer));
}

void Load::add(Flow flow) {
  const std::lock_guard lock(mutex_);
  const Flow& added = flows_.emplace_back(std::move(flow));
  for (std::size_t node = added.first_node; node < added.first_node + added.nodes; ++node) {
    if (added.rate > 0) plan_arrival(added, node, added.begin);
    for (std::size_t train = 0; train < added.window + added.burst; ++train) {
      starts_.push({added.begin + added.spread * static_cast<double>(random_() % 10'000) / 1e4,
                    &added, node});
    }
  }
}

std::size_t Load::open_trains() {
  const std::lock_guard lock(mutex_);
  return trains_.size();
}

void Load::write_record() {
  const std::lock_guard lock(mutex_);
  for (const auto& [tag, train] : trains_) record(train, "open", 0);
  record_.flush();
}

void Load::plan_arrival(const Flow& flow, std::size_t node, double after) {
  starts_.push({after + std::exponential_distribution<>(flow.rate)(random_), &flow, node, true});
}

// Returns how long to wait before the next call.
double Load::begin_due_trains() {
  const std::lock_guard lock(mutex_);
  for (std::size_t count = 0; count < kBatch && !starts_.empty() && starts_.top().at <= now();
       ++count) {
    const Start start = starts_.top();
    starts_.pop();
    if (start.at >= start.flow->end) continue;
    if (start.is_arrival) plan_arrival(*start.flow, start.node, start.at);
    begin(*start.flow, start.node);
  }
  return starts_.empty() ? kLongestWait : std::clamp(starts_.top().at - now(), 0.0, kLongestWait);
}

Endpoint& Load::endpoint_for(Train& train) {
  const auto connect = [&] {
    Endpoint made = nodes_[train.node].connect(peers_.at(train.peer).address, completions_);
    std::ignore = made.set_priority(train.flow->priority);
    return made;
  };
  if (!train.flow->keeps_endpoints) return train.own.emplace(connect());
  const std::tuple key(train.flow, train.node, train.peer);
  if (!kept_.contains(key)) kept_.emplace(key, Kept{connect()});
  train.kept = &kept_.at(key);
  train.resets_before = train.kept->resets;
  return train.kept->endpoint;
}

void Load::begin(const Flow& flow, std::size_t node) {
  const std::uint64_t tag = ++last_tag_;
  Train& train = trains_[tag];
  train.flow = &flow;
  train.node = node;
  train.peer = flow.first_peer + (random_() >> 40) % flow.peers;
  train.began = now();
  Endpoint& endpoint = endpoint_for(train);
  const RegionHandle& region = peers_.at(train.peer).region;
  if (flow.gets) train.read.resize(flow.bytes);
  Status status = flow.gets ? endpoint.get(train.read, region.at(kBlockOffset))
                            : endpoint.put(block_.first(flow.bytes), region.at(kBlockOffset));
  endpoint.fence();
  if (status)
    status = endpoint.fetch_add(region.at(sizeof(std::uint64_t) * (first_id_ + node)), 1, Tag{tag});
  if (!status) finish(tag, status.error().code(), 0);
}

void Load::finish(std::uint64_t tag, Errc code, std::uint64_t fetched) {
  const auto found = trains_.find(tag);
  if (found == trains_.end()) return;
  Train& train = found->second;
  const bool succeeded = code == Errc::ok;
  const bool wrong = succeeded && train.flow->gets &&
                     std::memcmp(train.read.data(), block_.data(), train.read.size()) != 0;
  record(train, wrong ? "wrong_bytes" : name(code), fetched);
  // One reset serves all the trains that failed together.
  if (!succeeded && code != Errc::try_again && train.kept != nullptr &&
      train.kept->resets == train.resets_before) {
    ++train.kept->resets;
    std::ignore = train.kept->endpoint.reset();
  }
  if (train.flow->window > 0)
    starts_.push({now() + (succeeded ? 0 : kRestAfterFailure), train.flow, train.node});
  train.own.reset();  // Before the buffer that it reads into.
  trains_.erase(found);
}

void Load::record(const Train& train, std::string_view outcome, std::uint64_t fetched) {
  record_ << train.flow->name << ' ' << first_id_ + train.node << ' ' << train.peer << ' '
          << train.began << ' ' << now() << ' ' << outcome << ' ' << fetched << '\n';
}

}  // namespace stile::crowd
