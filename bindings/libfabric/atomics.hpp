// fi_atomic() and its relatives. Each word of an array is one of Stile's atomics.
#pragma once

#include <rdma/fi_atomic.h>

#include <cstdint>

namespace stile::fabric {

extern fi_ops_atomic atomic_table;

int query_atomic(fid_domain* domain, fi_datatype type, fi_op op, fi_atomic_attr* attr,
                 std::uint64_t flags) noexcept;

}  // namespace stile::fabric
