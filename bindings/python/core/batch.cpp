#include "batch.hpp"

#include <fmt/core.h>

#include <optional>

#include "failure.hpp"
#include "interpreter.hpp"

namespace stile::python {

void Batch::add(const Memory& local, RemoteAddress remote) {
  held.push_back(local);
  pieces.push_back({local.bytes, remote});
}

void Batch::add_parts(const Memory& local, RemoteAddress remote, const Integers& local_offsets,
                      const Integers& remote_offsets, const Integers* sizes_bytes,
                      std::uint64_t size_bytes) {
  constexpr std::size_t kPartsInATurn = 1 << 14;
  const Numbers& here = local_offsets.values;
  const Numbers& there = remote_offsets.values;
  require_equal_lengths(here, there, sizes_bytes != nullptr ? sizes_bytes->values : here);
  held.push_back(local);
  std::optional<Unlocked> unlocked;
  if (here.size() > kPartsInATurn) unlocked.emplace();
  pieces.reserve(pieces.size() + here.size());
  for (std::size_t at = 0; at < here.size(); ++at) {
    // An offset that wrapped around could be in bounds again.
    if (there[at] > UINT64_MAX - remote.offset) {
      throw Failure(Errc::invalid_argument, "a remote offset does not fit in 64 bits");
    }
    const std::uint64_t size = sizes_bytes != nullptr ? sizes_bytes->values[at] : size_bytes;
    pieces.push_back({local.part(here[at], size), remote + there[at]});
  }
}

std::vector<Get> Batch::gets() const {
  std::vector<Get> gets;
  gets.reserve(pieces.size());
  for (const auto& [local, remote] : pieces) {
    gets.push_back({{const_cast<std::byte*>(local.data()), local.size()}, remote});
  }
  return gets;
}

void require_equal_lengths(const Numbers& local, const Numbers& remote,
                           const Numbers& sizes_bytes) {
  if (local.size() == remote.size() && local.size() == sizes_bytes.size()) return;
  throw Failure(Errc::invalid_argument,
                fmt::format("a batch has {} local positions, {} remote ones and {} sizes",
                            local.size(), remote.size(), sizes_bytes.size()));
}

}  // namespace stile::python
