#include "sim/memory.hpp"

#include <cstring>

#include "sim/contents.hpp"
#include "sim/device.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

using protocol::wire::Opcode;

namespace {

/// Which of the list's bytes is at that offset of its region, or SIZE_MAX. No two pages overlap.
std::size_t position_in(const protocol::Request& list, std::uint64_t offset) {
  const std::size_t page_bytes = list.length / list.entries();
  for (std::size_t position = 0; const std::uint64_t page : list.remote_offsets()) {
    if (page <= offset && offset - page < page_bytes) return position + (offset - page);
    position += page_bytes;
  }
  return SIZE_MAX;
}

}  // namespace

Keys::Keys(const Scenario& scenario) : current_(scenario.regions.size()) {
  for (std::size_t region = 0; region < current_.size(); ++region) replace(region);
}

void Keys::replace(std::size_t region) {
  current_[region] = RegionKey{++drawn_ << 8U | region};
}

std::vector<ByteRange> slices_of(std::size_t length, Stride stride) {
  if (!stride) return {{0, length}};
  std::vector<ByteRange> slices;
  for (; length > 0; length -= slices.back().size_bytes) {
    slices.push_back(
        {slices.size() * stride.step_bytes, std::min<std::size_t>(length, stride.slice_bytes)});
  }
  return slices;
}

Errc refusal(const Scenario& scenario, const protocol::Request& piece) {
  const Rights needed = piece.opcode == Opcode::put   ? Rights::write
                        : piece.opcode == Opcode::get ? Rights::read
                                                      : Rights::atomic;
  if (!allows(scenario.regions[Keys::region_of(piece.at.key)], needed)) return Errc::access_denied;
  if (piece.at.offset > scenario.region_bytes) return Errc::out_of_bounds;
  const ByteRange hole = Keys::region_of(piece.at.key) == 0 ? ByteRange() : scenario.ungranted;
  const auto is_outside = [&](std::uint64_t begin, std::uint64_t end) {
    return end > scenario.region_bytes ||
           std::max(begin, hole.offset) < std::min(end, hole.offset + hole.size_bytes);
  };
  // None of a put or a get that leaves its region or its grant may be applied.
  const std::uint64_t at = piece.at.offset;
  if (piece.is_list()) {
    for (const std::uint64_t offset : piece.remote_offsets()) {
      if (offset > scenario.region_bytes ||
          is_outside(offset, offset + piece.length / piece.entries())) {
        return Errc::out_of_bounds;
      }
    }
  } else if (piece.strided) {
    for (const auto [offset, size] : slices_of(piece.length, piece.remote_stride())) {
      if (is_outside(at + offset, at + offset + size)) return Errc::out_of_bounds;
    }
  } else if (needed == Rights::atomic
                 ? is_outside(at, at + piece.length)
                 : is_outside(at - piece.expected, at + piece.length + piece.operand)) {
    return Errc::out_of_bounds;
  }
  if (needed == Rights::atomic && piece.at.offset % piece.length != 0) return Errc::misaligned;
  return Errc::ok;
}

Memory::Memory(World& world, const Keys& keys, std::uint64_t its_owner, Device& device)
    : owner(its_owner), resets_seen(world.scenario.hosts), world_(world), device_(device) {
  const Scenario& scenario = world.scenario;
  const Bytes initial =
      draw_contents(world.random, scenario.regions.size() * scenario.region_bytes);
  bytes_.assign(initial.begin(), initial.end());
  shadow_ = bytes_;
  const std::uint64_t after_hole = scenario.ungranted.offset + scenario.ungranted.size_bytes;
  granted_ = node::RangeSet(std::array{ByteRange{after_hole, scenario.region_bytes - after_hole},
                                       ByteRange{0, scenario.ungranted.offset}});
  for (std::size_t region = 0; region < scenario.regions.size(); ++region) rekey(keys[region]);
}

