#include "spans.hpp"

#include <fmt/core.h>

#include <cstring>
#include <optional>

#include "failure.hpp"

namespace stile::python {
namespace {

namespace py = pybind11;

Failure out_of_range(const std::string& number) {
  return {Errc::invalid_argument, fmt::format("{} is neither an address nor a length", number)};
}

std::optional<Numbers> numbers_in_array(py::handle array) {
  if (PyObject_CheckBuffer(array.ptr()) == 0) return std::nullopt;
  const py::buffer_info lent = py::reinterpret_borrow<py::buffer>(array).request();
  const bool is_signed = lent.format == "l" || lent.format == "q";
  const bool is_unsigned = lent.format == "L" || lent.format == "Q";
  if (lent.ndim != 1 || lent.itemsize != 8 || !(is_signed || is_unsigned)) return std::nullopt;
  Numbers numbers(static_cast<std::size_t>(lent.size));
  const auto* next = static_cast<const std::byte*>(lent.ptr);
  for (std::uint64_t& number : numbers) {
    std::memcpy(&number, std::exchange(next, next + lent.strides[0]), sizeof number);
    const auto as_signed = static_cast<std::int64_t>(number);
    if (is_signed && as_signed < 0) throw out_of_range(std::to_string(as_signed));
  }
  return numbers;
}

std::uint64_t page_at(std::uint64_t base, std::uint64_t stride_bytes, std::uint64_t index) {
  std::uint64_t address = 0;
  if (__builtin_mul_overflow(index, stride_bytes, &address) ||
      __builtin_add_overflow(address, base, &address)) {
    throw Failure(Errc::invalid_argument, fmt::format("page {} lies beyond all addresses", index));
  }
  return address;
}

}  // namespace

Numbers numbers_of(py::handle integers) {
  if (auto numbers = numbers_in_array(integers)) return std::move(*numbers);
  Numbers numbers;
  if (PyList_CheckExact(integers.ptr())) numbers.reserve(py::len(integers));
  for (const py::handle each : integers) {
    const auto integer = py::reinterpret_steal<py::object>(PyNumber_Index(each.ptr()));
    if (!integer) throw py::error_already_set();
    const std::uint64_t number = PyLong_AsUnsignedLong(integer.ptr());
    if (number == UINT64_MAX && PyErr_Occurred() != nullptr) {
      PyErr_Clear();
      throw out_of_range(py::str(integer));
    }
    numbers.push_back(number);
  }
  return numbers;
}

Spans Spans::of(py::handle local, py::handle remote, py::handle sizes_bytes) {
  Spans spans{numbers_of(local), numbers_of(remote), numbers_of(sizes_bytes)};
  require_equal_lengths(spans.local, spans.remote, spans.sizes_bytes);
  return spans;
}

Spans Spans::of_pages(py::handle local_pages, py::handle remote_pages, py::handle fields) {
  constexpr std::size_t kColumns = 5;
  const Numbers here = numbers_of(local_pages);
  const Numbers there = numbers_of(remote_pages);
  const Numbers table = numbers_of(fields);
  if (here.size() != there.size()) {
    throw Failure(Errc::invalid_argument, fmt::format("there are {} local pages and {} remote ones",
                                                      here.size(), there.size()));
  }
  Spans spans;
  for (Numbers* each : {&spans.local, &spans.remote, &spans.sizes_bytes}) {
    each->reserve(table.size() / kColumns * here.size());
  }
  for (std::span field = table; field.size() >= kColumns; field = field.subspan(kColumns)) {
    for (std::size_t at = 0; at < here.size(); ++at) {
      spans.local.push_back(page_at(field[0], field[1], here[at]));
      spans.remote.push_back(page_at(field[2], field[3], there[at]));
      spans.sizes_bytes.push_back(field[4]);
    }
  }
  return spans;
}

}  // namespace stile::python
