// Tells peers how old the registrations are, by this machine's clock alone.
//
// A peer whose question was held up must not take a registration that was made meanwhile. Each
// registration has a serial number, and word k here says how many had been made k steps ago. A word
// that is out of date makes some look younger than they are, which is safe.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <span>

namespace stile::python {

/// Any thread may use it.
class Ages {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::size_t kWords = 64;
  static constexpr std::chrono::milliseconds kStep{100};

  explicit Ages(std::span<std::uint32_t, kWords> words) : words_(words) {}

  /// So many registrations have been made by now.
  void note(std::uint32_t count) noexcept;
  /// True, once, if a refresh has become due when none was.
  [[nodiscard]] bool take_news() noexcept;
  /// Brings the words up to date if that is due. Says when it next is, if ever.
  Clock::time_point refresh(Clock::time_point now) noexcept;

 private:
  static constexpr auto kTick = kStep / 2;

  /// The last registration of one tick.
  struct Note {
    Clock::time_point at;
    std::uint32_t count = 0;
  };

  const std::span<std::uint32_t, kWords> words_;
  std::mutex mutex_;
  std::array<Note, 2 * kWords + 1> notes_{};  // A ring, whose oldest is beyond the last word.
  std::size_t newest_ = 0;
  bool news_ = false;
  Clock::time_point due_ = Clock::time_point::max();
};

}  // namespace stile::python
