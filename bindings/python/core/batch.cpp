#include "batch.hpp"

#include <fmt/core.h>

#include "failure.hpp"

namespace stile::python {

void Batch::add(const Memory& local, RemoteAddress remote) {
  held.push_back(local);
  pieces.push_back({local.bytes, remote});
}

void Batch::add_parts(const Memory& local, RemoteAddress remote, const Numbers& local_offsets,
                      const Numbers& remote_offsets, const Numbers& sizes_bytes) {
  require_equal_lengths(local_offsets, remote_offsets, sizes_bytes);
  held.push_back(local);
  for (std::size_t at = 0; at < sizes_bytes.size(); ++at) {
    // An offset that wrapped around could be in bounds again.
    if (remote_offsets[at] > UINT64_MAX - remote.offset) {
      throw Failure(Errc::invalid_argument, "a remote offset does not fit in 64 bits");
    }
    pieces.push_back({local.part(local_offsets[at], sizes_bytes[at]), remote + remote_offsets[at]});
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
