#include "memory/copier.hpp"

#include <fmt/core.h>

#include <system_error>

#include "memory/copy_queue.hpp"
#include "memory/copy_thread.hpp"
#include "os/thread.hpp"

namespace stile::memory {
namespace {

constexpr std::size_t kMostPoolBytes = std::size_t{1} << 40;

Status check_pages(const Copy& copy) {
  std::size_t room = copy.buffer.bytes().size();
  for (const DevicePages& pages : copy.pages) {
    if (pages.count == 0 || pages.page_bytes == 0) continue;
    if (pages.count > room / pages.page_bytes) {
      return fail(
          Errc::invalid_argument,
          fmt::format("the pages do not fit in a buffer of {} bytes", copy.buffer.bytes().size()));
    }
    room -= pages.count * pages.page_bytes;
    cuda::Address end = 0;
    if (__builtin_mul_overflow(pages.count - 1, pages.stride_bytes, &end) ||
        __builtin_add_overflow(end, pages.address, &end) ||
        __builtin_add_overflow(end, pages.page_bytes, &end)) {
      return fail(Errc::invalid_argument, "the pages run past the end of the address space");
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Copier>> Copier::start(const Driver& driver, int device, const Wake& wake,
                                              const CopierOptions& options) {
  if (options.buffers == 0 || options.buffer_bytes == 0 || options.timeout <= Duration::zero() ||
      options.buffers > kMostPoolBytes / options.buffer_bytes) {
    return fail(Errc::invalid_argument, "a copier needs a timeout, and a pool of 1 byte to 1 TiB");
  }
  auto queue = std::make_shared<CopyQueue>(device, wake, options);
  std::unique_ptr<Copier> copier(new Copier(queue, options.timeout));
  try {
    copier->thread_ = os::start_thread(
        [work = std::make_shared<CopyThread>(driver, device, queue, options)] { work->run(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system,
                fmt::format("cannot start a thread for device {}: {}", device, error.what()));
  }
  return copier;
}

Copier::~Copier() {
  if (thread_.joinable()) close();
}

bool Copier::close() {
  if (queue_->close(timeout_)) {
    thread_.join();
  } else {
    thread_.detach();
  }
  return has_drained();
}

Result<PinnedBuffer> Copier::take_buffer() {
  if (PinnedBuffer buffer = queue_->pool().take()) return buffer;
  if (auto sound = health(); !sound) return tl::unexpected(sound.error());
  return fail(Errc::try_again);
}

std::size_t Copier::watch_buffers() {
  return queue_->pool().watch();
}

void Copier::set_timeout(Duration timeout) {
  queue_->set_timeout(timeout);
}

Status Copier::submit(Copy&& copy) {
  if (!queue_->pool().owns(copy.buffer)) {
    return fail(Errc::invalid_argument, "a copy needs a buffer from its own copier");
  }
  if (auto checked = check_pages(copy); !checked) return checked;
  return queue_->push(copy) ? Status() : health();
}

Copier::Receipt Copier::receipt() const {
  return {queue_, queue_->recordings_asked()};
}

void Copier::Receipt::await() const {
  if (queue_) queue_->await_recordings(count_);
}

void Copier::cancel(CopyId id) {
  queue_->cancel(id);
}

std::optional<EndedCopy> Copier::poll(Instant now) {
  return queue_->poll(now);
}

Instant Copier::next_poll() const {
  return queue_->next_poll();
}

std::size_t Copier::waiting_for_events() const {
  return queue_->waiting_for_events();
}

Status Copier::health() const {
  return queue_->health();
}

bool Copier::has_failed() const {
  return queue_->has_failed();
}

bool Copier::has_left() const {
  return queue_->has_left();
}

bool Copier::has_drained() const {
  return queue_->has_drained();
}

}  // namespace stile::memory
