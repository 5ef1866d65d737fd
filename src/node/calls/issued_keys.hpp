// The keys that this node has given out: exactly those in use, and the last of the others as Bloom
// filters. It answers Service::keys.
#pragma once

#include <array>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <mutex>

#include "stile/calls.hpp"
#include "values/bytes.hpp"

namespace stile::node {

/// Any thread may use it.
class IssuedKeys final : public CallHandler {
 public:
  /// At least so many keys are still claimed after their use has ended.
  static constexpr std::size_t kRemembered = 1 << 15;

  /// Its key is in use for as long as it lasts.
  class Entry : public boost::intrusive::set_base_hook<> {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { leave(); }

    friend bool operator<(const Entry& one, const Entry& other) { return one.hash_ < other.hash_; }

   private:
    friend class IssuedKeys;
    void leave() noexcept;

    IssuedKeys* keys_ = nullptr;
    std::uint64_t hash_ = 0;
  };

  IssuedKeys();

  /// This must outlive the entry.
  void add(const KeyDigest& digest, Entry& entry) noexcept;
  CallResult handle(const Caller& caller, Bytes request) noexcept override;

 private:
  using Filter = std::array<std::uint64_t, 16384>;

  [[nodiscard]] std::uint64_t hash_of(const KeyDigest& digest) const;
  [[nodiscard]] bool claims(std::uint64_t hash);

  // Hashes are secret, or a peer could map the filters and then test guessed keys by itself.
  std::array<unsigned char, 16> secret_{};
  std::mutex mutex_;
  boost::intrusive::multiset<Entry> in_use_;
  std::array<Filter, 2> ended_{};  // Each takes `kRemembered` keys in its turn.
  std::size_t ended_count_ = 0;
};

}  // namespace stile::node
