// What a forked child has of a card. The kernel destroys queue pairs and keys only when nobody has
// the device's file, whether open or mapped. So a child that had it would keep a dead parent's card
// reading and writing memory that has its next user.
#pragma once

#include <functional>

#include "lanes/rdma/verbs.hpp"

namespace stile::lanes::rdma {

// A child gets neither's descriptors, nor the device's mappings. Null, with errno set, if it fails.
[[nodiscard]] Owned<ibv_context> open_device(ibv_device& device);
[[nodiscard]] Owned<ibv_comp_channel> make_channel(ibv_context& context);

/// If not, a fork parts the process from the private pages that it has pinned, unless the child
/// goes without them.
[[nodiscard]] bool forks_copy_pinned_pages();

/// Gives what `pin` does, and leaves that memory to children. With its fork protection on,
/// libibverbs takes every page of it from them, and so parts of their heap.
[[nodiscard]] Owned<ibv_mr> pin_inherited(const std::function<ibv_mr*()>& pin);

}  // namespace stile::lanes::rdma
