// The bytes that a transfer writes, kept so that it is quick to tell whether two share any.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace stile::nixl {

/// An engine takes the same pages of each layer. So pools share their list of indices, which is
/// then sorted once, and compared once with another transfer's. One thread at a time may use it.
class Footprint {
 public:
  struct Bounds {
    std::uint64_t begin = UINT64_MAX;
    std::uint64_t end = 0;

    [[nodiscard]] bool meets(Bounds other) const { return begin < other.end && other.begin < end; }
  };

  /// One or more pages, in any order, of the pool at `address`.
  void add(std::uint64_t address, std::uint64_t page_bytes, std::span<const std::uint64_t> indices);

  [[nodiscard]] Bounds bounds() const { return bounds_; }
  /// Exact, to the byte. It sorts both, the first time.
  [[nodiscard]] bool overlaps(Footprint& other);

 private:
  using Indices = std::vector<std::uint64_t>;

  struct Part : Bounds {
    std::uint64_t address = 0;
    std::uint64_t page_bytes = 0;
    const Indices* indices = nullptr;  ///< Without them, it has all of its bounds.

    [[nodiscard]] std::size_t count() const { return indices != nullptr ? indices->size() : 1; }
    [[nodiscard]] Bounds page(std::uint64_t index) const;
    [[nodiscard]] Indices::const_iterator first_beyond(std::uint64_t byte) const;
    [[nodiscard]] bool has_some_of(Bounds range) const;
    [[nodiscard]] bool overlaps(const Part& other) const;
    [[nodiscard]] bool is_like(const Part& other) const;
  };

  void sort();

  Bounds bounds_;
  std::vector<Part> parts_;  // Once they are sorted, their bounds do not meet.
  std::vector<std::unique_ptr<Indices>> lists_;
  bool is_sorted_ = false;
};

}  // namespace stile::nixl
