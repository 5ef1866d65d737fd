#include "node/peers/failed_writes.hpp"

#include <algorithm>

namespace stile::node {
namespace {

/// A reset takes a handshake, unless its own lanes are down. The other sender's may be sound.
constexpr std::chrono::milliseconds kLongestAwaited{500};

}  // namespace

void FailedWrites::Sender::handle_failure(protocol::Incarnation process,
                                          bool is_resetting) noexcept {
  const std::lock_guard lock(all_.mutex_);
  if (is_linked() && process_ == process) return;
  all_.make_debt(*this);
  process_ = process;
  failed_at_ = Instant::clock::now();
  awaited_until_ = is_resetting ? failed_at_ + kLongestAwaited : failed_at_;
  all_.senders_.insert(*this);
  all_.has_any_ = true;
}

void FailedWrites::Sender::handle_settled() noexcept {
  const std::lock_guard lock(all_.mutex_);
  all_.remove(*this);
}

void FailedWrites::Sender::give_up() noexcept {
  const std::lock_guard lock(all_.mutex_);
  all_.make_debt(*this);
}

bool FailedWrites::Sender::awaits_a_reset(protocol::Incarnation process, Instant began_at) const {
  if (!all_.has_any_) return false;
  const std::lock_guard lock(all_.mutex_);
  const auto [first, end] = all_.senders_.equal_range(process);
  return std::any_of(first, end, [&](const Sender& other) {
    return &other != this && other.failed_at_ <= began_at &&
           Instant::clock::now() < other.awaited_until_;
  });
}

void FailedWrites::Sender::shut_out_others(protocol::Incarnation process,
                                           Instant began_at) noexcept {
  if (!all_.has_any_) return;
  const std::lock_guard lock(all_.mutex_);
  for (auto [next, end] = all_.senders_.equal_range(process); next != end;) {
    if (Sender& other = *next++; &other != this && other.failed_at_ <= began_at)
      all_.make_debt(other);
  }
}

void FailedWrites::remove(Sender& sender) noexcept {
  if (!sender.is_linked()) return;
  senders_.erase(senders_.iterator_to(sender));
  has_any_ = !senders_.empty();
}

// In this order, so that whoever finds the table empty without its lock finds the debt.
void FailedWrites::make_debt(Sender& sender) noexcept {
  if (!sender.is_linked()) return;
  debts_.add(sender.process_);
  remove(sender);
}

}  // namespace stile::node
