#include "integers.hpp"

#include <fmt/core.h>

#include <chrono>
#include <cstring>
#include <optional>
#include <thread>

#include "failure.hpp"
#include "interpreter.hpp"

namespace stile::python {
namespace {

namespace py = pybind11;
using Values = std::vector<std::uint64_t>;

/// Reading so many takes about a millisecond.
constexpr std::size_t kNumbersInATurn = 1 << 15;

template <typename Make>
py::object made(const Make& make) {
  PyObject* object = nullptr;
  park_if_exiting([&] { object = make(); });
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

Failure out_of_range() {
  return {Errc::invalid_argument, "an address, size or index is negative, or has over 64 bits"};
}

std::uint64_t to_number(py::object item) {
  if (!PyLong_Check(item.ptr())) item = made([&] { return PyNumber_Index(item.ptr()); });
  const std::uint64_t number = PyLong_AsUnsignedLong(item.ptr());
  if (number != UINT64_MAX || PyErr_Occurred() == nullptr) return number;
  PyErr_Clear();
  throw out_of_range();
}

/// A list or a tuple. A list may change whenever Python runs, so nothing about it is remembered.
class Sequence {
 public:
  explicit Sequence(py::handle items)
      : items_(made([&] { return PySequence_Fast(items.ptr(), "a sequence is needed"); })) {}

  [[nodiscard]] std::size_t size() const { return PySequence_Fast_GET_SIZE(items_.ptr()); }
  [[nodiscard]] py::object operator[](std::size_t at) const {
    return py::reinterpret_borrow<py::object>(PySequence_Fast_ITEMS(items_.ptr())[at]);
  }

 private:
  py::object items_;
};

Values read_sequence(const Sequence& rows, std::size_t columns) {
  Values values;
  values.reserve(rows.size() * columns);
  std::size_t turn_ends = kNumbersInATurn;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (columns == 1) {
      values.push_back(to_number(rows[at]));
    } else {
      const Sequence row(rows[at]);
      if (row.size() > columns + 1) {  // A registration has one more, which is no number.
        throw Failure(Errc::invalid_argument,
                      fmt::format("row {} has {} values, not {}; give strided rows as an array", at,
                                  row.size(), columns));
      }
      for (std::size_t column = 0; column < columns; ++column) {
        if (column >= row.size()) {
          throw Failure(Errc::invalid_argument,
                        fmt::format("row {} needs {} numbers", at, columns));
        }
        values.push_back(to_number(row[column]));
      }
    }
    if (values.size() < turn_ends) continue;
    turn_ends += kNumbersInATurn;
    // If the lock were taken back at once, a thread that waits for it would not have woken yet.
    const Unlocked unlocked;
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
  return values;
}

Values read_array(const py::buffer_info& array, std::size_t columns) {
  if (array.size == 0 && array.ndim == 1) return {};  // NumPy makes an empty list into floats.
  const bool fits =
      columns == 1 ? array.ndim == 1 : array.ndim == 2 && std::cmp_equal(array.shape[1], columns);
  const std::string_view format = array.format;
  const std::string_view type =
      format.substr(std::min(format.find_first_not_of("@=<"), format.size()));
  const bool is_signed = type.find_first_of("bhilqn") == 0;
  const auto width_bytes = static_cast<std::size_t>(array.itemsize);
  if (!fits || type.size() != 1 || !(is_signed || type.find_first_of("BHILQN") == 0) ||
      width_bytes == 0 || width_bytes > sizeof(std::uint64_t)) {
    throw Failure(
        Errc::invalid_argument,
        columns == 1
            ? "an array of indices needs integers, in one dimension"
            : fmt::format("the array needs integers, such as uint64 or int64, in {} columns",
                          columns));
  }

  std::optional<Unlocked> unlocked;
  if (std::cmp_greater(array.size, kNumbersInATurn)) unlocked.emplace();
  Values values;
  values.reserve(array.size);
  for (py::ssize_t row = 0; row < array.shape[0]; ++row) {
    const std::byte* cell = static_cast<const std::byte*>(array.ptr) + row * array.strides[0];
    for (std::size_t column = 0; column < columns; ++column, cell += array.strides.back()) {
      std::uint64_t number = 0;
      std::memcpy(&number, cell, width_bytes);
      if (is_signed && number >> (8 * width_bytes - 1) != 0) throw out_of_range();
      values.push_back(number);
    }
  }
  return values;
}

}  // namespace

Integers Integers::read(py::handle rows, std::size_t columns) {
  if (columns == 0) throw Failure(Errc::invalid_argument, "a table needs a column");
  if (PyObject_CheckBuffer(rows.ptr()) == 0)
    return {columns, read_sequence(Sequence(rows), columns)};
  return {columns, read_array(py::reinterpret_borrow<py::buffer>(rows).request(), columns)};
}

}  // namespace stile::python
