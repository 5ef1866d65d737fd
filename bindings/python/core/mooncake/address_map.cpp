#include "address_map.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "failure.hpp"

namespace stile::python {
namespace {

Failure unregistered(Errc code, const char* side, std::uint64_t address, std::uint64_t size_bytes) {
  return {code, fmt::format("the {} bytes at {} address {:#x} are not all registered", size_bytes,
                            side, address)};
}

}  // namespace

bool AddressMap::overlaps(std::uint64_t address, std::uint64_t size_bytes) const {
  auto next = buffers_.upper_bound(address);
  if (next != buffers_.end() && next->first - address < size_bytes) return true;
  if (next == buffers_.begin()) return false;
  const auto& [start, buffer] = *--next;
  return address - start < buffer.size_bytes;
}

template <typename Visit>
bool AddressMap::walk(std::uint64_t address, std::uint64_t size_bytes, const Visit& visit) const {
  if (size_bytes > UINT64_MAX - address) return false;
  for (std::uint64_t done = 0; done < size_bytes;) {
    auto next = buffers_.upper_bound(address + done);
    if (next == buffers_.begin()) return false;
    const auto& [start, buffer] = *--next;
    const std::uint64_t offset = address + done - start;
    if (offset >= buffer.size_bytes) return false;
    const std::uint64_t step = std::min(size_bytes - done, buffer.size_bytes - offset);
    visit(RemoteAddress{buffer.key, offset}, done, step);
    done += step;
  }
  return true;
}

std::set<std::uint64_t> AddressMap::holders(std::span<const Put> pieces) const {
  std::set<std::uint64_t> starts;
  for (const Put& piece : pieces) {
    const auto address = reinterpret_cast<std::uintptr_t>(piece.from.data());
    const auto note = [&](RemoteAddress inside, std::uint64_t done, std::uint64_t /*step*/) {
      starts.insert(address + done - inside.offset);
    };
    if (!walk(address, piece.from.size(), note)) {
      throw unregistered(Errc::invalid_argument, "local", address, piece.from.size());
    }
  }
  return starts;
}

void AddressMap::visit(const Numbers& addresses, const Numbers& sizes_bytes,
                       const std::function<void(const Buffer&)>& each) const {
  require_equal_lengths(addresses, addresses, sizes_bytes);
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    walk(addresses[at], sizes_bytes[at],
         [&](RemoteAddress inside, std::uint64_t done, std::uint64_t /*step*/) {
           each(buffers_.at(addresses[at] + done - inside.offset));
         });
  }
}

Batch AddressMap::translate(const Numbers& local, const Numbers& remote,
                            const Numbers& sizes_bytes) const {
  require_equal_lengths(local, remote, sizes_bytes);
  Batch batch;
  batch.pieces.reserve(local.size());
  for (std::size_t at = 0; at < local.size(); ++at) {
    const auto add = [&](RemoteAddress inside, std::uint64_t done, std::uint64_t step) {
      batch.pieces.push_back({Memory::at(local[at] + done, step).bytes, inside});
    };
    if (sizes_bytes[at] > UINT64_MAX - local[at]) {
      throw unregistered(Errc::invalid_argument, "local", local[at], sizes_bytes[at]);
    }
    if (!walk(remote[at], sizes_bytes[at], add)) {
      throw unregistered(Errc::not_found, "remote", remote[at], sizes_bytes[at]);
    }
  }
  return batch;
}

}  // namespace stile::python
