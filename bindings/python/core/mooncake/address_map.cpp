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
    visit(buffer, offset, done, step);
    done += step;
  }
  return true;
}

std::set<std::uint64_t> AddressMap::holders(const Numbers& addresses,
                                            const Numbers& sizes_bytes) const {
  std::set<std::uint64_t> starts;
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    const auto note = [&](const Buffer& /*buffer*/, std::uint64_t offset, std::uint64_t done,
                          std::uint64_t /*step*/) { starts.insert(addresses[at] + done - offset); };
    if (!walk(addresses[at], sizes_bytes.at(at), note)) {
      throw unregistered(Errc::invalid_argument, "local", addresses[at], sizes_bytes[at]);
    }
  }
  return starts;
}

void AddressMap::visit(const Numbers& addresses, const Numbers& sizes_bytes,
                       const std::function<void(const Buffer&)>& each) const {
  require_equal_lengths(addresses, addresses, sizes_bytes);
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    walk(addresses[at], sizes_bytes[at],
         [&](const Buffer& buffer, auto... /*where*/) { each(buffer); });
  }
}

Pages AddressMap::local_pages(const Numbers& addresses, const Numbers& sizes_bytes) const {
  return pages(true, addresses, sizes_bytes);
}

Pages AddressMap::remote_pages(const Numbers& addresses, const Numbers& sizes_bytes) const {
  return pages(false, addresses, sizes_bytes);
}

// Most of a batch is runs of equal pages of one buffer, which take an eighth of the memory as such.
Pages AddressMap::pages(bool is_local, const Numbers& addresses, const Numbers& sizes_bytes) const {
  constexpr std::size_t kShortestRun = 8;
  struct Run {
    std::uint64_t start = 0;
    RegionKey key{};
    std::uint64_t page_bytes = 0;

    bool operator==(const Run&) const = default;
  };
  Pages all;
  Run run;
  Numbers offsets;
  const auto append_to = [&](Pages& list, std::uint64_t offset) {
    is_local ? list.append(Memory::at(run.start + offset, run.page_bytes).bytes)
             : list.append({run.key, offset}, run.page_bytes);
  };
  const auto end_run = [&] {
    if (Pages model; offsets.size() >= kShortestRun) {
      append_to(model, 0);
      all.append_like(model, offsets);
    } else {
      for (const std::uint64_t offset : offsets) append_to(all, offset);
    }
    offsets.clear();
  };
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    const auto add = [&](const Buffer& buffer, std::uint64_t offset, std::uint64_t done,
                         std::uint64_t step) {
      if (const Run next{addresses[at] + done - offset, buffer.key, step}; next != run) {
        end_run();
        run = next;
      }
      offsets.push_back(offset);
    };
    if (walk(addresses[at], sizes_bytes.at(at), add)) continue;
    throw unregistered(is_local ? Errc::invalid_argument : Errc::not_found,
                       is_local ? "local" : "remote", addresses[at], sizes_bytes[at]);
  }
  end_run();
  return all;
}

}  // namespace stile::python
