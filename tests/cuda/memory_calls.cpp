#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "machine.hpp"

namespace stile::test::stand_in {
namespace {

/// Visits each mapping's part of the range. False at a hole, or at the allocation's end.
bool for_each_part(Address start, std::size_t size,
                   const std::function<void(std::byte*, std::size_t at, std::size_t size)>& visit) {
  const Mapping* const first = Machine::get().mapping_at(start);
  if (first == nullptr || size == 0) return false;
  for (std::size_t at = 0; at < size;) {
    Mapping* const mapping = Machine::get().mapping_at(start + at);
    if (mapping == nullptr || mapping->allocation != first->allocation) return false;
    const auto part = std::min<std::size_t>(size, mapping->start + mapping->size - start) - at;
    visit(mapping->bytes_at(start + at), at, part);
    at += part;
  }
  return true;
}

bool is_mapped(Address start, std::size_t size) {
  return for_each_part(start, size, [](auto...) {});
}

void stamp(Address start, std::size_t size, Clock::time_point given_at) {
  const Mapping* const mapping = Machine::get().mapping_at(start);
  if (mapping == nullptr || mapping->stamps == nullptr) return;
  const std::size_t offset = start - mapping->start;
  std::fill(mapping->stamps + offset / mapping->stamped_bytes,
            mapping->stamps + (offset + size - 1) / mapping->stamped_bytes + 1,
            std::chrono::nanoseconds(given_at.time_since_epoch()).count());
}

int issue_copy_between_devices(Machine& machine, Stream& stream, Address to, Address from,
                               std::size_t size, Clock::time_point given_at) {
  if (machine.mapping_at(to)->device != stream.device)
    machine.misuses.emplace_back("a copy on another device's stream");
  machine.enqueue(stream, [=] {
    std::vector<std::byte> bytes(size);
    stamp(to, size, given_at);
    return for_each_part(from, size,
                         [&](std::byte* part, std::size_t at, std::size_t count) {
                           std::memcpy(&bytes[at], part, count);
                         }) &&
           for_each_part(to, size, [&](std::byte* part, std::size_t at, std::size_t count) {
             std::memcpy(part, &bytes[at], count);
           });
  });
  stream.device->usage.bytes_between_devices += size;
  return kOk;
}

int issue_copy(Machine& machine, Stream& stream, Address to, Address from, std::size_t size,
               Clock::time_point given_at) {
  if (!is_mapped(to, size) || !is_mapped(from, size)) return kInvalidValue;
  const bool to_host = machine.mapping_at(to)->is_host();
  if (!to_host && !machine.mapping_at(from)->is_host())
    return issue_copy_between_devices(machine, stream, to, from, size, given_at);
  const Address host = to_host ? to : from;
  const Address device = to_host ? from : to;
  if (machine.mapping_at(from)->is_host() == to_host) return kInvalidValue;
  if (machine.mapping_at(device)->device != stream.device) {
    machine.misuses.emplace_back("a copy on another device's stream");
  }
  std::byte* const buffer = machine.mapping_at(host)->bytes_at(host);
  const auto run = [=, &stream] {
    if (to_host && stream.device->health == Health::stalled_to_host) return false;
    if (!to_host) stamp(device, size, given_at);
    return for_each_part(device, size, [&](std::byte* part, std::size_t at, std::size_t bytes) {
      std::memcpy(to_host ? buffer + at : part, to_host ? part : buffer + at, bytes);
    });
  };
  machine.enqueue(stream, run, host);
  stream.device->usage.bytes_issued += size;
  return kOk;
}

void await_every_stream(Call& call) {
  call.wait_until([&] {
    return call.device->health == Health::failed ||
           std::ranges::all_of(call.machine.streams, [&](const Stream& each) {
             return each.device != call.device || each.steps.empty();
           });
  });
}

template <typename T>
void answer(void* place, T value) {
  *static_cast<T*>(place) = value;
}

}  // namespace

// It refuses pageable memory, which a real driver would copy slowly, on the calling thread.
int issue_copies(const Address* to, const Address* from, const std::size_t* sizes,
                 std::size_t count, Stream* stream) {
  const Clock::time_point given_at = Clock::now();  // Before it can wait for the lock.
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  if (count > 1 && !stream->device->uses_host_addresses) stream->device->health = Health::failed;
  ++stream->device->usage.copy_calls;
  std::vector<std::size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), call.machine.random);
  for (const std::size_t at : order) {
    if (const int error = issue_copy(call.machine, *stream, to[at], from[at], sizes[at], given_at))
      return error;
    ++stream->device->usage.ranges_issued;
  }
  return count == 0 ? kInvalidValue : kOk;
}

extern "C" {

int cuMemAlloc_v2(Address* address, std::size_t size) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  *address = call.machine.allocate(*call.device, "#", size);
  return *address == 0 ? kOutOfMemory : kOk;
}

// Its addresses stay reserved.
int cuMemFree_v2(Address address) {
  Call call(Needs::no_capture);
  if (call.error) return call.error;
  await_every_stream(call);
  if (Mapping* const mapping = call.machine.mapping_at(address)) stop_sharing(*mapping);
  return call.machine.mappings.erase(address) == 1 ? kOk : kInvalidValue;
}

int cuMemHostRegister_v2(void* memory, std::size_t size, unsigned) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  if (!call.device->pins) return kOutOfMemory;
  const auto start = reinterpret_cast<Address>(memory);
  if (call.machine.mapping_at(start) || call.machine.mapping_at(start + size - 1)) {
    call.machine.misuses.emplace_back("memory was pinned twice, or unmapped while it was pinned");
  }
  call.machine.mappings[start] = {call.device, start, size, start, size};
  call.device->usage.pinned_bytes += size;
  return kOk;
}

