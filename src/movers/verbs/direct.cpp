#include "movers/verbs/direct.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "movers/verbs/reader.hpp"

namespace stile::movers::verbs {
namespace {

using Stage = Mover::Stage;
using lanes::LinkParameters;

/// Enough to fill 400 Gbit/s over 80 µs.
constexpr std::size_t kWindowBytes = 4 << 20;
constexpr std::chrono::seconds kStuckAfter{2};

Bytes extent_of(const Place& place) {
  return {place.start, place.stride.extent_of(place.size())};
}

/// What a mover shares with its rail's thread, and with its device's. It outlasts the mover until
/// its queue pair has been destroyed. Each end sends its parameters once, or zeros to decline.
class Shared final : public Rail::Chore, public lanes::rdma::CompletionListener {
 public:
  Shared(Rail& its_rail, Role role, std::function<void()> wake)
      : rail(its_rail), reader(its_rail), role_(role), wake_(std::move(wake)) {}

  /// Does whatever has come to be due.
  void run() noexcept override {
    try {
      if (!is_over()) set_up();
      if (!is_over()) find_a_buffer();
    } catch (const std::bad_alloc&) {
      const std::lock_guard lock(mutex);
      has_failed = true;
    }
    if (is_over()) tear_down();
    handle_completion();
  }
  void handle_completion() noexcept override {
    const std::lock_guard lock(wake_mutex_);
    if (wake_) wake_();
  }
  /// True the first time.
  bool begin_to_close() {
    const std::lock_guard lock(wake_mutex_);
    wake_ = nullptr;
    Instant never = kNever;
    return closing_since.compare_exchange_strong(never, Instant::clock::now());
  }

  Rail& rail;
  std::atomic<bool> is_open{false};
  std::atomic<Instant> closing_since{kNever};
  std::atomic<bool> is_torn_down{false};

  std::mutex mutex;  // For the rest. It is held while bytes are copied into place.
  std::unique_ptr<ReadPair> pair;
  std::unique_ptr<lanes::rdma::LockedPages> buffer;
  Reader reader;
  std::optional<LinkParameters> peers;
  std::optional<LinkParameters> unsent;
  bool has_failed = false;

 private:
  [[nodiscard]] bool is_over() {
    const std::lock_guard lock(mutex);
    return has_failed || closing_since.load() != kNever;
  }

  void set_up() {
    std::unique_lock lock(mutex);
    const std::optional<LinkParameters> theirs = std::exchange(peers, std::nullopt);
    lock.unlock();
    const bool speaks = !std::exchange(has_begun_, true);
    const bool is_declined = theirs == LinkParameters();
    std::unique_ptr<ReadPair> made = speaks && !is_declined ? make_pair() : nullptr;
    ReadPair* const ours = speaks ? made.get() : pair.get();  // Only this thread changes it.
    const bool connects = ours != nullptr && theirs && !is_declined && ours->connect(*theirs);
    lock.lock();
    if (made) pair = std::move(made);
    const bool offers = ours != nullptr && (role_ == Role::dialler || connects);
    if (speaks) unsent = offers ? ours->parameters() : LinkParameters();
    if (connects) is_open = true;
    lock.unlock();
    if (theirs && !connects) release_pair();
  }

  std::unique_ptr<ReadPair> make_pair() {
    const auto at = rail.attachment();
    has_claim_ = at && rail.claim_pair();
    return has_claim_ ? ReadPair::make(rail.device(), *at, *this) : nullptr;
  }

  void find_a_buffer() {
    std::unique_lock lock(mutex);
    if (buffer || !reader.wants_a_buffer()) return;
    lock.unlock();
    auto locked = rail.device().lock_pages(Reader::kBufferBytes);
    lock.lock();
    has_failed |= !locked;
    if (locked) buffer = std::move(*locked);
  }

  void release_pair() {
    std::unique_lock lock(mutex);
    std::unique_ptr<ReadPair> doomed = std::move(pair);
    lock.unlock();
    doomed.reset();
    if (std::exchange(has_claim_, false)) rail.release_pair();
  }

  void tear_down() {
    release_pair();
    if (buffer) rail.device().give_back(std::move(buffer));
    is_torn_down = true;
  }

  const Role role_;
  bool has_begun_ = false;
  bool has_claim_ = false;
  std::mutex wake_mutex_;
  std::function<void()> wake_;
};

class VerbsMover final : public Mover {
 public:
  VerbsMover(std::shared_ptr<Rail> rail, const Kind::Setting& setting)
      : rail_(std::move(rail)),
        shared_(std::make_shared<Shared>(*rail_, setting.role, setting.wake)),
        last_chore_{shared_} {
    if (setting.role == Role::dialler) call_the_rail();
  }
  VerbsMover(const VerbsMover&) = delete;
  VerbsMover& operator=(const VerbsMover&) = delete;
  ~VerbsMover() override { close(); }

