// A target's landings, as copies of a CopyPump's.
#pragma once

#include "node/devices/copy_client.hpp"
#include "protocol/target.hpp"

namespace stile::node {

/// As protocol::Regions::take_buffer().
[[nodiscard]] tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> take_landing_buffer(
    protocol::Device& device, CopyClient& session);

// With the session's lock held.
void begin_landing(protocol::Target& target, protocol::Landing& landing,
                   CopyClient& session) noexcept;
/// It needs no lock, which a handler may have while it waits for those pins.
void release_pins(const memory::EndedCopy& ended) noexcept;
void end_landing(protocol::Target& target, memory::EndedCopy& ended);

}  // namespace stile::node
