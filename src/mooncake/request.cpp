#include "mooncake/request.hpp"

#include "mooncake/steps.hpp"

namespace stile::mooncake {

void Request::start(std::shared_ptr<PeerRecord> peer,
                    const std::function<Result<Transfer>(const Address&)>& issue) {
  const std::lock_guard lock(mutex_);
  if (!is_pending()) return;
  if (Result<Transfer> issued = issue(peer->address())) {
    transfer_.emplace(std::move(*issued));
    peer_ = std::move(peer);
  } else {
    failure_ = issued.error();
  }
  decided_.ring();
}

void Request::give_up(Error error) {
  if (!is_pending()) return;
  const std::lock_guard lock(mutex_);
  if (!is_pending()) return;
  failure_ = std::move(error);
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
    if (timeout > Duration()) decided_.wait(0, timeout);
    if (is_pending()) return false;
    timeout = give_up_at - steady_now();
  }
  if (!transfer_) return true;
  const Status outcome = transfer_->wait(timeout);
  const Errc code = outcome ? Errc::ok : outcome.error().code();
  if (code == Errc::try_again) return false;
  const std::lock_guard lock(mutex_);
  if (const std::shared_ptr<PeerRecord> peer = std::exchange(peer_, nullptr)) {
    const bool has_gone = code == Errc::peer_failed || code == Errc::peer_restarted;
    if (kind == Kind::question || has_gone) peer->is_lost = code != Errc::ok;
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
