#include "node/devices/landing_copies.hpp"

#include <bit>
#include <new>
#include <utility>

#include "node/devices/copy_pump.hpp"
#include "node/devices/device_pages.hpp"

namespace stile::node {
namespace {

using protocol::Landing;

struct Pinned final : protocol::LandingBuffer {
  explicit Pinned(memory::PinnedBuffer taken) : buffer(std::move(taken)) { bytes = buffer.bytes(); }

  memory::PinnedBuffer buffer;  ///< The copier has it while the landing is under way.
};

memory::PinnedBuffer& buffer_of(const Landing& landing) {
  return static_cast<Pinned&>(*landing.buffer).buffer;
}

std::vector<memory::DevicePages> pages_of(const Landing& landing) {
  std::vector<memory::DevicePages> pages;
  pages.reserve(landing.pieces.size());
  for (const Landing::Piece& piece : landing.pieces) pages.push_back(device_pages(piece.place));
  return pages;
}

bool submit(Landing& landing, CopyClient& session) noexcept try {
  const bool writes = landing.way == Landing::Way::to_device;
  memory::Copy copy{.id = std::bit_cast<memory::CopyId>(&landing),
                    .direction = writes ? memory::Direction::to_device : memory::Direction::to_host,
                    .pages = pages_of(landing),
                    .expires = landing.expires};
  copy.buffer = std::move(buffer_of(landing));
  return static_cast<CopyPump*>(landing.device)->submit(session, std::move(copy)).has_value();
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace

tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> take_landing_buffer(
    protocol::Device& device, CopyClient& session) {
  auto buffer = static_cast<CopyPump&>(device).take_buffer(session);
  if (!buffer) return tl::unexpected(buffer.error().code());
  return std::make_unique<Pinned>(std::move(*buffer));
}

// If the device has just failed, the origin hears so when it sends the work again.
// NOLINTNEXTLINE(bugprone-exception-escape): a landing that never began ends with no memory.
void begin_landing(protocol::Target& target, Landing& landing, CopyClient& session) noexcept {
  if (!submit(landing, session)) target.end_landing(landing, Errc::try_again);
}

void release_pins(const memory::EndedCopy& ended) noexcept {
  std::bit_cast<Landing*>(ended.copy.id)->pins.clear();
}

// To a peer, memory that has been freed under its region is as good as a device that has failed.
void end_landing(protocol::Target& target, memory::EndedCopy& ended) {
  Landing& landing = *std::bit_cast<Landing*>(ended.copy.id);
  buffer_of(landing) = std::move(ended.copy.buffer);
  const bool sound = ended.code == Errc::ok || ended.code == Errc::try_again;
  target.end_landing(landing, sound ? ended.code : Errc::device_failed);
}

}  // namespace stile::node
