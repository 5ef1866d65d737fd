#include "mooncake/spans.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "stile/device.hpp"

namespace stile::mooncake {
namespace {

bool append_page(Numbers& addresses, std::uint64_t base, std::uint64_t stride_bytes,
                 std::uint64_t index) {
  std::uint64_t& address = addresses.emplace_back();
  return !__builtin_mul_overflow(index, stride_bytes, &address) &&
         !__builtin_add_overflow(address, base, &address);
}

Result<Numbers> addresses_in(const Allocations& end, const std::vector<Numbers>& sizes_bytes) {
  const auto count = [](const Numbers& each) { return each.size(); };
  if (end.bases.size() != sizes_bytes.size() || end.capacities_bytes.size() != end.bases.size() ||
      !std::ranges::equal(end.offsets, sizes_bytes, {}, count, count)) {
    return fail(Errc::invalid_argument, "its lists are not equally long");
  }
  Numbers addresses;
  for (std::size_t at = 0; at < end.bases.size(); ++at) {
    const std::uint64_t base = end.bases[at];
    const std::uint64_t capacity = end.capacities_bytes[at];
    if (capacity > UINT64_MAX - base) {
      return fail(Errc::invalid_argument,
                  fmt::format("no allocation at {} has {} bytes", base, capacity));
    }
    for (std::size_t fragment = 0; fragment < sizes_bytes[at].size(); ++fragment) {
      const std::uint64_t start = end.offsets[at][fragment];
      const std::uint64_t size = sizes_bytes[at][fragment];
      if (start > capacity || size > capacity - start) {
        return fail(Errc::invalid_argument,
                    fmt::format("{} bytes from offset {} do not fit in {}", size, start, capacity));
      }
      addresses.push_back(base + start);
    }
  }
  return addresses;
}

}  // namespace

Result<Spans> Spans::of(Numbers local, Numbers remote, Numbers sizes_bytes) {
  if (local.size() != remote.size() || local.size() != sizes_bytes.size()) {
    return fail(Errc::invalid_argument,
                fmt::format("a batch has {} local positions, {} remote ones and {} sizes",
                            local.size(), remote.size(), sizes_bytes.size()));
  }
  return Spans{std::move(local), std::move(remote), std::move(sizes_bytes)};
}

Result<Spans> Spans::of_pages(const Numbers& local_pages, const Numbers& remote_pages,
                              const Numbers& fields) {
  constexpr std::size_t kColumns = 5;
  if (local_pages.size() != remote_pages.size()) {
    return fail(Errc::invalid_argument, fmt::format("there are {} local pages and {} remote ones",
                                                    local_pages.size(), remote_pages.size()));
  }
  Spans spans;
  for (Numbers* each : {&spans.local, &spans.remote, &spans.sizes_bytes}) {
    each->reserve(fields.size() / kColumns * local_pages.size());
  }
  for (std::span field = fields; field.size() >= kColumns; field = field.subspan(kColumns)) {
    for (std::size_t at = 0; at < local_pages.size(); ++at) {
      if (!append_page(spans.local, field[0], field[1], local_pages[at]) ||
          !append_page(spans.remote, field[2], field[3], remote_pages[at])) {
        return fail(Errc::invalid_argument, fmt::format("page {} or {} lies beyond all addresses",
                                                        local_pages[at], remote_pages[at]));
      }
      spans.sizes_bytes.push_back(field[4]);
    }
  }
  return spans;
}

Result<Spans> Spans::of_fragments(const Allocations& local, const Allocations& remote,
                                  const std::vector<Numbers>& sizes_bytes) {
  Result<Numbers> here = addresses_in(local, sizes_bytes);
  if (!here) return tl::unexpected(here.error());
  Result<Numbers> there = addresses_in(remote, sizes_bytes);
  if (!there) return tl::unexpected(there.error());
  Spans spans{std::move(*here), std::move(*there), {}};
  for (const Numbers& each : sizes_bytes) {
    spans.sizes_bytes.insert(spans.sizes_bytes.end(), each.begin(), each.end());
  }
  return spans;
}

Result<std::set<int>> Spans::devices() const {
  std::set<int> all;
  for (const std::uint64_t address : local) {
    const Result<std::optional<int>> device = device_of(bytes_at(address, 1));
    if (!device) return tl::unexpected(device.error());
    if (*device) all.insert(**device);
  }
  return all;
}

}  // namespace stile::mooncake
