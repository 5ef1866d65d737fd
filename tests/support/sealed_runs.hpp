// Sealed streams written by hand, for those who would get them wrong on purpose.
#pragma once

#include <vector>

#include "lanes/seal.hpp"

namespace stile::test {

/// A run whose header and seals are right until somebody changes them.
struct SealedRun {
  SealedRun(stile::Bytes plain, const std::vector<stile::Bytes>& chunks,
            std::uint16_t padding_bytes = 0)
      : header{static_cast<std::uint32_t>(plain.size()), static_cast<std::uint16_t>(chunks.size()),
               padding_bytes},
        contents(plain.begin(), plain.end()) {
    for (const stile::Bytes chunk : chunks) {
      seals.push_back({chunk.size(), lanes::checksum(chunk)});
      contents.insert(contents.end(), chunk.begin(), chunk.end());
    }
  }

  void append_to(std::vector<std::byte>& stream) const {
    const auto append = [&](stile::Bytes bytes) {
      stream.insert(stream.end(), bytes.begin(), bytes.end());
    };
    append(std::as_bytes(std::span(&header, 1)));
    append(std::as_bytes(std::span(seals)));
    stream.resize(stream.size() + header.padding_bytes);
    append(contents);
  }

  lanes::RunHeader header;
  std::vector<lanes::Seal> seals;
  std::vector<std::byte> contents;
};

}  // namespace stile::test
