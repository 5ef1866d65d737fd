#include "lanes/rdma/forks.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <charconv>
#include <string_view>
#include <tuple>
#include <utility>

#include "os/file.hpp"
#include "os/uncancellable.hpp"
#include "values/check.hpp"

namespace stile::lanes::rdma {
namespace {

using os::ForkHeldOff;

std::atomic<bool> has_opened_a_device{false};

// The mappings of the program's other libraries look the same, and a child cannot use those either.
// Blank pages take their place, so that such a library's last accesses do no harm.
void blank_if_a_cards(std::string_view line) {
  if (line.find(" /dev/infiniband/uverbs") == std::string_view::npos) return;
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  const char* const last = line.data() + line.size();
  std::from_chars(std::from_chars(line.data(), last, start, 16).ptr + 1, last, end, 16);
  std::ignore = ::mmap(std::bit_cast<void*>(start), end - start, PROT_READ | PROT_WRITE,
                       MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

// Drivers do not say what they map. It takes no memory, since the allocator may not be ready.
void drop_cards_mappings() {
  if (!has_opened_a_device.exchange(false)) return;
  const os::Uncancellable uncancellable;
  const os::File maps(::open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  std::array<char, 4096> text{};
  std::array<char, 160> line{};  // A card's is shorter.
  std::size_t length = 0;
  for (ssize_t count = 0; (count = ::read(maps.get(), text.data(), text.size())) > 0;) {
    for (const char each : std::string_view(text.data(), count)) {
      if (each == '\n') {
        blank_if_a_cards({line.data(), std::exchange(length, 0)});
      } else if (length < line.size()) {
        line.at(length++) = each;
      }
    }
  }
}

// After the handler that closes descriptors, which leaves this one room for its own.
[[gnu::constructor(102)]] void watch_for_forks() {
  STILE_CHECK(::pthread_atfork(nullptr, nullptr, drop_cards_mappings) == 0);
}

void mark(const ForkHeldOff& hold, const ibv_context& context, bool is_closed) {
  for (const int each : {context.cmd_fd, context.async_fd})
    os::set_close_on_fork(hold, each, is_closed);
}

}  // namespace

Owned<ibv_context> open_device(ibv_device& device) {
  const ForkHeldOff hold(ForkHeldOff::For::library_call);
  has_opened_a_device = true;
  Owned<ibv_context> context(verbs().open_device(&device));
  if (context) mark(hold, *context, true);
  return context;
}

Owned<ibv_comp_channel> make_channel(ibv_context& context) {
  const ForkHeldOff hold(ForkHeldOff::For::library_call);
  Owned<ibv_comp_channel> channel(verbs().create_comp_channel(&context));
  if (channel) os::set_close_on_fork(hold, channel->fd, true);
  return channel;
}

void Destroy::operator()(ibv_context* context) const {
  const ForkHeldOff hold(ForkHeldOff::For::library_call);
  mark(hold, *context, false);
  verbs().close_device(context);
}

// Once a card has gone its queues cannot be destroyed, and they keep their channel.
void Destroy::operator()(ibv_comp_channel* channel) const {
  const ForkHeldOff hold(ForkHeldOff::For::library_call);
  os::set_close_on_fork(hold, channel->fd, false);
  if (verbs().destroy_comp_channel(channel) == EBUSY) ::close(channel->fd);
}

bool forks_copy_pinned_pages() {
  return verbs().is_fork_initialized() == IBV_FORK_UNNEEDED;
}

// The library counts each page's registrations, and does nothing here while its protection is off.
Owned<ibv_mr> pin_inherited(const std::function<ibv_mr*()>& pin) {
  const ForkHeldOff hold(ForkHeldOff::For::library_call);
  Owned<ibv_mr> pinned(pin());
  // Without its length, the registration is not counted off again as it ends.
  if (pinned) verbs().dofork_range(pinned->addr, std::exchange(pinned->length, 0));
  return pinned;
}

}  // namespace stile::lanes::rdma
