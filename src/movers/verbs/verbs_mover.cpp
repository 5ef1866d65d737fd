#include "movers/verbs/verbs_mover.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "lanes/rdma/connecting.hpp"
#include "movers/close_watch.hpp"
#include "movers/verbs/reader.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;
using namespace std::chrono_literals;
using Stage = Mover::Stage;
using lanes::LinkParameters;

constexpr Duration kFirstRetry = 50ms;
constexpr Duration kLongestRetry = 2s;

/// All of a mover. It outlasts its Handle until its queue pairs have gone. The rail's joiners set
/// it up, one step at a time, and the rail's own thread tears it down once they have let go of it.
class VerbsMover final : public Rail::Member, rdma::Joiners::Job, rdma::CompletionListener {
 public:
  VerbsMover(Rail& rail, const Kind::Setting& setting)
      : rail_(rail), role_(setting.role), wake_(setting.wake), reader_(rail) {}

  [[nodiscard]] Stage stage() const {
    if (!is_closing_) return has_opened_ ? Stage::open : Stage::joining;
    if (!has_opened_ || is_torn_down_) return Stage::closed;
    return watch_.look();
  }

  [[nodiscard]] Bytes take_message() {
    if (has_opened_ && !has_unsent_) return {};
    const std::lock_guard lock(mutex_);
    if (role_ == Role::dialler && turn_ == Turn::resting && Instant::clock::now() >= retry_at_)
      call_a_joiner();
    if (!has_unsent_.exchange(false)) return {};
    sent_ = unsent_;
    turn_ = has_opened_ ? Turn::resting : Turn::peers;
    return std::as_bytes(std::span(sent_));
  }

  [[nodiscard]] Status handle_message(Bytes message) {
    const std::lock_guard lock(mutex_);
    const bool is_first = role_ == Role::listener && turn_ == Turn::resting && !has_opened_;
    if (message.size() != sizeof(LinkParameters) || (turn_ != Turn::peers && !is_first))
      return fail(Errc::invalid_argument, "the peer's mover sent a message that makes no sense");
    std::memcpy(peers_.emplace().data(), message.data(), message.size());
    call_a_joiner();
    return {};
  }

  [[nodiscard]] std::optional<Reference> lend(const Place& source) {
    if (stage() != Stage::open) return std::nullopt;
    const Bytes extent(source.start, source.stride.extent_of(source.size()));
    const std::optional<std::uint32_t> key = rail_.exposures().key_to_read(card_, extent);
    if (!key) return std::nullopt;
    used_at_.store(Instant::clock::now(), std::memory_order_relaxed);
    rail_.totals().lent_bytes.fetch_add(source.size(), std::memory_order_relaxed);
    return Reference{std::bit_cast<std::uint64_t>(source.start), *key, source.stride};
  }

  [[nodiscard]] std::size_t window_bytes() const {
    const std::size_t most_bytes = stage() == Stage::open ? rail_.window_bytes() : 0;
    return most_bytes - std::min(most_bytes, reader_.open_bytes());  // Only our caller changes it.
  }

  void start(PullId id, std::span<const Read> reads, Duration expires) {
    used_at_.store(Instant::clock::now(), std::memory_order_relaxed);
    const std::lock_guard lock(mutex_);
    reader_.add(id, reads, expires);
  }

