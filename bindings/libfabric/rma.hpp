// fi_read(), fi_write() and their relatives, as gets and puts.
#pragma once

#include <rdma/fi_rma.h>

namespace stile::fabric {

extern fi_ops_rma rma_table;

}  // namespace stile::fabric
