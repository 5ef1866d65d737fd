// A stand-in for a card, as a kind of mover between two nodes of this process. It reads by itself,
// when the test lets it, and it can be made to hang.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <mutex>
#include <utility>
#include <vector>

#include "movers/kind.hpp"

namespace stile::test {

/// One node's. It must outlive that.
class Card {
 public:
  using Stage = movers::Mover::Stage;

  /// Gives the CPU's address for one that may be a GPU's.
  using Translate = std::byte* (*)(std::byte*);

  Card() = default;
  /// One that reaches GPUs.
  explicit Card(Translate translate) : translate_(translate) {}

  [[nodiscard]] std::unique_ptr<movers::Kind> kind() { return std::make_unique<Kind>(*this); }

  /// Reads wait from now on, or those that have are made.
  void hold(bool holds) {
    const std::lock_guard lock(mutex_);
    holds_ = holds;
    for (QueuePair* const each : pairs_) each->read();
  }
  /// As for memory that has not been exposed.
  void lend(bool lends) { lends_ = lends; }
  void read_in_vain(bool reads) { reads_in_vain_ = reads; }
  /// Its movers say that they are closing, and stay so until they are closed.
  void begin_to_close(bool begins) { has_begun_to_close_ = begins; }
  /// What its movers come to when they are closed.
  void close_to(Stage stage) {
    const std::lock_guard lock(mutex_);
    closes_to_ = stage;
  }
  [[nodiscard]] bool has_held_a_read() const {
    const std::lock_guard lock(mutex_);
    return has_held_;
  }
  [[nodiscard]] bool has_been_asked_to_close() const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(pairs_, &QueuePair::is_closing);
  }

 private:
  class QueuePair final : public movers::Mover {
   public:
    QueuePair(Card& card, const movers::Kind::Setting& setting)
        : card_(card), wake_(setting.wake), has_a_word_(setting.role == movers::Role::dialler) {
      const std::lock_guard lock(card_.mutex_);
      card_.pairs_.push_back(this);
    }
    QueuePair(const QueuePair&) = delete;
    QueuePair& operator=(const QueuePair&) = delete;
    ~QueuePair() override {
      const std::lock_guard lock(card_.mutex_);
      std::erase(card_.pairs_, this);
    }

    [[nodiscard]] Stage stage() const override {
      const std::lock_guard lock(card_.mutex_);
      if (!is_closing && card_.has_begun_to_close_) return Stage::closing;
      return is_closing ? card_.closes_to_ : is_open_ ? Stage::open : Stage::joining;
    }
    stile::Bytes take_message() override {
      has_spoken_ |= has_a_word_;
      return std::exchange(has_a_word_, false) ? stile::Bytes(&kWord, 1) : stile::Bytes();
    }
    Status handle_message(stile::Bytes /*message*/) override {
      const std::lock_guard lock(card_.mutex_);
      is_open_ = true;
      has_a_word_ = !has_spoken_;
      return {};
    }
    std::optional<Reference> lend(const Place& source) override {
      if (!card_.lends_) return std::nullopt;
      return Reference{.address = std::bit_cast<std::uint64_t>(source.start)};
    }
    [[nodiscard]] std::size_t window_bytes() const override { return 1 << 20; }
    void start(movers::PullId id, std::span<const Read> reads, Duration /*expires*/) override {
      const std::lock_guard lock(card_.mutex_);
      waiting_.emplace_back(id, reads);
      card_.has_held_ |= card_.holds_;
      read();
    }
    std::size_t poll(std::span<movers::EndedPull> ended) override {
      const std::lock_guard lock(card_.mutex_);
      std::ranges::copy(ended_, ended.begin());
      return std::exchange(ended_, {}).size();
    }
    [[nodiscard]] bool is_reading_in_vain() const override { return card_.reads_in_vain_; }
    void close() noexcept override {
      const std::lock_guard lock(card_.mutex_);
      is_closing = true;
    }

    // With the card's lock.
    void read() {
      if (card_.holds_ || is_closing) return;
      for (const auto& [id, reads] : std::exchange(waiting_, {})) {
        for (const Read& each : reads) {
          std::memcpy(card_.find(each.to.start),
                      card_.find(std::bit_cast<std::byte*>(each.from.address)), each.to.size());
        }
        ended_.push_back({id, true});
        wake_();
      }
    }
    bool is_closing = false;

   private:
    static constexpr std::byte kWord{1};

    Card& card_;
    const std::function<void()> wake_;
    bool has_a_word_;
    bool has_spoken_ = false;
    bool is_open_ = false;
    std::vector<std::pair<movers::PullId, std::span<const Read>>> waiting_;
    std::vector<movers::EndedPull> ended_;
  };

  class Kind final : public movers::Kind {
   public:
    explicit Kind(Card& card) : card_(card) {}
    [[nodiscard]] Number number() const override { return std::bit_cast<Number>(std::byte{200}); }
    [[nodiscard]] bool reaches(unsigned /*lane*/, bool /*may_share_host*/) const override {
      return true;
    }
    [[nodiscard]] bool reaches_devices() const override { return card_.translate_ != nullptr; }
    [[nodiscard]] bool suits(const Place& place) const override { return !place.stride; }
    [[nodiscard]] std::unique_ptr<movers::Mover> make(const Setting& setting) const override {
      return std::make_unique<QueuePair>(card_, setting);
    }

   private:
    Card& card_;
  };

  [[nodiscard]] std::byte* find(std::byte* address) const {
    return translate_ != nullptr ? translate_(address) : address;
  }

  Translate translate_ = nullptr;
  std::atomic<bool> lends_{true};
  std::atomic<bool> reads_in_vain_{false};
  std::atomic<bool> has_begun_to_close_{false};
  mutable std::mutex mutex_;
  std::vector<QueuePair*> pairs_;
  bool holds_ = false;
  bool has_held_ = false;
  Stage closes_to_ = Stage::closed;
};

}  // namespace stile::test
