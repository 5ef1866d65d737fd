// Lets bound functions take a stile.RemoteAddress whole. Never pass them its key as a number: when
// an argument has the wrong type, pybind11's error prints all of them.
#pragma once

#include <pybind11/pybind11.h>

#include "stile/region.hpp"

template <>
struct pybind11::detail::type_caster<stile::RemoteAddress> {
  PYBIND11_TYPE_CASTER(stile::RemoteAddress, const_name("RemoteAddress"));

  bool load(handle source, bool /*convert*/) {
    // They are never freed, since the interpreter may be gone before static storage is.
    static PyObject* key = nullptr;
    static PyObject* offset = nullptr;
    static PyObject* owner = nullptr;
    value = {stile::RegionKey{field(source, key, "key")}, field(source, offset, "offset"),
             field(source, owner, "owner")};
    return true;
  }

 private:
  static std::uint64_t field(handle source, PyObject*& interned, const char* called) {
    if (interned == nullptr) interned = PyUnicode_InternFromString(called);
    if (interned == nullptr) throw error_already_set();
    make_caster<std::uint64_t> number;
    if (!number.load(getattr(source, interned), /*convert=*/false)) {
      throw type_error(std::string("a RemoteAddress's ") + called +
                       " must be an integer from 0 to 2**64 - 1");
    }
    return number;
  }
};
