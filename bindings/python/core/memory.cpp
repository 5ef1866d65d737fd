#include "memory.hpp"

#include <fmt/core.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <string_view>

#include "ctypes_lock.hpp"
#include "failure.hpp"
#include "interpreter.hpp"

namespace stile::python {
namespace {

/// In a struct format, 'O' is a pointer to an object, unless it is in a field's :name:.
bool holds_objects(const char* format) {
  for (bool in_name = false; format != nullptr && *format != '\0'; ++format) {
    if (*format == ':') in_name = !in_name;
    if (*format == 'O' && !in_name) return true;
  }
  return false;
}

bool get_buffer(PyObject* object, Py_buffer& view, int flags) {
  if (PyObject_GetBuffer(object, &view, flags) == 0) return true;
  PyErr_Clear();
  return false;
}

bool is_numpy_array(PyObject* object) {
  return PyType_HasFeature(Py_TYPE(object), Py_TPFLAGS_HEAPTYPE) == 0 &&
         std::string_view(Py_TYPE(object)->tp_name) == "numpy.ndarray";
}

bool has_plain_data(pybind11::handle array) {
  return is_numpy_array(array.ptr()) && array.attr("dtype").attr("hasobject").ptr() == Py_False;
}

PyObject* base_of_view(PyObject* memoryview) {
  Py_buffer view{};
  if (!get_buffer(memoryview, view, PyBUF_FULL_RO)) return nullptr;  // It has been released.
  PyBuffer_Release(&view);
  return PyMemoryView_GET_BASE(memoryview);
}

bool is_any_numpy_array(PyObject* object) {
  for (const PyTypeObject* type = Py_TYPE(object); type != nullptr; type = type->tp_base) {
    if (std::string_view(type->tp_name) == "numpy.ndarray") return true;
  }
  return false;
}

/// The last NumPy array among those that the object is a view of, borrowed, or null.
PyObject* array_under(PyObject* object) {
  PyObject* array = nullptr;
  while (object != nullptr && object != array) {
    if (PyMemoryView_Check(object)) {
      object = base_of_view(object);
    } else if (is_any_numpy_array(object)) {
      array = std::exchange(object, pybind11::detail::array_proxy(object)->base);
    } else {
      break;
    }
  }
  return array;
}

/// NumPy does not count its exports, but it never resizes an array that has a weak reference.
Memory with_size_locked(Memory memory, PyObject* object) {
  if (PyBytes_CheckExact(object) || PyByteArray_CheckExact(object)) return memory;
  memory = locked_against_ctypes(std::move(memory));
  PyObject* const array = array_under(object);
  if (array == nullptr) return memory;
  return memory.keeping(Memory().owned_by(pybind11::weakref(pybind11::handle(array)).ptr()));
}

}  // namespace

Memory locked_against_ctypes(Memory memory) {
  auto lock = lock_ctypes_size(memory.bytes);
  return lock ? memory.keeping({{}, false, std::move(lock)}) : std::move(memory);
}

bool is_plain_buffer(PyObject* object) {
  if (PyMemoryView_Check(object)) {
    object = base_of_view(object);
    if (object == nullptr) return false;
  }
  if (PyBytes_CheckExact(object) || PyByteArray_CheckExact(object)) return true;
  if (!has_plain_data(object)) return false;
  auto array = pybind11::reinterpret_borrow<pybind11::object>(object);
  for (pybind11::object base; !(base = array.attr("base")).is_none(); array = base) {
    if (!is_numpy_array(base.ptr())) return false;
  }
  return array.attr("flags").attr("owndata").ptr() == Py_True;
}

void require_dense(std::vector<Axis> axes, std::int64_t element, bool any_order) {
  std::erase_if(axes, [](const Axis& axis) { return axis.size == 1; });
  const bool row_major = std::ranges::is_sorted(axes, std::greater(), &Axis::stride);
  std::ranges::sort(axes, std::less(), &Axis::stride);
  for (std::int64_t expected = element; const Axis& axis : axes) {
    if (axis.stride != expected) {
      throw Failure(Errc::invalid_argument,
                    "the memory is not contiguous; pass all of the array or storage that it is a "
                    "view of, and name the parts by their offsets");
    }
    expected *= axis.size;
  }
  if (row_major || any_order) return;
  throw Failure(Errc::invalid_argument,
                "the memory is not contiguous in row-major order, so its values would be moved in "
                "another order; permute it back, or name its parts by their offsets");
}

Memory Memory::of_buffer(PyObject* object, bool any_order) {
  const std::shared_ptr<Py_buffer> view(new Py_buffer{}, [](Py_buffer* held) {
    park_if_exiting([held] { PyBuffer_Release(held); });
    delete held;
  });
  // Some element types, such as bfloat16, have no format to give.
  if (!get_buffer(object, *view, PyBUF_RECORDS_RO) && !get_buffer(object, *view, PyBUF_STRIDES)) {
    throw Failure(Errc::invalid_argument,
                  fmt::format("this {} will not lend its memory; has it been closed or released?",
                              Py_TYPE(object)->tp_name));
  }
  if (PyBuffer_IsContiguous(view.get(), 'C') == 0) {
    std::vector<Axis> axes(view->ndim);
    for (int axis = 0; axis < view->ndim; ++axis)
      axes[axis] = {view->strides[axis], view->shape[axis]};
    require_dense(std::move(axes), view->itemsize, any_order);
  }
  if (holds_objects(view->format)) {
    throw Failure(Errc::invalid_argument, "the array holds Python objects, not plain data");
  }
  return with_size_locked(
      {{static_cast<std::byte*>(view->buf), static_cast<std::size_t>(view->len)},
       view->readonly != 0,
       view},
      object);
}

Memory Memory::at(std::uintptr_t address, std::size_t size_bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a number is all that the caller has.
  return {{reinterpret_cast<std::byte*>(address), size_bytes}};
}

Memory Memory::owned_by(PyObject* object) const {
  const std::shared_ptr<PyObject> kept(
      Py_NewRef(object), [](PyObject* held) { park_if_exiting([held] { Py_DECREF(held); }); });
  return {bytes, read_only, kept, device};
}

bool Memory::ends_are_readable() const {
  const auto is_readable = [](std::byte& byte) {
    std::byte copy{};
    const iovec to{&copy, 1};
    const iovec from{&byte, 1};
    // Where the call is forbidden, there is no telling.
    return ::process_vm_readv(::getpid(), &to, 1, &from, 1, 0) == 1 || errno != EFAULT;
  };
  return bytes.empty() ||
         (bytes.data() != nullptr && is_readable(bytes.front()) && is_readable(bytes.back()));
}

bool Memory::begins_in(PyObject* object) const {
  Py_buffer view{};
  if (!get_buffer(object, view, PyBUF_SIMPLE)) return false;
  const auto offset =
      reinterpret_cast<std::uintptr_t>(bytes.data()) - reinterpret_cast<std::uintptr_t>(view.buf);
  const bool inside = offset < static_cast<std::uintptr_t>(view.len);
  PyBuffer_Release(&view);
  return inside;
}

Memory Memory::keeping(const Memory& other) const {
  // The second is let go of first, so that this one's finalizer may close what it rests on.
  using Owners = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  return {bytes, read_only || other.read_only, std::make_shared<Owners>(owner, other.owner),
          device};
}

std::span<std::byte> Memory::part(std::uint64_t offset, std::uint64_t size_bytes) const {
  if (offset > bytes.size() || size_bytes > bytes.size() - offset) {
    throw Failure(Errc::invalid_argument,
                  fmt::format("{} bytes at offset {} are not inside a local buffer of {} bytes",
                              size_bytes, offset, bytes.size()));
  }
  return bytes.subspan(offset, size_bytes);
}

}  // namespace stile::python
