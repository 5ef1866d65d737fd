#include "movers/verbs/rail.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "movers/close_watch.hpp"
#include "os/thread.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;
using namespace std::chrono_literals;

/// Enough to fill 400 Gbit/s over 80 µs.
constexpr std::size_t kMostWindowBytes = 4 << 20;
constexpr std::size_t kLeastWindowBytes = 64 << 10;
constexpr std::size_t kPortBytes = 4 * kMostWindowBytes;

constexpr Duration kFirstRetry = 200us;
constexpr Duration kLongestRetry = 100ms;

}  // namespace

Result<std::shared_ptr<Rail>> Rail::start(rdma::DeviceName name, RailSettings settings) try {
  return rdma::load_verbs().map(
      [&] { return std::make_shared<Rail>(std::move(name), std::move(settings)); });
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread for RDMA: {}", error.what()));
}

Rail::Rail(rdma::DeviceName name, RailSettings settings)
    : name_(std::move(name)),
      most_pairs_(settings.most_pairs),
      settings_(std::move(settings)),
      thread_(os::start_thread([this] { serve(); })) {}

Rail::~Rail() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
  // Its device's thread uses the mutex.
  if (const auto card = exposures_.card()) exposures_.let_go_of(*card);
}

Status Rail::try_out(const SocketAddress& local) {
  const Status outcome = attach(local).map([](const Port& /*port*/) {});
  note(outcome);
  return outcome || outcome.error().code() == Errc::try_again ? Status() : outcome;
}

// An exposure may keep the rail after its node has gone, and that node's memory is then reused.
void Rail::detach() {
  {
    const std::lock_guard waking(waking_);
    may_wake_ = false;
  }
  std::unique_lock lock(mutex_);
  is_detached_ = true;
  while (!members_.empty()) {
    const std::shared_ptr<Member> member = members_.front();
    lock.unlock();
    member->evict();
    lock.lock();
  }
  // In steps, so that a pause of the process does not use the time up.
  constexpr int kSteps = 20;
  for (int step = 0; step < kSteps && standing_ > 0; ++step)
    torn_down_.wait_for(lock, Duration(CloseWatch::kStuckAfter) / kSteps,
                        [&] { return standing_ == 0; });
  lock.unlock();
  const std::lock_guard news(news_mutex_);
  settings_.reset();
}

void Rail::wake(const std::function<void()>& call) {
  const std::shared_lock lock(waking_);
  if (may_wake_ && call) call();
}

void Rail::note(const Status& outcome) {
  const std::lock_guard lock(news_mutex_);
  failures_ += outcome ? 0 : 1;
  tell(outcome);
}

void Rail::note_failed_read(std::string_view why) {
  const std::lock_guard lock(news_mutex_);
  tell(fail(Errc::system, fmt::format("a READ failed, and its work is sent again: {}", why)));
}

void Rail::tell(const Status& outcome) {
  if (settings_ && !outcome &&
      (last_outcome_ || last_outcome_.error().message() != outcome.error().message()))
    settings_->report(outcome.error().message());
  last_outcome_ = outcome;
}

RdmaSnapshot Rail::snapshot() const {
  const std::lock_guard lock(news_mutex_);
  return {.device = device_text_,
          .fault = last_outcome_ ? "" : std::string(last_outcome_.error().message()),
          .connections = pairs_,
          .failed_setups = failures_,
          .sent_bytes = totals_.lent_bytes,
          .received_bytes = totals_.read_bytes,
          .copied_bytes = totals_.copied_bytes};
}

void Rail::enrol(const std::shared_ptr<Member>& member) {
  std::unique_lock lock(mutex_);
  member->place_ = members_.insert(members_.end(), member);
  ++standing_;
  const bool is_too_late = is_detached_;
  lock.unlock();
  if (is_too_late) member->evict();
}

void Rail::retire(const Member& member) noexcept {
  const std::lock_guard lock(mutex_);
  retired_.splice(retired_.end(), members_, member.place_);
  changed_.notify_one();
}

