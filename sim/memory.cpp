#include "sim/memory.hpp"

#include <cstring>

#include "sim/contents.hpp"
#include "sim/device.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

using protocol::wire::Opcode;

Keys::Keys(const Scenario& scenario) : current_(scenario.regions.size()) {
  for (std::size_t region = 0; region < current_.size(); ++region) replace(region);
}

void Keys::replace(std::size_t region) {
  current_[region] = RegionKey{++drawn_ << 8U | region};
}

Errc refusal(const Scenario& scenario, const protocol::Request& piece) {
  const Rights needed = piece.opcode == Opcode::put   ? Rights::write
                        : piece.opcode == Opcode::get ? Rights::read
                                                      : Rights::atomic;
  if (!allows(scenario.regions[Keys::region_of(piece.at.key)], needed)) return Errc::access_denied;
  // None of a put or a get that overruns its region may be applied.
  const std::uint64_t reach = piece.length + (needed == Rights::atomic ? 0 : piece.operand);
  if (piece.at.offset > scenario.region_bytes || piece.at.offset + reach > scenario.region_bytes) {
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
  const std::size_t offset = touched.data() - registration->memory.data() - piece.at.offset;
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

void Memory::check_against_shadow() {
  world_.require(same(bytes_, shadow_), Checker::integrity,
                 "memory changed, and no operation accounts for it");
}

void Memory::check_unpinned() {
  world_.require(pins_ == 0, Checker::doubt_ends,
                 "a pin outlasts its read, so a revocation would wait for the network");
}

}  // namespace stile::sim
