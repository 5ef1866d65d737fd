// libibverbs, which is loaded only once a lane asks for RDMA. The calls that move data are inline
// in its header, and go straight to the device's driver.
#pragma once

#include <infiniband/verbs.h>
#include <unistd.h>

#include <cerrno>
#include <memory>

#include "stile/error.hpp"

namespace stile::lanes::rdma {

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a name.
// clang-format off
#define STILE_VERBS(X) \
  X(get_device_list) X(free_device_list) X(open_device) X(close_device) \
  X(query_port) X(alloc_pd) X(dealloc_pd) X(reg_mr) X(dereg_mr) X(create_comp_channel) \
  X(destroy_comp_channel) X(create_cq) X(destroy_cq) X(get_cq_event) X(ack_cq_events) \
  X(get_async_event) X(ack_async_event) X(create_qp) X(modify_qp) X(destroy_qp) X(wc_status_str) \
  X(query_device) X(reg_mr_iova2) X(reg_dmabuf_mr) X(fork_init) X(is_fork_initialized)
// clang-format on

struct Verbs {
#define STILE_DECLARE(name) decltype(&ibv_##name) name = nullptr;
  STILE_VERBS(STILE_DECLARE)
#undef STILE_DECLARE
  decltype(&_ibv_query_gid_table) query_gid_table = nullptr;
  int (*dofork_range)(void* start,
                      std::size_t size_bytes) = nullptr;  ///< Its drivers' header has it.
};
// NOLINTEND(bugprone-macro-parentheses)

[[nodiscard]] Status load_verbs();
/// Once that has succeeded.
[[nodiscard]] const Verbs& verbs();

struct Destroy {
  void operator()(ibv_device** list) const { verbs().free_device_list(list); }
  void operator()(ibv_context* context) const;
  void operator()(ibv_pd* domain) const { verbs().dealloc_pd(domain); }
  void operator()(ibv_comp_channel* channel) const;
  void operator()(ibv_mr* memory) const { verbs().dereg_mr(memory); }
  void operator()(ibv_cq* queue) const { verbs().destroy_cq(queue); }
  void operator()(ibv_qp* pair) const { verbs().destroy_qp(pair); }
};

template <typename Object>
using Owned = std::unique_ptr<Object, Destroy>;

}  // namespace stile::lanes::rdma
