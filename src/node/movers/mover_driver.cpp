#include "node/movers/mover_driver.hpp"

#include <array>
#include <bit>
#include <tuple>
#include <utility>

#include "memory/doubt.hpp"
#include "node/threads/runner.hpp"

namespace stile::node {
namespace {

using Number = movers::Kind::Number;
using movers::Role;

/// No kind has so many messages on their way at once.
constexpr std::size_t kMostMessages = 4;

}  // namespace

MoverDriver::MoverDriver(Context& context, Task& connection, lanes::Link& link,
                         const movers::Kind& kind, Role role, const movers::Binding& binding)
    : context_(context),
      connection_(connection),
      link_(link),
      kind_(kind),
      binding_(binding),
      role_(role) {}

MoverDriver::~MoverDriver() {
  if (pins_) pins_->stop_waking();
  if (mover_) mover_->close();
}

// An origin cannot tell that a region is on a GPU, so a target that has one must not join at all.
bool MoverDriver::is_of_use() const {
  return kind_.reaches_devices() || !context_.devices.has_met_any();
}

// A copy that a hung GPU has yet to finish could land over what a mover wrote.
bool MoverDriver::can_touch(const Place& place) const {
  return place.device == 0 || (kind_.reaches_devices() && !memory::is_in_doubt(place.device - 1));
}

// An injected fault counts bytes, so what it is to act on stays in the stream.
bool MoverDriver::wants(const Place& place) {
  if (has_declined_ || !kind_.suits(place) || !is_of_use() || link_.stream().has_faults() ||
      !can_touch(place)) {
    return false;
  }
  wants_to_join_ = !mover_;
  return has_opened_;
}

std::optional<Reference> MoverDriver::lend(const Place& source) {
  const std::optional<Reference> reference = wants(source) ? mover_->lend(source) : std::nullopt;
  if (!reference) return reference;
  has_lent_.store(true, std::memory_order_release);
  gathering_.note_lending();
  context_.movers.count_referenced(source.size());
  if (role_ == Role::listener)
    context_.news.count_served(link_.stream().path().lane, source.size());
  return reference;
}

bool MoverDriver::will_pull(const Place& destination) {
  return wants(destination);
}

protocol::RegionPin MoverDriver::keep(protocol::RegionPin pin) {
  return pins_->keep(std::move(pin));
}

Bytes MoverDriver::take_message() {
  return std::exchange(is_taken_, true) ? Bytes() : Bytes(outbox_);
}

bool MoverDriver::handle_message(Bytes message) {
  if (message.empty() || message.size() > protocol::wire::kMaxMoverBytes) return false;
  if (inbox_.size() >= kMostMessages || (role_ == Role::dialler && !mover_)) return false;
  inbox_.emplace_back(message.begin(), message.end());
  return true;
}

std::size_t MoverDriver::work() {
  if (!has_opened_ || !inbox_.empty()) join();
  if (!mover_) return 0;
  const Stage stage = mover_->stage();
  has_opened_ |= stage == Stage::open;
  // A revocation may have closed it, which is nobody's failure.
  is_over_ |= stage != Stage::joining && stage != Stage::open;
  if (is_over_) return 0;
  if (!has_message()) say(kind_.number(), mover_->take_message());
  has_opened_ |= mover_->stage() == Stage::open;  // That message may say so.
  start_pulls();
  return collect_pulls();
}

bool MoverDriver::would_read_ahead(ReadAhead::Run puts) {
  if (!has_opened_ || is_over_ || started_ > 0 || !listed_.empty()) return false;
  ahead_.keep_only_for(puts);
  return ahead_.would_read(puts) && mover_->early_reader() != nullptr;
}

Movers::Route MoverDriver::route() const {
  const SocketAddress peer = link_.peer_name();
  return {peer.ip, peer.port, link_.stream().path().lane};
}

void MoverDriver::join() {
  if (std::exchange(wants_to_join_, false) && role_ == Role::dialler && clock_now() >= joins_at_) {
    joins_at_ = context_.movers.may_join_at(route());
    if (clock_now() >= joins_at_) make_mover();
  }
  for (const Message& message : std::exchange(inbox_, {})) hear(message);
}

void MoverDriver::make_mover() {
  const auto wake = [this] {
    awaits_thread_.store(true, std::memory_order_relaxed);
    connection_.wake();
  };
  joins_at_ = clock_now();
  mover_ = kind_.make({role_, binding_, link_.stream().path().lane, *this, wake});
  if (mover_ && role_ == Role::listener)
    pins_ = std::make_shared<MoverPins>(context_.regions->recalls(), mover_, wake);
}

void MoverDriver::hear(Bytes message) {
  if (has_declined_) return;
  const bool is_ours = static_cast<Number>(message.front()) == kind_.number();
  if (!mover_ && is_ours && is_of_use()) make_mover();
  if (!has_opened_ && (!is_ours || !mover_)) {
    has_declined_ = true;
    if (role_ == Role::listener) say(Number::none, {});
    if (role_ == Role::dialler) mover_.reset();
    return;
  }
  if (!is_ours || !mover_->handle_message(message.subspan(1)))
    give_up("its peer's mover sent a message that makes no sense");
}

void MoverDriver::say(Number kind, Bytes message) {
  if (message.empty() && kind != Number::none) return;
  outbox_.assign(1, static_cast<std::byte>(kind));
  outbox_.insert(outbox_.end(), message.begin(), message.end());
  is_taken_ = false;
}

// A pull that the protocol has given out must not be lost for want of memory.
std::size_t MoverDriver::room_bytes() {
  if (!has_opened_) return 0;
  listed_.reserve(listed_.size() + 1);
  ended_.reserve(started_ + listed_.size() + 1);
  std::size_t window_bytes = mover_->window_bytes();
  if (ahead_.size_bytes() > 0) window_bytes = std::min(window_bytes, ahead_.size_bytes());
  return window_bytes - std::min(window_bytes, listed_bytes_);
}

void MoverDriver::list(protocol::Pull& pull) noexcept {
  listed_.push_back(&pull);
  listed_bytes_ += pull.size_bytes;
  awaits_thread_.store(true, std::memory_order_relaxed);
}

// One that a fault holds up stands still, as a card's read would, until the protocol gives it up.
void MoverDriver::start_pulls() {
  while (!listed_.empty() && link_.admit_pull(listed_.front()->size_bytes)) {
    const protocol::Pull& pull = *listed_.front();
    if (!can_touch(pull.reads.front().to))
      return give_up("its mover cannot write to a GPU; bytes go by the lane from now on");
    const auto id = std::bit_cast<movers::PullId>(&pull);
    if (const Bytes early = ahead_.take(pull); !early.empty()) {
      mover_->early_reader()->start_with(early, id, pull.reads, pull.expires);
    } else {
      mover_->start(id, pull.reads, pull.expires);
    }
    ++started_;
    listed_bytes_ -= pull.size_bytes;
    listed_.erase(listed_.begin());
  }
}

std::size_t MoverDriver::collect_pulls() {
  std::array<movers::EndedPull, protocol::Pulls::kMost> ended;
  const std::size_t count = started_ > 0 ? mover_->poll(ended) : 0;
  started_ -= count;
  std::size_t pulled_bytes = 0;
  for (const auto& [id, ok] : std::span(ended).first(count)) {
    auto* const pull = std::bit_cast<protocol::Pull*>(id);
    ended_.push_back({pull, ok});
    pulled_bytes += ok ? pull->size_bytes : 0;
    if (!ok && mover_->stage() == Stage::open)
      failure_ = "a read of the peer's memory failed; the work is sent again";
  }
  awaits_thread_.store(!ended_.empty(), std::memory_order_relaxed);
  if (pulled_bytes > 0) context_.movers.count_pulled(pulled_bytes);
  return pulled_bytes;
}

void MoverDriver::give_up(std::string_view why) {
  failure_ = why;
  is_over_ = true;
}

MoverDriver::Stage MoverDriver::close() noexcept {
  awaits_thread_.store(false, std::memory_order_relaxed);
  if (!mover_) return Stage::closed;
  mover_->close();
  return mover_->stage();
}

void MoverDriver::back_off(Instant now) const noexcept {
  if (mover_) context_.movers.handle_lost(route(), joins_at_, now);
}

std::span<std::byte, movers::kScratchBytes> MoverDriver::scratch() {
  static_assert(movers::kScratchBytes <= 2 * lanes::kBatchBytes);
  return scratch_.of_this_thread().first<movers::kScratchBytes>();
}

bool MoverDriver::wait_for_peer(const std::function<void()>& call) {
  lanes::Scratch kept;  // The kernel may fill the thread's buffer after this connection has gone.
  std::ignore = kept.of_this_thread();
  is_waiting_for_peer_ = true;
  const bool was_made = Runner::wait_for_peer(call);
  is_waiting_for_peer_ = false;
  return was_made;
}

bool MoverDriver::give_up_if_left_behind() {
  if (is_waiting_for_peer_) give_up("a page of the peer's is slow; the work is sent again");
  return is_waiting_for_peer_;
}

}  // namespace stile::node
