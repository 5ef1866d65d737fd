#include "memory/locator.hpp"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "stile/device.hpp"

namespace stile::memory {
namespace {

using cuda::Attribute;
using cuda::Code;

template <typename... Value>
Code ask(const Driver& driver, cuda::Address address,
         const std::array<Attribute, sizeof...(Value)>& attributes, Value&... values) {
  std::array<void*, sizeof...(Value)> places{&values...};
  return driver.pointer_attributes(sizeof...(Value), attributes.data(), places.data(), address);
}

bool means_no_device_is_in_use(Code code) {
  return code == Code::not_initialized || code == Code::no_device || code == Code::stub_library;
}

/// The driver takes addresses in such pieces, so none has both a device's memory and the host's.
constexpr cuda::Address kGranuleBytes = 2 << 20;

/// The kernel reads a signal mask before it finds that the request is invalid, and changes nothing.
/// Its list of mappings would take a thousand times as long before Linux 6.11.
bool is_readable(cuda::Address address) {
  constexpr std::size_t kMaskBytes = 8;
  const cuda::Address word = address - address % kMaskBytes;
  return ::syscall(SYS_rt_sigprocmask, -1, word, nullptr, kMaskBytes) != 0 && errno != EFAULT;
}

}  // namespace

Result<std::optional<int>> Locator::device_of_buffer(Bytes buffer) {
  Result<std::optional<int>> device = device_of(buffer);
  if (!device || *device || driver_ == nullptr || buffer.empty()) return device;
  const auto begin = reinterpret_cast<cuda::Address>(buffer.data());
  if (readable_granule_ != begin / kGranuleBytes && !is_readable(begin)) {
    return fail(
        Errc::invalid_argument,
        fmt::format("there is no memory at {:#x}; if it was a GPU's, it has been freed", begin));
  }
  readable_granule_ = begin / kGranuleBytes;
  return device;
}

Result<std::optional<int>> Locator::device_of(Bytes range) {
  if (driver_ == nullptr || range.empty()) return std::nullopt;
  const auto begin = reinterpret_cast<cuda::Address>(range.data());
  const Mapping* first = nullptr;
  cuda::Address at = begin;
  do {
    const auto found = mapping_at(at);
    if (!found) return tl::unexpected(found.error());
    const Mapping* const mapping = *found;
    if (first == nullptr) first = mapping;
    if (first == nullptr) return std::nullopt;
    if (mapping == nullptr || mapping->allocation != first->allocation ||
        mapping->device != first->device) {
      return fail(Errc::invalid_argument,
                  fmt::format("only {} of the {} bytes at {:#x} are in one allocation of device {}",
                              at - begin, range.size(), begin, first->device));
    }
    at = mapping->end;
  } while (at - begin < range.size());
  return first->device;
}

Result<const Locator::Mapping*> Locator::mapping_at(cuda::Address address) {
  const auto known = by_end_.upper_bound(address);
  if (known != by_end_.end() && known->second.begin <= address) return &known->second;

  unsigned type = 0;
  int device = 0;
  cuda::Address start = 0;
  std::size_t size = 0;
  const auto holds_address = [&] { return start <= address && address - start < size; };
  const Code code = ask(
      *driver_, address,
      {Attribute::memory_type, Attribute::device, Attribute::range_start, Attribute::range_size},
      type, device, start, size);
  if (means_no_device_is_in_use(code)) return nullptr;
  if (code != Code::ok) {
    return fail(Errc::device_failed, fmt::format("the CUDA driver cannot say what is at {:#x}: {}",
                                                 address, driver_->name_of(code)));
  }
  if (type != cuda::kDeviceMemory || !holds_address()) return nullptr;

  Mapping mapping{.begin = start, .end = start + size, .allocation = start, .device = device};
  // Older drivers do not know these. There, a hole is found only when a copy is refused.
  if (ask(*driver_, address, {Attribute::mapping_start, Attribute::mapping_size}, start, size) ==
          Code::ok &&
      holds_address()) {
    mapping.begin = std::max(mapping.begin, start);
    mapping.end = std::min(mapping.end, start + size);
  }
  return &by_end_.insert_or_assign(mapping.end, mapping).first->second;
}

}  // namespace stile::memory

stile::Result<std::optional<int>> stile::device_of(std::span<const std::byte> memory) {
  return memory::Locator().device_of(memory);
}
