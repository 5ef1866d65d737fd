#pragma once

#include <pybind11/pybind11.h>

namespace stile::python {

void bind_nixl(pybind11::module_& module);

}  // namespace stile::python
