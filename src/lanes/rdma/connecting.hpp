// How the two ends of a reliable connection describe their queue pairs, and join them.
#pragma once

#include "lanes/rdma/device.hpp"
#include "lanes/rdma/joiners.hpp"
#include "lanes/terms.hpp"

namespace stile::lanes::rdma {

struct Limits {
  std::uint8_t timeout = 0;  ///< A lost packet is sent again after 4 µs times two to this power.
  std::uint8_t retries = 6;  ///< Soft-RoCE takes 7 to mean for ever.
  std::uint8_t most_reads = 0;  ///< That may be in flight, each way.
};

[[nodiscard]] LinkParameters parameters_of(const ibv_qp& pair, const Attachment& at,
                                           std::uint32_t first_packet, std::uint8_t most_reads);
[[nodiscard]] Gid gid_in(const LinkParameters& parameters);
[[nodiscard]] bool share_a_link_layer(const Attachment& at, const LinkParameters& peers);
/// Takes it from INIT to RTS. Gives an errno, or zero.
[[nodiscard]] int connect(ibv_qp& pair, const Attachment& at, std::uint32_t first_packet,
                          const LinkParameters& peers, Limits limits);

}  // namespace stile::lanes::rdma
