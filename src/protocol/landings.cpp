#include "protocol/landings.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

using State = Landing::State;

template <typename T>
void make_room_in(std::vector<T>& items, std::size_t more = 1) {
  const std::size_t count = items.size() + more;
  if (count > items.capacity()) items.reserve(std::max<std::size_t>(16, 2 * count));
}

bool is_for_the_driver(const Landing& landing) {
  return landing.state == State::ready || landing.state == State::under_way;
}

}  // namespace

void Landing::make_room(const wire::Arrival& arrival) {
  make_room_in(pieces, arrival.places());
  make_room_in(entries);
  make_room_in(pins);
}

MutableBytes Landing::add(const wire::Arrival& arrival, std::byte* at, PinnedRegions& resolver) {
  make_room(arrival);
  const std::size_t size = arrival.descriptor.length;
  const Layout layout = arrival.layout_at(at);
  for (std::size_t place = 0; place < layout.places(); ++place)
    pieces.push_back({arrival.sequence, layout.place(place)});
  entries.push_back({arrival.sequence, size});
  if (pins.empty() || !resolver.has_pinned(*pins.back())) pins.push_back(resolver.hand_over());
  return buffer->bytes.subspan(std::exchange(used_bytes, used_bytes + size), size);
}

void Landing::remove_last() noexcept {
  while (!pieces.empty() && pieces.back().sequence == entries.back().sequence) pieces.pop_back();
  used_bytes -= entries.back().size_bytes;
  entries.pop_back();
}

Landings::Opened Landings::open(Device& device, Landing::Way way, TargetChannel* bearer) {
  auto buffer = regions_.take_buffer(device);
  if (!buffer) return tl::unexpected(buffer.error());
  forget_quiet_devices();
  given_up_.reserve(given_up_.size() + all_.size() + 1);
  return &all_.emplace_back(
      Landing{.device = &device, .way = way, .buffer = std::move(*buffer), .bearer = bearer});
}

Landings::Opened Landings::with_room_for(std::size_t bytes, Device& device, Landing::Way way,
                                         TargetChannel* bearer) {
  if (!all_.empty()) {
    Landing& last = all_.back();
    if (last.state == State::ready && !last.disowned && last.device == &device && last.way == way &&
        last.bearer == bearer && last.has_room_for(bytes)) {
      return &last;
    }
  }
  return open(device, way, bearer);
}

Landing* Landings::next_ready() noexcept {
  const auto found = std::ranges::find(all_, State::ready, &Landing::state);
  return found == all_.end() ? nullptr : &*found;
}

Landing* Landings::find(const TargetChannel& bearer, State state) {
  const auto found = std::ranges::find_if(
      all_, [&](const Landing& each) { return each.bearer == &bearer && each.state == state; });
  return found == all_.end() ? nullptr : &*found;
}

void Landings::drop(const Landing& landing) noexcept {
  all_.erase(std::ranges::find_if(all_, [&](const Landing& each) { return &each == &landing; }));
}

void Landings::drop(const TargetChannel& bearer, State state) noexcept {
  all_.remove_if(
      [&](const Landing& each) { return each.bearer == &bearer && each.state == state; });
}

void Landings::forget(const TargetChannel& bearer) noexcept {
  all_.remove_if(
      [&](const Landing& each) { return each.bearer == &bearer && !is_for_the_driver(each); });
  for (Landing& each : all_) {
    if (each.bearer == &bearer) each.bearer = nullptr;
  }
}

void Landings::disown() noexcept {
  for (Landing& each : all_) each.disowned = is_for_the_driver(each);
  admitted_.clear();
}

void Landings::admit(Range puts) {
  admitted_.make_room();
  begun_.insert(puts);
  admitted_.insert(puts);
}

void Landings::forget_below(Sequence floor) {
  admitted_.erase_below(floor);
  begun_.erase_below(floor);
}

void Landings::give_up(const Landing& landing) noexcept {
  if (std::ranges::count(given_up_, landing.device) == 0) given_up_.push_back(landing.device);
}

bool Landings::has_hung_put() noexcept {
  forget_quiet_devices();
  return !given_up_.empty();
}

void Landings::forget_quiet_devices() noexcept {
  std::erase_if(given_up_, [&](const Device* each) { return !regions_.is_in_doubt(*each); });
}

bool Landings::has_disowned() const {
  return std::ranges::any_of(all_, &Landing::disowned);
}

bool Landings::has_unstarted() const {
  return std::ranges::any_of(all_, [](const Landing& each) {
    return each.state == State::filling || each.state == State::ready;
  });
}

bool Landings::has_work_of(const TargetChannel& channel) const {
  return std::ranges::any_of(
      all_, [&](const Landing& each) { return each.bearer == &channel || each.bearer == nullptr; });
}

}  // namespace stile::protocol
