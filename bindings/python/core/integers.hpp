// Long lists of numbers, taken from Python without keeping its other threads waiting.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <span>
#include <vector>

namespace stile::python {

/// A table of integers, none of them negative.
struct Integers {
  /// Copies an array of any integer type, or any iterable. With one column its items are numbers.
  /// With more they are rows, and what a tuple has beyond those columns is left out.
  [[nodiscard]] static Integers read(pybind11::handle rows, std::size_t columns);

  [[nodiscard]] std::size_t rows() const { return values.size() / columns; }
  [[nodiscard]] std::span<const std::uint64_t> row(std::size_t index) const {
    return std::span(values).subspan(index * columns, columns);
  }

  std::size_t columns = 1;
  std::vector<std::uint64_t> values;
};

}  // namespace stile::python
