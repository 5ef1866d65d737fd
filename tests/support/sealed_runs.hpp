// Sealed streams written by hand, for those who would get them wrong on purpose.
#pragma once

#include <vector>

#include "lanes/record.hpp"

namespace stile::test {

/// A run whose seals are right until somebody changes them.
struct SealedRun {
  explicit SealedRun(const std::vector<stile::Bytes>& chunks) {
    for (const stile::Bytes chunk : chunks) {
      const bool last = seals.size() + 1 == chunks.size();
      seals.push_back(lanes::Signet().seal(chunk, 0, last ? 0 : lanes::RecordHeader::kMoreFollow));
      contents.insert(contents.end(), chunk.begin(), chunk.end());
    }
  }

  std::vector<lanes::RecordHeader> seals;
  std::vector<std::byte> contents;
};

struct SealedStream {
  /// Each seal gets the check of its own that its fields and its place call for.
  void append(const SealedRun& run) {
    for (lanes::RecordHeader seal : run.seals) {
      seal.check = seal.own_check(seals++);
      const stile::Bytes sealed = std::as_bytes(std::span(&seal, 1));
      bytes.insert(bytes.end(), sealed.begin(), sealed.end());
    }
    bytes.insert(bytes.end(), run.contents.begin(), run.contents.end());
  }

  std::vector<std::byte> bytes;
  std::uint64_t seals = 0;
};

}  // namespace stile::test
