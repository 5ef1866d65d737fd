#pragma once

#include "bindings.hpp"

namespace stile::python {

void bind_weights(py::module_& module);

}  // namespace stile::python