int cuMemHostUnregister(void* memory) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  const auto found = call.machine.mappings.find(reinterpret_cast<Address>(memory));
  if (found == call.machine.mappings.end() || !found->second.is_host()) return kInvalidValue;
  const auto uses_it = [&](const Step& step) {
    return step.host - found->first < found->second.size;
  };
  for (const Stream& stream : call.machine.streams) {
    if (std::ranges::any_of(stream.steps, uses_it)) {
      call.machine.misuses.emplace_back("memory was unpinned under a copy");
    }
  }
  found->second.device->usage.pinned_bytes -= found->second.size;
  call.machine.mappings.erase(found);
  return kOk;
}

int cuMemcpyAsync(Address to, Address from, std::size_t size, Stream* stream) {
  return issue_copies(&to, &from, &size, 1, stream);
}

struct End2D {
  std::size_t x;
  std::size_t y;
  int type;
  void* host;
  Address address;
  void* array;
  std::size_t pitch;
};
struct Copy2D {
  End2D from;
  End2D to;
  std::size_t width;
  std::size_t height;
};

int cuMemcpy2DAsync_v2(const Copy2D* copy, Stream* stream) {
  const Clock::time_point given_at = Clock::now();
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  const auto& [from, to, width, height] = *copy;
  for (const End2D& end : {from, to}) {
    const Mapping* const first = call.machine.mapping_at(end.address);
    if (end.type != 4 || end.x + end.y != 0 || end.pitch < width || end.pitch > INT32_MAX ||
        first == nullptr ||
        end.address + (height - 1) * end.pitch + width > first->allocation + first->allocation_size)
      return kInvalidValue;
  }
  ++stream->device->usage.copy_calls;
  ++stream->device->usage.ranges_issued;
  for (std::size_t row = 0; row < height; ++row) {
    if (const int error = issue_copy(call.machine, *stream, to.address + row * to.pitch,
                                     from.address + row * from.pitch, width, given_at))
      return error;
  }
  return kOk;
}

// The file has the range's size, and none of its bytes.
int cuMemGetHandleForAddressRange(int* descriptor, Address start, std::size_t size, int type,
                                  unsigned long long flags) {
  const Call call(Needs::context);
  if (call.error) return call.error;
  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  if (type != 1 || flags != 0 || (start | size) % page_bytes != 0 || !is_mapped(start, size))
    return kInvalidValue;
  *descriptor = ::memfd_create("dma-buf", 0);
  return ::ftruncate(*descriptor, static_cast<off_t>(size)) == 0 ? kOk : kOutOfMemory;
}

// It stages the bytes, and they land a good while later.
int cuMemcpyHtoD_v2(Address to, const std::byte* from, std::size_t size) {
  Call call(Needs::no_capture);
  if (call.error) return call.error;
  if (!is_mapped(to, size)) return kInvalidValue;
  Stream*& stream = call.device->legacy_stream;
  if (stream == nullptr) stream = &call.machine.streams.emplace_back(Stream{call.device});
  const auto land = [to, staged = std::vector(from, from + size)] {
    return for_each_part(to, staged.size(),
                         [&](std::byte* part, std::size_t at, std::size_t bytes) {
                           std::memcpy(part, &staged[at], bytes);
                         });
  };
  stream->steps.push_back({Clock::now() + std::chrono::milliseconds(200), land});
  call.machine.changed.notify_all();
  if (call.machine.mapping_at(to)->syncs_memops || (call.device->flags & 0x80U) != 0)
    call.wait_until([&] { return stream->steps.empty(); });
  return kOk;
}

int cuPointerSetAttribute(const int* value, int attribute, Address address) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  Mapping* const mapping = call.machine.mapping_at(address);
  if (mapping == nullptr || attribute != 6) return kInvalidValue;
  if (mapping->is_from_mem_map) return kNotSupported;
  mapping->syncs_memops = *value != 0;
  return kOk;
}

int cuMemsetD8Async(Address start, unsigned char value, std::size_t size, Stream* stream) {
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  if (!is_mapped(start, size)) return kInvalidValue;
  call.machine.enqueue(*stream, [=] {
    return for_each_part(start, size, [&](std::byte* part, std::size_t, std::size_t bytes) {
      std::memset(part, value, bytes);
    });
  });
  return kOk;
}

int cuPointerGetAttributes(unsigned count, const int* attributes, void** places, Address address) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  const Mapping none;
  const Mapping* const found = call.machine.mapping_at(address);
  const Mapping& mapping = found ? *found : none;
  if (found) ++found->device->usage.pointer_queries;
  for (unsigned at = 0; at < count; ++at) {
    switch (attributes[at]) {
      case 2:  // The type of memory.
        answer<unsigned>(places[at], !found ? 0 : mapping.is_host() ? 1 : 2);
        break;
      case 9:
        answer(places[at], found ? mapping.device->ordinal : -2);
        break;
      case 11:
        answer(places[at], mapping.allocation);
        break;
      case 12:
        answer(places[at], mapping.allocation_size);
        break;
      case 18:
        answer(places[at], mapping.size);
        break;
      case 19:
        answer(places[at], mapping.start);
        break;
      default:
        return kInvalidValue;
    }
  }
  return kOk;
}

}  // extern "C"
}  // namespace stile::test::stand_in
