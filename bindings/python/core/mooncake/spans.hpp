// The ranges of one of Mooncake's batches, by raw address. They are read from Python once.
#pragma once

#include <pybind11/pybind11.h>

#include "batch.hpp"

namespace stile::python {

/// Any iterable of integers. An array of 8-byte ones is read directly.
[[nodiscard]] Numbers numbers_of(pybind11::handle integers);

/// The three lists are equally long.
struct Spans {
  [[nodiscard]] static Spans of(pybind11::handle local, pybind11::handle remote,
                                pybind11::handle sizes_bytes);
  /// The same pages of each field. `fields` has five numbers for each: its local base and stride,
  /// its remote base and stride, and the size of a page.
  [[nodiscard]] static Spans of_pages(pybind11::handle local_pages, pybind11::handle remote_pages,
                                      pybind11::handle fields);

  Numbers local;
  Numbers remote;
  Numbers sizes_bytes;
};

}  // namespace stile::python