// One that finds no room asks again, by when the idle one has been destroyed.
Result<Rail::Port> Rail::claim_pair() {
  std::unique_lock news(news_mutex_);
  const std::optional<SocketAddress> local = settings_ ? settings_->local() : std::nullopt;
  news.unlock();
  if (!local) return fail(Errc::try_again, "the lane has no address");
  Result<Port> port = attach(*local);
  if (!port) return port;
  for (std::size_t pairs = pairs_; pairs < most_pairs_;) {
    if (pairs_.compare_exchange_weak(pairs, pairs + 1)) return port;
  }
  evict_longest_idle();
  return fail(
      Errc::try_again,
      fmt::format("the lane has {} queue pairs, which is all that it may; raise max_queue_pairs",
                  most_pairs_));
}

// A flap only takes the address's GID away for a while. Then no other card has it either, and this
// one is kept, with all that it has pinned.
Result<Rail::Port> Rail::attach(const SocketAddress& local) {
  const std::lock_guard lock(attaching_);
  std::shared_ptr<Card> card = exposures_.card();
  const auto find = [&] {
    return card && !card->device().is_lost() ? card->device().find(name_, local) : std::nullopt;
  };
  std::optional<rdma::Attachment> at = find();
  if (!at) {
    const auto opened = Card::open(name_, local, [this] {
      const std::lock_guard for_the_thread(mutex_);
      has_lost_a_card_ = true;
      changed_.notify_one();
    });
    if (!opened) return tl::unexpected(opened.error());
    if (at = find(); !at) {
      if (card) evict_users_of(*card);
      card = *opened;
      if (const Status moved = exposures_.move_to(card); !moved)
        return tl::unexpected(moved.error());
      at = find();
    }
  }
  if (!at) {
    if (card->device().is_lost()) exposures_.let_go_of(*card);
    return fail(Errc::try_again, fmt::format("{} has failed", card->device().name()));
  }
  const std::lock_guard news(news_mutex_);
  device_text_ = fmt::format("{}:{}", card->device().name(), at->port);
  return card->device().check_active(*at).map([&] { return Port{card, *at}; });
}

// Each retires as it is evicted, and so is not found again.
void Rail::evict_users_of(const Card& card) noexcept {
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto found =
        std::ranges::find_if(members_, [&](const auto& each) { return each->uses(card); });
    if (found == members_.end()) return;
    const std::shared_ptr<Member> member = *found;
    lock.unlock();
    member->evict();
  }
}

void Rail::evict_longest_idle() {
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::min_element(members_, {}, &Member::used_at);
  if (found == members_.end() || (*found)->used_at() > Instant::clock::now() - kIdleAfter) return;
  const std::shared_ptr<Member> member = *found;
  lock.unlock();
  member->evict();
}

std::size_t Rail::window_bytes() const {
  const std::size_t readers = std::max<std::size_t>(readers_.load(std::memory_order_relaxed), 1);
  return std::clamp(kPortBytes / readers, kLeastWindowBytes, kMostWindowBytes);
}

// A card's removal may wait until we have closed it, so its idle movers must not keep it open.
void Rail::serve() {
  const auto is_torn_down = [](const auto& member) { return member->tear_down(); };
  const auto has_news = [&] { return stopping_ || has_lost_a_card_ || !retired_.empty(); };
  Members lingering;
  Duration retry = kFirstRetry;
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (lingering.empty()) changed_.wait(lock, has_news);
    retry =
        changed_.wait_for(lock, retry, has_news) ? kFirstRetry : std::min(2 * retry, kLongestRetry);
    lingering.splice(lingering.begin(), retired_);
    const bool has_lost_a_card = std::exchange(has_lost_a_card_, false);
    lock.unlock();
    if (const auto card = exposures_.card(); has_lost_a_card && card && card->device().is_lost()) {
      evict_users_of(*card);
      exposures_.let_go_of(*card);
    }
    const std::size_t count = lingering.remove_if(is_torn_down);
    lock.lock();
    standing_ -= count;
    torn_down_.notify_all();
  }
  lingering.splice(lingering.begin(), retired_);
  lock.unlock();
  joiners_.stop();
  lingering.remove_if(is_torn_down);
}

}  // namespace stile::movers::verbs