  // Reads that were posted behind one that failed may still land. So no pull is said to have failed
  // until the queue pair has been destroyed.
  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) {
    const std::lock_guard lock(mutex_);
    if (is_torn_down_) return reader_.fail_all(ended);
    if (stage() != Stage::open) return 0;
    const std::size_t count = reader_.advance(equipment_, ended);
    if (reader_.has_failed()) {
      evict();
      if (const char* const why = reader_.cards_complaint()) rail_.note_failed_read(why);
    } else if (reader_.need() != Reader::Need::nothing && turn_ == Turn::resting) {
      call_a_joiner();
    }
    return count;
  }

  void close() noexcept {
    const std::lock_guard lock(wake_mutex_);
    wake_ = nullptr;
    begin_to_close();
  }

  void evict() noexcept override {
    const std::lock_guard lock(wake_mutex_);
    begin_to_close();
    rail_.wake(wake_);
  }

  [[nodiscard]] Instant used_at() const override { return used_at_; }
  [[nodiscard]] bool uses(const Card& card) const override { return card_ == &card; }

  bool tear_down() noexcept override {
    std::unique_lock lock(mutex_);  // After this, nobody calls a joiner or posts a read.
    reader_.stop();
    lock.unlock();
    if (!rail_.joiners().withdraw(*this) || !quieten()) return false;
    unequip();
    is_torn_down_ = true;
    handle_completion();
    return true;
  }

 private:
  /// Whose it is to take the next step.
  enum class Turn : std::uint8_t { resting, joiners, owners, peers };

  void handle_completion() noexcept override {
    const std::lock_guard lock(wake_mutex_);
    rail_.wake(wake_);
  }

  /// With `wake_mutex_` held.
  void begin_to_close() noexcept {
    if (is_closing_) return;
    watch_.begin();
    is_closing_ = true;
    rail_.retire(*this);
  }

  /// With `mutex_` held. One peer's setups take turns, so one that cannot be found has one thread.
  void call_a_joiner() {
    if (is_closing_) return;
    rail_.joiners().add(*this, peers_ ? rdma::gid_in(*peers_) : rdma::Gid());
    turn_ = Turn::joiners;
  }

  bool join() noexcept override try {
    const Status outcome = has_opened_ ? provide() : set_up();
    if (!outcome || has_opened_) rail_.note(outcome);
    if (equipment_.card && equipment_.card->device().is_lost()) evict();
    return outcome.has_value();
  } catch (const std::bad_alloc&) {
    evict();
    return false;
  }

  [[nodiscard]] Status set_up() {
    const bool is_answer = role_ == Role::dialler && peers_;
    const bool is_declined = is_answer && peers_ == LinkParameters();
    Status outcome = is_answer ? Status() : make_pair();
    if (outcome && peers_ && !is_declined) outcome = equipment_.pair->connect(*peers_);
    const bool has_pair = outcome && !is_declined;
    if (!has_pair) unequip();
    // The listener's is open by now, and would lend.
    if (!outcome && is_answer) evict();

    const std::lock_guard lock(mutex_);
    const bool speaks = role_ == Role::listener || (has_pair && !is_answer);
    if (speaks) unsent_ = has_pair ? equipment_.pair->parameters() : LinkParameters();
    turn_ = speaks ? Turn::owners : Turn::resting;
    if (!has_pair) {
      retry_at_ = Instant::clock::now() + retry_;
      retry_ = std::min(2 * retry_, kLongestRetry);
      peers_.reset();
    }
    has_unsent_ = speaks;
    const std::lock_guard unless_closing(wake_mutex_);
    has_opened_ = has_pair && peers_ && !is_closing_;
    rail_.wake(wake_);
    return outcome;
  }

  [[nodiscard]] Status make_pair() {
    Result<Rail::Port> port = rail_.claim_pair();
    if (!port) return tl::unexpected(port.error());
    at_ = port->at;
    card_ = port->card.get();
    used_at_ = Instant::clock::now();
    equipment_.card = std::move(port->card);
    has_claim_ = true;
    return ReadPair::make(*card_, at_, *this).map([&](std::unique_ptr<ReadPair> pair) {
      equipment_.pair = std::move(pair);
    });
  }

  [[nodiscard]] Status provide() {
    std::unique_lock lock(mutex_);
    const Reader::Need need = reader_.need();
    lock.unlock();
    const auto install = [&](auto& place, auto made) {
      lock.lock();
      turn_ = Turn::resting;
      return std::move(made).map([&](auto it) { place = std::move(it); });
    };
    const Card& card = *card_;
    Status outcome =
        need == Reader::Need::loop
            ? install(equipment_.loop, ReadPair::make_loop(card, at_, *this))
            : install(equipment_.buffer, card.device().lock_pages(Reader::kBufferBytes));
    outcome ? handle_completion() : evict();
    return outcome;
  }

  /// Whether the card has been seen to stop. One that has been lost may say so of anything, and its
  /// driver too. Then only the kernel can tell, by removing it, and may wait for us to let go.
  [[nodiscard]] bool quieten() noexcept try {
    if (!has_opened_) return true;
    if (last_entry_) return last_entry_->has_gone();
    const Card& card = *equipment_.card;
    const bool is_destroyed = equipment_.pair->destroy();
    if (!card.device().is_lost())
      return is_destroyed && (!equipment_.loop || reader_.settle(card, *equipment_.loop));
    last_entry_ = card.last_entry();
    unequip();
    return false;
  } catch (const std::bad_alloc&) {
    return false;
  }

  void unequip() noexcept {
    used_at_ = kNever;
    equipment_.pair.reset();
    equipment_.loop.reset();
    equipment_.buffer.reset();
    if (!has_opened_) card_ = nullptr;
    equipment_.card.reset();
    if (std::exchange(has_claim_, false)) rail_.release_pair();
  }

  Rail& rail_;
  const Role role_;
  std::atomic<const Card*> card_{nullptr};  // Once it is closing, good only for comparing.
  std::atomic<Instant> used_at_{kNever};
  std::atomic<bool> has_unsent_{false};
  std::atomic<bool> is_torn_down_{false};
  mutable CloseWatch watch_;

  std::mutex wake_mutex_;  // These three change under it.
  std::function<void()> wake_;
  std::atomic<bool> has_opened_{false};
  std::atomic<bool> is_closing_{false};

  std::mutex mutex_;  // It is held while bytes are copied into place.
  Turn turn_ = Turn::resting;
  Reader reader_;
  LinkParameters unsent_{};
  LinkParameters sent_{};
  Duration retry_ = kFirstRetry;
  Instant retry_at_{};

  // A joiner's while it has the turn, though what an open mover uses changes only under `mutex_`.
  std::optional<LinkParameters> peers_;
  rdma::Attachment at_;
  Equipment equipment_;
  bool has_claim_ = false;
  std::optional<rdma::Entry> last_entry_;  // Of a card that was lost.
};