void Memory::rekey(RegionKey key) {
  const std::size_t region = Keys::region_of(key);
  for (Registration& old : registrations_) {
    if (Keys::region_of(old.key) != region) continue;
    STILE_RARE_IF(old.pins > 0, "memory: revocation waits for a copy");
    old.revoked = true;
  }
  const std::size_t size = world_.scenario.region_bytes;
  registrations_.push_back(
      {{key, MutableBytes(bytes_).subspan(region * size, size), world_.scenario.regions[region]}});
  if ((world_.scenario.device_regions >> region & 1U) != 0) registrations_.back().device = &device_;
  if (region > 0 && world_.scenario.ungranted.size_bytes > 0) registrations_.back().gate = this;
}

std::vector<const protocol::RegionView*> Memory::being_revoked() const {
  std::vector<const protocol::RegionView*> regions;
  for (const Registration& each : registrations_) {
    if (each.revoked && each.pins > 0) regions.push_back(&each);
  }
  return regions;
}

Errc Memory::admit(ByteRange request, ByteRange /*piece*/) {
  return granted_.contains(request) ? Errc::ok : Errc::out_of_bounds;
}

tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> Memory::take_buffer(
    protocol::Device& /*device*/) {
  if (auto buffer = device_.take_buffer()) return buffer;
  return tl::unexpected(Errc::try_again);
}

Memory::Registration* Memory::find(RegionKey key) {
  for (Registration& registration : registrations_) {
    if (registration.key == key) return &registration;
  }
  return nullptr;
}

protocol::RegionView* Memory::pin(RegionKey key) {
  Registration* registration = find(key);
  if (registration == nullptr || registration->revoked) return nullptr;
  ++registration->pins;
  ++pins_;
  return registration;
}

void Memory::unpin(protocol::RegionView& view, bool signalled) {
  auto& registration = static_cast<Registration&>(view);
  --pins_;
  if (signalled) registration.owes_signal = false;
  world_.require(--registration.pins > 0 || !registration.owes_signal, Checker::integrity,
                 "an atomic did not ring its region's doorbell");
}

std::optional<Memory::Place> Memory::admit(Bytes touched, const protocol::Request& piece,
                                           bool atomic) {
  Registration* registration = find(piece.at.key);
  world_.require(registration != nullptr, Checker::integrity, "memory was touched under a bad key");
  if (registration == nullptr) return std::nullopt;
  std::size_t offset = touched.data() - registration->memory.data() - piece.at.offset;
  if (const auto [slice, step] = piece.remote_stride(); slice != 0) {
    const bool in_a_slice = offset % step + touched.size() <= slice;
    offset = in_a_slice ? offset / step * slice + offset % step : SIZE_MAX;
  }
  if (piece.is_list()) offset = position_in(piece, touched.data() - registration->memory.data());
  if (!world_.require(offset <= piece.length && touched.size() <= piece.length - offset,
                      Checker::integrity, "an operation touched memory that it does not name") ||
      !world_.require(registration->pins > 0, Checker::doubt_ends, "memory was touched {}",
                      registration->revoked ? "after its revocation" : "without a pin")) {
    return std::nullopt;
  }
  registration->owes_signal |= atomic;
  return Place{offset,
               MutableBytes(shadow_).subspan(touched.data() - bytes_.data(), touched.size())};
}

std::size_t Memory::rest_of_page(const std::byte* at, const protocol::Request& list) {
  const Registration* const registration = find(list.at.key);
  if (registration == nullptr) return SIZE_MAX;
  const std::size_t position = position_in(list, at - registration->memory.data());
  const std::size_t page_bytes = list.length / list.entries();
  return position == SIZE_MAX ? SIZE_MAX : page_bytes - position % page_bytes;
}

void Memory::check_against_shadow() {
  world_.require(same(bytes_, shadow_), Checker::integrity,
                 "memory changed, and no operation accounts for it");
}

void Memory::check_unpinned() {
  world_.require(pins_ == 0, Checker::doubt_ends,
                 "a pin outlasts its read, so a revocation would wait for the network");
}

}  // namespace stile::sim
