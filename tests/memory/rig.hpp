// An application with some memory on a device, and a copier for that device.
//
// The copier's clock is the test's. It stands still unless the test moves it, so a slow machine
// never looks like a hung device.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <utility>

#include "application.hpp"
#include "cuda/stand_in.hpp"
#include "memory/copier.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

inline constexpr std::size_t kPage = 4096;
inline constexpr std::size_t kMemoryBytes = 1024 * kPage;
inline constexpr memory::CopierOptions kSmallPool{
    .buffers = 16, .buffer_bytes = 64 * kPage, .timeout = std::chrono::minutes(1)};

/// By the copies' ids.
using Outcomes = std::map<std::size_t, Errc>;

[[nodiscard]] inline Contents front_of(const memory::PinnedBuffer& buffer, std::size_t size) {
  const auto bytes = buffer.bytes().first(size);
  return {bytes.begin(), bytes.end()};
}

class Bell {
 public:
  void ring() {
    const std::lock_guard lock(mutex_);
    rung_ = true;
    changed_.notify_all();
  }
  void wait() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return std::exchange(rung_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool rung_ = false;
};

struct Rig {
  explicit Rig(const char* library = newest_stand_in()) : app(library) { start(app.device()); }
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig() {
    app.finish_computing();
    copier.reset();
    EXPECT_EQ(stand_in::take_misuses(), std::vector<std::string>());
  }

  void start(int device, const memory::CopierOptions& options = kSmallPool) {
    copier.reset();
    const auto wake = [this] { bell.ring(); };
    copier = std::move(memory::Copier::start(app.driver(), device, wake, options).value());
  }

  [[nodiscard]] memory::DevicePages page(std::size_t index) const {
    return {base + index * kPage, kPage};
  }
  [[nodiscard]] Contents read_page(std::size_t index) {
    return app.read(page(index).address, kPage);
  }

  [[nodiscard]] memory::Copy gather(std::size_t id, std::vector<memory::DevicePages> pages) const {
    return {memory::CopyId{id}, memory::Direction::to_host,
            std::move(copier->take_buffer().value()), std::move(pages)};
  }
  [[nodiscard]] memory::Copy scatter(std::size_t id, std::vector<memory::DevicePages> pages,
                                     const Contents& contents) const {
    memory::Copy copy = gather(id, std::move(pages));
    copy.direction = memory::Direction::to_device;
    std::ranges::copy(contents, copy.buffer.bytes().begin());
    return copy;
  }
  /// The index is also the copy's id, and the seed of its contents.
  [[nodiscard]] memory::Copy fill_page(std::size_t index) const {
    return scatter(index, {page(index)}, random_contents(kPage, index));
  }

  void submit(memory::Copy copy, memory::cuda::Event after = nullptr) const {
    copy.after = after;
    const Status accepted = copier->submit(std::move(copy));
    if (!accepted) throw std::runtime_error(std::string(accepted.error().message()));
  }

  /// It polls again only when woken, so a lost wake-up hangs the test.
  [[nodiscard]] memory::EndedCopy next() {
    for (;; bell.wait()) {
      if (auto ended = copier->poll(now)) return std::move(*ended);
    }
  }
  [[nodiscard]] Outcomes next(std::size_t count) {
    Outcomes outcomes;
    for (; count > 0; --count) {
      const memory::EndedCopy ended = next();
      outcomes[static_cast<std::size_t>(ended.copy.id)] = ended.code;
    }
    return outcomes;
  }
  [[nodiscard]] memory::EndedCopy run(memory::Copy copy) {
    submit(std::move(copy));
    return next();
  }
  [[nodiscard]] bool can_fill_page(std::size_t index) {
    return run(fill_page(index)).code == Errc::ok &&
           read_page(index) == random_contents(kPage, index);
  }

  /// Moves the clock on, polling whenever the copier asks.
  [[nodiscard]] Outcomes pass(Duration time) {
    Outcomes outcomes;
    const Instant end = now + time;
    while (copier->next_poll() <= end) {
      now = std::max(now, copier->next_poll());
      while (const auto ended = copier->poll(now)) {
        EXPECT_TRUE(outcomes.emplace(static_cast<std::size_t>(ended->copy.id), ended->code).second);
      }
    }
    now = end;
    return outcomes;
  }

  // These need the stand-in.
  void set(stand_in::Health health) const { stand_in::set_health(app.device(), health); }
  [[nodiscard]] stand_in::Usage usage() const { return stand_in::usage(app.device()); }
  /// Submits it, and returns when the device has been given it.
  void issue(memory::Copy copy) const {
    const std::size_t before = usage().copy_calls;
    submit(std::move(copy));
    stand_in::await(app.device(), &stand_in::Usage::copy_calls, before + 1);
  }
  /// Leaves the copier's thread stuck in the driver, as it tries to issue this copy.
  void block_on(memory::Copy copy) const {
    set(stand_in::Health::blocking);
    submit(std::move(copy));
    stand_in::await(app.device(), &stand_in::Usage::blocked_threads, 1);
  }

  Application app;
  const memory::cuda::Address base = app.allocate(kMemoryBytes);
  Instant now{};
  Bell bell;
  std::unique_ptr<memory::Copier> copier;
};

}  // namespace stile::test