class Handle final : public Mover {
 public:
  Handle(std::shared_ptr<Rail> rail, const Kind::Setting& setting)
      : rail_(std::move(rail)), mover_(std::make_shared<VerbsMover>(*rail_, setting)) {
    rail_->enrol(mover_);
  }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override { mover_->close(); }

  [[nodiscard]] Stage stage() const override { return mover_->stage(); }
  [[nodiscard]] Bytes take_message() override { return mover_->take_message(); }
  [[nodiscard]] Status handle_message(Bytes message) override {
    return mover_->handle_message(message);
  }
  [[nodiscard]] std::optional<Reference> lend(const Place& source) override {
    return mover_->lend(source);
  }
  [[nodiscard]] std::size_t window_bytes() const override { return mover_->window_bytes(); }
  void start(PullId id, std::span<const Read> reads, Duration expires) override {
    mover_->start(id, reads, expires);
  }
  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) override {
    return mover_->poll(ended);
  }
  void close() noexcept override { mover_->close(); }

 private:
  const std::shared_ptr<Rail> rail_;
  const std::shared_ptr<VerbsMover> mover_;
};

}  // namespace

std::unique_ptr<Mover> make_mover(std::shared_ptr<Rail> rail, const Kind::Setting& setting) {
  return std::make_unique<Handle>(std::move(rail), setting);
}

}  // namespace stile::movers::verbs
