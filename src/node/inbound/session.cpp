#include "node/inbound/session.hpp"

#include "node/devices/landing_copies.hpp"
#include "node/inbound/inbound_connection.hpp"
#include "os/boot_time.hpp"
#include "os/timely.hpp"

namespace stile::node {
namespace {

/// Many times what any work under the lock takes, unless it has met a page that is slow to come.
constexpr std::chrono::milliseconds kLongestWait{20};

/// Longer than a holder is kept from its core. A replacement that is put off replaces no dead
/// connection.
constexpr std::chrono::milliseconds kPleadAfter{250};

/// What a session's lanes take, and its entries in the node's tables.
constexpr std::size_t kEntriesBytes = 1 << 10;

}  // namespace

Session::Session(Context& context, protocol::SessionId id, std::uint64_t number,
                 const SocketAddress& peer, const SocketAddress& source)
    : context_(context),
      id_(id),
      peer_(peer),
      regions_(*context.regions, this),
      staging_(*context.staging, peer, source.ip),
      calls_(*context.services, *context.notifications, number),
      target_({context.incarnation, regions_, staging_, *this, calls_, *this}, id, context.tuning),
      health_(context.news, context.ports.states()->ports, peer) {}

Session::Access::Access(Session& session, const protocol::TargetChannel* running, bool* woken)
    : session_(session), running_(running), woken_(woken) {
  if (!session_.lock_unless_stuck()) throw HeldUp();
  session_.begin_turn();
}

bool Session::lock_unless_stuck() const {
  if (mutex_.try_lock()) return true;
  // One wait is enough to find out that this holder is stuck.
  const std::uint32_t turn = turn_.load(std::memory_order_relaxed);
  if (stuck_turn_ == turn) return false;
  if (mutex_.try_lock_for(kLongestWait)) return true;
  stuck_since_ = clock_now();
  stuck_turn_ = turn;
  return false;
}

// At its start, since a verdict on an earlier holder must not pass to this one.
void Session::begin_turn() const {
  turn_.store(turn_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

bool Session::has_long_been_stuck() const {
  return stuck_turn_ == turn_.load(std::memory_order_relaxed) &&
         clock_now() - stuck_since_.load() >= kPleadAfter;
}

Session::Access::~Access() {
  if (unwinding_) session_.target_.abandon();
  while (protocol::Landing* landing = session_.target_.poll_landing())
    begin_landing(session_.target_, *landing, session_);
  if (session_.welcome_waits_since_.load(std::memory_order_relaxed) != kNever &&
      !session_.target_.earlier_era_uses_regions()) {
    session_.welcome_waits_since_ = kNever;
  }
  Signals signals;
  while (protocol::TargetChannel* channel = session_.target_.poll_wakeup()) {
    if (channel == running_) {
      *woken_ = true;
    } else {
      static_cast<InboundConnection*>(channel->driver)->wake(&signals);
    }
  }
  Registration* const signalled = session_.regions_.take_signalled();
  NotificationQueue* const notified =
      session_.calls_.take_news() ? session_.context_.notifications.get() : nullptr;
  const Services::DueRing ring = session_.calls_.take_ring();
  session_.mutex_.unlock();
  signals.send();
  if (signalled != nullptr) signalled->unpin(true);
  if (notified != nullptr) notified->announce();
}

void Session::Access::note_hello(Instant now) const {
  if (session_.welcome_waits_since_.load() == kNever) session_.welcome_waits_since_ = now;
}

void Session::Access::watch_origin(Instant now) const {
  if (session_.watched_until_.exchange(now + OriginWatch::kTerm) <= now)
    session_.target_.wake_all();
}

void Session::Access::count_if_departed() const {
  const protocol::Target& target = session_.target_;
  const std::size_t bytes =
      target.has_channels() ? 0 : sizeof session_ + kEntriesBytes + target.remembered_bytes();
  session_.context_.roster.departed_bytes() += bytes - session_.departed_bytes_.exchange(bytes);
}

std::size_t Session::unread_bytes(const protocol::TargetChannel& channel) {
  return static_cast<const InboundConnection*>(channel.driver)->unread_bytes();
}

// Not the one whose get holds the thread up. That get would hold up any other thread too.
bool Session::is_neglected(const protocol::TargetChannel& channel) {
  if (channel.copying) return false;
  return static_cast<const InboundConnection*>(channel.driver)->thread()->is_stuck(clock_now());
}

protocol::Lender* Session::lender(const protocol::TargetChannel& channel) {
  const auto* connection = static_cast<const InboundConnection*>(channel.driver);
  return connection != nullptr ? connection->lender() : nullptr;
}

bool Session::has_ended_pulls(const protocol::TargetChannel& channel) {
  return static_cast<const InboundConnection*>(channel.driver)->has_ended_pulls();
}

protocol::Incast* Session::incast(const protocol::TargetChannel& channel) {
  const auto* connection = static_cast<const InboundConnection*>(channel.driver);
  return connection != nullptr ? &connection->incast() : nullptr;
}

protocol::CreditLink Session::credit_link(const protocol::TargetChannel& channel) {
  auto* const connection = static_cast<InboundConnection*>(channel.driver);
  return connection != nullptr ? connection->credit_link() : protocol::CreditLink();
}

Duration Session::boot_time() {
  return os::boot_time();
}

std::size_t Session::copy_before(Duration deadline, Bytes from, std::byte* to) {
  return os::copy_before(deadline, from, to);
}

std::optional<std::uint64_t> Session::update_before(Duration deadline, MutableBytes word,
                                                    const os::Update& change) {
  return os::update_before(deadline, word, change);
}

std::shared_ptr<CopyClient> Session::share() {
  return {shared_from_this(), this};
}

void Session::handle_copy(memory::EndedCopy& ended) {
  release_pins(ended);
  const Access locked(*this);
  end_landing(target_, ended);
}

void Session::handle_free_buffer() {
  Access(*this)->handle_free_buffer();
}

// Every later hello repeats the cutoff. Once it has been met, a sibling that is held up by a slow
// page must not hold those up too.
void Session::collect_debt(const lanes::PublicKey& node, const protocol::wire::Hello& hello) {
  const auto has_collected = [&](const auto& session) {
    return session->collected_ >= hello.cutoff;
  };
  if (has_collected(this)) return;
  context_.roster.session_ids().recall_reservations(OriginId{.node = node}.group());
  const auto sessions = context_.roster.sessions_of(node);
  if (std::ranges::none_of(sessions, has_collected)) {
    if (debt_waits_since_.load() == kNever) debt_waits_since_ = clock_now();
    for (const auto& each : sessions) {
      if (!Access(*each)->shut_out(hello.cutoff)) throw HeldUp();
    }
  }
  for (const auto& each : sessions) {
    if (!has_collected(each)) each->collected_ = hello.cutoff;
    each->debt_waits_since_ = kNever;
  }
}

// The welcome of a new era would say that nothing older can still land. But a hello that names the
// session is of an era that has been welcomed already, so this one says only that we are alive.
// Any other has to be told that it is not welcomed yet.
std::optional<protocol::wire::Welcome> Session::plead_busy(const protocol::wire::Hello& hello,
                                                           bool was_held_up) const {
  const bool is_ours = hello.incarnation == context_.incarnation;
  const bool was_welcomed = is_ours && hello.session == id_;
  const bool is_new = hello.session == protocol::SessionId::unknown &&
                      (is_ours || hello.incarnation == protocol::Incarnation::unknown);
  if (hello.stream != 0 || !(was_welcomed || is_new)) return std::nullopt;
  const bool would_wait = is_new && welcome_waits_since_.load() <= clock_now() - kPleadAfter;
  const bool is_stuck =
      has_long_been_stuck() || debt_waits_since_.load() <= clock_now() - kPleadAfter;
  if (!would_wait && !(was_held_up && is_stuck)) return std::nullopt;
  return protocol::wire::Welcome{
      .incarnation = context_.incarnation,
      .session = id_,
      .verdict = protocol::wire::Verdict::welcome_but_busy,
      .put_off = is_new ? protocol::wire::kPutOffUnwelcomed : std::uint8_t{1},
      .clock = os::boot_time()};
}

bool Session::has_hung_put() {
  const std::lock_guard lock(mutex_);
  return target_.has_hung_put();
}

std::optional<Address> Session::caller() const {
  if (!lock_unless_stuck()) return std::nullopt;
  const std::lock_guard lock(mutex_, std::adopt_lock);
  return calls_.caller();
}

Session::Figures Session::describe() const {
  bool is_locked = lock_unless_stuck();
  while (!is_locked && !has_long_been_stuck())
    is_locked = mutex_.try_lock_for(kLongestWait) || lock_unless_stuck();
  Described now{.snapshot = {.id = calls_.session(), .peer = peer_}};
  if (!is_locked) {
    const std::lock_guard lock(context_.roster.described_mutex());
    if (described_) now = *described_;
    return {std::move(now.snapshot), now.counts.among_all()};
  }
  const std::lock_guard own(mutex_, std::adopt_lock);
  begin_turn();
  target_.describe(now.snapshot);
  health_.describe(now.snapshot, clock_now());
  now.counts = target_.counts();
  auto copy = std::make_unique<Described>(now);
  const std::lock_guard lock(context_.roster.described_mutex());
  described_.swap(copy);
  return {std::move(now.snapshot), now.counts.among_all()};
}

}  // namespace stile::node
