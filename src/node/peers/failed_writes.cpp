#include "node/peers/failed_writes.hpp"

namespace stile::node {

void FailedWrites::Sender::handle_failure(protocol::Incarnation process) noexcept {
  const std::lock_guard lock(all_.mutex_);
  if (is_linked() && process_ == process) return;
  all_.make_debt(*this);
  process_ = process;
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

void FailedWrites::Sender::shut_out_others(protocol::Incarnation process) noexcept {
  if (!all_.has_any_) return;
  const std::lock_guard lock(all_.mutex_);
  for (auto [next, end] = all_.senders_.equal_range(process); next != end;) {
    if (Sender& other = *next++; &other != this) all_.make_debt(other);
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
