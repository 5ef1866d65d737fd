#include "sim/link.hpp"

#include "sim/markers.hpp"

namespace stile::sim {
namespace {

constexpr std::size_t kHeaderBytes = 66 / kScale;
/// Acknowledgements and probes are as long here as in life, where they weigh next to nothing.
constexpr std::size_t kLongestUnscaledBytes = 256;

Duration time_for(std::size_t bytes, std::uint64_t bytes_per_second) {
  return Duration(bytes * (1s / 1ns) / bytes_per_second);
}

}  // namespace

std::optional<Link::Passage> Link::admit(std::size_t bytes, bool droppable) {
  const Instant now = world_.now();
  const bool handicapped = handicap_ != nullptr && now >= Clock::kStart + handicap_->after;
  const Handicap handicap = handicapped ? *handicap_ : Handicap{};
  const std::uint64_t rate = bytes_per_second_ / handicap.slowdown;
  const Links& links = *world_.scenario.links;

  const std::size_t weight =
      kHeaderBytes + (bytes > kLongestUnscaledBytes ? bytes : bytes / kScale);
  const Instant starts = std::max(now, free_at_);
  const Instant ends = starts + time_for(weight, rate);
  if (droppable) {
    const Duration queue = links.queue * (handicap.bloated ? handicap.slowdown : 1);
    // Real packets do not keep perfect time. A sender that did would take each place in a full
    // queue as it came free, and lock all others out (Floyd and Jacobson's phase effect).
    const bool exact = world_.scenario.weather == Weather::lockstep;
    const Duration jitter(exact ? 0 : world_.random.between(0, (ends - starts).count()));
    const bool full = ends + jitter - now > queue + time_for(kBurstBytes, rate);
    STILE_RARE_IF(full, "network: a queue overflows");
    if (full || world_.random.one_in(handicap.loss_odds) || world_.random.one_in(links.loss_odds)) {
      return std::nullopt;
    }
  }
  free_at_ = ends;
  return Passage{starts, ends + handicap.extra_round_trip / 2};
}

Path::Path(World& world, const Route& route, Sink arrive)
    : world_(world),
      route_(route),
      to_switch_(world, [this](const Packet& packet) { cross_switch(packet); }),
      to_receiver_(world, std::move(arrive)) {}

// The switch forwards a packet from its first byte on, so one that meets no queue costs the
// simulator a single step.
void Path::send(Packet packet) {
  if (!packet.reset && world_.now() < *route_.deaf_until) return;
  const auto passage = route_.out->admit(packet.bytes, !packet.reset);
  if (!passage) return;
  packet.first_link_ends = passage->ends;
  if (passage->starts == world_.now() && to_switch_.empty()) {
    cross_switch(packet);
  } else {
    to_switch_.push(passage->starts, packet);
  }
}

void Path::cross_switch(const Packet& packet) {
  if (const auto passage = route_.in->admit(packet.bytes, !packet.reset)) {
    to_receiver_.push(std::max(passage->ends, packet.first_link_ends) + route_.latency, packet);
  }
}

void Path::Leg::push(Instant at, const Packet& packet) {
  packets_.push({at, packet});
  world_.clock.schedule(*this, packets_.front().at);
}

void Path::Leg::act() {
  while (!packets_.empty() && packets_.front().at <= world_.now()) {
    const Packet packet = packets_.front().packet;
    packets_.pop();
    sink_(packet);
  }
  if (!packets_.empty()) world_.clock.schedule(*this, packets_.front().at);
}

}  // namespace stile::sim
