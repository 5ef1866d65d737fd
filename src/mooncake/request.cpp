#include "mooncake/request.hpp"

#include "mooncake/steps.hpp"

namespace stile::mooncake {
namespace {

Errc code_of(const Status& outcome) {
  return outcome ? Errc::ok : outcome.error().code();
}

}  // namespace

void Request::start(std::shared_ptr<PeerRecord> peer, bool is_guess,
                    const std::function<Result<Transfer>(const Address&)>& issue) {
  const std::lock_guard lock(mutex_);
  if (!is_pending()) return;
  if (Result<Transfer> issued = issue(peer->address())) {
    (is_guess ? guess_ : transfer_).emplace(std::move(*issued));
    peer_ = std::move(peer);
    if (is_guess) return;
  } else {
    failure_ = issued.error();
  }
  decided_.ring();
}

bool Request::wait_for_guess(Duration timeout) {
  std::unique_lock lock(mutex_);
  const std::optional<Transfer> guess = guess_;
  if (!guess) return true;
  lock.unlock();
  const Errc code = code_of(guess->wait(timeout));
  if (code == Errc::try_again) return false;
  lock.lock();
  if (!guess_) return true;
  if (code == Errc::bad_key) {
    std::exchange(peer_, nullptr)->note_outcome(false);
    guess_.reset();
  } else {
    transfer_.swap(guess_);
    decided_.ring();
  }
  return true;
}

void Request::give_up(Error error) {
  if (!is_pending()) return;
  const std::lock_guard lock(mutex_);
  if (!is_pending()) return;
  transfer_.swap(guess_);
  if (!transfer_) failure_ = std::move(error);
  decided_.ring();
}

void Request::cancel() {
  give_up(Error(Errc::cancelled));
  if (const Transfer* const started = transfer()) started->cancel();
}

void Request::abandon() {
  give_up(Error(Errc::cancelled));
  if (const Transfer* const started = transfer()) started->abandon();
}

bool Request::wait(Duration timeout) {
  if (birth_.inherited()) return true;
  if (is_pending()) {
    const Instant give_up_at = after(timeout);
    if (!wait_for_guess(timeout)) return false;
    if (const Duration left = give_up_at - steady_now(); left > Duration()) decided_.wait(0, left);
    if (is_pending()) return false;
    timeout = give_up_at - steady_now();
  }
  if (!transfer_) return true;
  const Errc code = code_of(transfer_->wait(timeout));
  if (code == Errc::try_again) return false;
  const std::lock_guard lock(mutex_);
  if (const std::shared_ptr<PeerRecord> peer = std::exchange(peer_, nullptr)) {
    const bool has_gone = code == Errc::peer_failed || code == Errc::peer_restarted;
    if (kind == Kind::question || has_gone) peer->is_lost = code != Errc::ok;
    peer->note_outcome(code == Errc::ok);
  }
  return true;
}

std::optional<Status> Request::outcome() const {
  if (birth_.inherited()) return Birth::refusal();
  if (is_running()) return std::nullopt;
  return failure_ ? tl::unexpected(*failure_) : transfer_->wait({});
}

std::optional<Error> Request::error() const {
  const std::optional<Status> ended = outcome();
  return ended && !*ended ? std::optional(ended->error()) : std::nullopt;
}

bool Request::is_running() const {
  if (is_pending()) return true;
  const Transfer* const started = transfer();
  return started != nullptr && !started->done();
}

const Transfer* Request::transfer() const {
  return decided_.rings() != 0 && transfer_ ? &*transfer_ : nullptr;
}

std::optional<Address> Request::peer() const {
  if (birth_.inherited()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return peer_ ? std::optional(peer_->address()) : std::nullopt;
}

}  // namespace stile::mooncake