  [[nodiscard]] Stage stage() const override {
    const Instant since = shared_->closing_since;
    if (since == kNever) return shared_->is_open ? Stage::open : Stage::joining;
    if (shared_->is_torn_down) return Stage::closed;
    return Instant::clock::now() - since < kStuckAfter ? Stage::closing : Stage::stuck;
  }

  [[nodiscard]] Bytes take_message() override {
    if (has_spoken_) return {};
    const std::lock_guard lock(shared_->mutex);
    if (!shared_->unsent) return {};
    has_spoken_ = true;
    return std::as_bytes(std::span(*shared_->unsent));
  }

  [[nodiscard]] Status handle_message(Bytes message) override {
    if (message.size() != sizeof(LinkParameters) || std::exchange(has_heard_, true))
      return fail(Errc::invalid_argument, "the peer's mover sent a message that makes no sense");
    {
      const std::lock_guard lock(shared_->mutex);
      std::memcpy(shared_->peers.emplace().data(), message.data(), message.size());
    }
    call_the_rail();
    return {};
  }

  [[nodiscard]] std::optional<Reference> lend(const Place& source) override {
    const auto keys = stage() == Stage::open ? rail_->keys_for(extent_of(source)) : std::nullopt;
    if (!keys || !keys->remote) return std::nullopt;
    return Reference{std::bit_cast<std::uint64_t>(source.start), *keys->remote, source.stride};
  }

  [[nodiscard]] std::size_t window_bytes() const override {
    const std::size_t open_bytes = shared_->reader.open_bytes();  // Only our caller changes it.
    return stage() == Stage::open ? kWindowBytes - std::min(kWindowBytes, open_bytes) : 0;
  }

  void start(PullId id, std::span<const Read> reads, Duration expires) override {
    const std::lock_guard lock(shared_->mutex);
    shared_->reader.add(id, reads, expires);
  }

  // Reads that were posted behind one that failed may still land. So no pull is said to have failed
  // until the queue pair has been destroyed.
  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) override {
    Shared& shared = *shared_;
    const std::lock_guard lock(shared.mutex);
    if (shared.is_torn_down) return shared.reader.fail_all(ended);
    if (!shared.pair || shared.has_failed || stage() != Stage::open) return 0;
    const std::size_t count = shared.reader.advance(*shared.pair, shared.buffer.get(), ended);
    shared.has_failed = shared.reader.has_failed();
    if (shared.has_failed || (shared.reader.wants_a_buffer() && !std::exchange(has_asked_, true)))
      call_the_rail();
    return count;
  }

  void close() noexcept override {
    if (shared_->begin_to_close()) rail_->post(last_chore_, /*urgent=*/true);
  }

 private:
  void call_the_rail() {
    Rail::Chores chore{shared_};
    rail_->post(chore, /*urgent=*/shared_->is_open);
  }

  const std::shared_ptr<Rail> rail_;
  const std::shared_ptr<Shared> shared_;
  Rail::Chores last_chore_;
  bool has_spoken_ = false;
  bool has_heard_ = false;
  bool has_asked_ = false;  // For a buffer.
};

/// One range, on every rail.
class Exposure {
 public:
  Exposure() = default;
  Exposure(const Exposure&) = delete;
  Exposure& operator=(const Exposure&) = delete;
  ~Exposure() {
    for (const auto& [rail, place] : places_) rail->withdraw(place);
  }

  [[nodiscard]] Status add(const std::shared_ptr<Rail>& rail, MutableBytes memory, bool readable) {
    places_.reserve(places_.size() + 1);
    return rail->expose(memory, readable).map([&](auto at) { places_.emplace_back(rail, at); });
  }

 private:
  std::vector<std::pair<std::shared_ptr<Rail>, Rail::Exposures::iterator>> places_;
};

}  // namespace

// Every rail has the same exposures.
bool Direct::suits(const Place& place) const {
  const auto rail = std::ranges::find_if(rails_, [](const auto& each) { return each != nullptr; });
  return (*rail)->keys_for(extent_of(place)).has_value();
}

std::unique_ptr<Mover> Direct::make(const Setting& setting) const {
  return std::make_unique<VerbsMover>(rails_.at(setting.lane), setting);
}

Result<std::shared_ptr<void>> Direct::expose(MutableBytes memory, bool readable) const {
  const auto exposure = std::make_shared<Exposure>();
  for (const std::shared_ptr<Rail>& rail : rails_) {
    if (const Status added = rail ? exposure->add(rail, memory, readable) : Status(); !added)
      return tl::unexpected(added.error());
  }
  return exposure;
}

}  // namespace stile::movers::verbs
