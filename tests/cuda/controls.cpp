#include <sys/mman.h>

#include <bit>
#include <utility>

#include "machine.hpp"

namespace stile::test::stand_in {

int add_device() {
  const Call call;
  const auto ordinal = static_cast<int>(call.machine.devices.size());
  call.machine.devices.push_back({ordinal});
  return ordinal;
}

void set_health(int device, Health health) {
  Call().machine.devices.at(device).health = health;
}

void translate_host_addresses(int device) {
  Call().machine.devices.at(device).uses_host_addresses = false;
}

void refuse_to_import(int device) {
  Call().machine.devices.at(device).imports = false;
}

std::uint64_t map_over(int device, std::byte* contents, std::size_t size_bytes) {
  const Call call;
  Device& owner = call.machine.devices.at(device);
  const Address start = call.machine.allocate(owner, " ", size_bytes);
  call.machine.mappings[start] = {&owner, start, size_bytes, start, size_bytes, {}, contents};
  return start;
}

void refuse_to_pin(int device) {
  Call().machine.devices.at(device).pins = false;
}

std::uint64_t map_in_pieces(int device, std::string_view layout, std::size_t piece_bytes) {
  const Call call;
  return call.machine.allocate(call.machine.devices.at(device), layout, piece_bytes);
}

std::uint64_t allocate_neighbours(int device, std::size_t size_bytes) {
  const Call call;
  const Address start = call.machine.allocate(call.machine.devices.at(device), "##", size_bytes);
  for (const Address each : {start, start + size_bytes}) {
    Mapping& mapping = call.machine.mappings.at(each);
    mapping.allocation = each;
    mapping.allocation_size = size_bytes;
  }
  return start;
}

std::byte* as_a_card_sees(std::byte* address) {
  const Call call;
  Mapping* const mapping = call.machine.mapping_at(std::bit_cast<Address>(address));
  return mapping != nullptr ? mapping->bytes_at(std::bit_cast<Address>(address)) : address;
}

Usage usage(int device) {
  return Call().machine.devices.at(device).usage;
}

void await(int device, std::size_t Usage::*count, std::size_t least) {
  Call call;
  call.wait_until([&] { return call.machine.devices.at(device).usage.*count >= least; });
}

std::vector<std::string> take_misuses() {
  return std::exchange(Call().machine.misuses, {});
}

// For tests in other languages.
extern "C" int stand_in_add_device() {
  return add_device();
}

extern "C" void stand_in_set_health(int device, int health) {
  set_health(device, static_cast<Health>(health));
}

extern "C" std::size_t stand_in_ranges_issued(int device) {
  return usage(device).ranges_issued;
}

extern "C" Address stand_in_map(std::byte* contents, std::size_t size) {
  return map_over(0, contents, size);
}

// From now on a copy into that allocation first notes, for each piece that it writes, the steady
// clock's nanoseconds at which the driver was given it.
extern "C" void stand_in_stamp(Address start, std::int64_t* stamps, std::size_t piece_bytes) {
  const Call call;
  Mapping& mapping = call.machine.mappings.at(start);
  mapping.stamps = stamps;
  mapping.stamped_bytes = piece_bytes;
}

// A copy that still needs it never ends.
extern "C" void stand_in_unmap(Address start) {
  const Call call;
  ::munmap(std::bit_cast<void*>(start), call.machine.mappings.extract(start).mapped().size);
}

}  // namespace stile::test::stand_in
