// An inbox on a node of this process.
#include <fmt/core.h>

#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <mutex>

#include "handoff/inbox/release_book.hpp"
#include "handoff/inbox/slot_table.hpp"
#include "node/mutex.hpp"
#include "node/tally.hpp"
#include "os/pages.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"

namespace stile {
namespace handoff {
namespace {

/// A program may receive what is left once it has closed its inbox. Senders wait so long for that.
constexpr Duration kTimeToDrain = std::chrono::seconds(2);

class ServedStore final : public BlockStore, public CallHandler {
 public:
  /// What the region needs for as long as it lasts.
  struct Ground {
    std::optional<MappedPages> pages;
    Doorbell doorbell;
  };

  ServedStore(std::unique_ptr<Ground> ground, Region region, const InboxOptions& options)
      : ground_(std::move(ground)),
        doorbell_(*options.doorbell),
        region_(std::move(region)),
        table_(region_, options.slots, options.block_bytes),
        block_bytes_(options.block_bytes),
        occupants_(options.slots) {}

  [[nodiscard]] Status serve(Node& node, Persistence persistence) {
    checksum_ = persistence.checksum;
    is_persistent_ = static_cast<bool>(persistence.record);
    tally_ = node::Tally::of(node);
    book_ = ReleaseBook::of(node, occupants_.size());
    persistence.record = [this, record = std::move(persistence.record)](const Arrival& block) {
      book_->add(block.name);
      if (record && !record(block)) return false;
      occupant_at(block.offset) = {block.name, true};
      return true;
    };
    table_.persist(std::move(persistence));
    Result<Serving> serving = node.serve(Service::inbox, *this);
    if (!serving) {
      return fail(Errc::invalid_argument, "this node has an inbox already; close that one first");
    }
    serving_ = std::move(*serving);
    tally_->watch(this, [this] { return *status(); });
    return {};
  }

  CallResult handle(const Caller& caller, Bytes request) noexcept override {
    const std::optional<std::uint64_t> checksum = checksum_of(caller.address, request);
    const std::lock_guard lock(mutex_);
    const std::size_t ready = table_.ready();
    const CallResult result =
        table_.handle(caller.address, request, Instant::clock::now(), checksum);
    if (table_.ready() > ready) {
      count_untaken(1);
      must_ring_ = true;
    }
    return result;
  }
  Doorbell* doorbell_to_ring() noexcept override {
    return must_ring_.exchange(false) ? &doorbell_ : nullptr;
  }

  Result<Arrival> take() override {
    const std::lock_guard lock(mutex_);
    return readiness().map([this] {
      Arrival block = table_.take();
      count_untaken(-1);
      Occupant& occupant = occupant_at(block.offset);
      occupant.is_ready = false;
      if (is_draining_) book_->lose(occupant.name, kNever);
      return block;
    });
  }
  Status peek() override {
    const std::lock_guard lock(mutex_);
    return readiness();
  }
  void release(std::size_t offset) noexcept override {
    const std::lock_guard lock(mutex_);
    book_->release(occupant_at(offset).name);
    table_.release(offset, Instant::clock::now());
  }
  void abandon(std::size_t offset) noexcept override {
    const std::lock_guard lock(mutex_);
    book_->lose(occupant_at(offset).name, Instant());
    table_.release(offset, Instant::clock::now());
  }
  Result<InboxStatus> status() override {
    const std::lock_guard lock(mutex_);
    return table_.status();
  }

  // Commits end first, as they do when the node ends. So no block arrives after `closed` is given.
  std::size_t close() override {
    const std::lock_guard lock(closing_);
    serving_.reset();
    tally_->watch(this, nullptr);
    region_.revoke();  // This rings the doorbell.
    book_->linger();
    const std::lock_guard table_lock(mutex_);
    if (!std::exchange(is_draining_, true)) lose_ready(Instant::clock::now() + kTimeToDrain);
    return table_.ready();
  }

  void give_up() noexcept override {
    std::unique_lock lock(mutex_);
    const std::size_t count = table_.ready();
    if (count == 0) return;
    lose_ready(Instant());
    count_untaken(-static_cast<std::int64_t>(count));
    const Arrival oldest = table_.take();
    lock.unlock();
    const os::Uncancellable uncancellable;
    std::fprintf(
        stderr,
        "stile: an inbox is dropped with %zu confirmed blocks that nobody has received; the "
        "oldest has id %" PRIu64 "\n",
        count, oldest.id);
  }

  [[nodiscard]] std::span<std::byte> memory() const override { return region_.memory(); }
  [[nodiscard]] Doorbell& doorbell() const override { return doorbell_; }

 private:
  struct Occupant {
    BlockName name;
    bool is_ready = false;
  };

  [[nodiscard]] Occupant& occupant_at(std::size_t offset) {
    return occupants_[offset / block_bytes_];
  }
  void count_untaken(std::int64_t more) {
    if (!is_persistent_) tally_->add_untaken_blocks(more);
  }
  void lose_ready(Instant at) {
    for (const Occupant& each : occupants_) {
      if (each.is_ready) book_->lose(each.name, at);
    }
  }

  // If the slot changes hands meanwhile, so does its key, and the commit is refused.
  [[nodiscard]] std::optional<std::uint64_t> checksum_of(const Address& sender, Bytes request) {
    if (!checksum_) return std::nullopt;
    std::unique_lock lock(mutex_);
    const std::optional<ByteRange> block = table_.block_of(sender, request);
    lock.unlock();
    return block ? checksum_(memory().subspan(block->offset, block->size_bytes)) : std::nullopt;
  }

  [[nodiscard]] Status readiness() const {
    if (table_.ready() > 0) return {};
    if (!region_.is_revoked()) return fail(Errc::try_again);
    return fail(Errc::closed, "the inbox, or its node, has been closed");
  }

  const std::unique_ptr<Ground> ground_;
  Doorbell& doorbell_;
  Region region_;  // Its own key is told to nobody.
  decltype(Persistence::checksum) checksum_;
  std::atomic<bool> must_ring_{false};
  node::Mutex mutex_;
  SlotTable table_;
  const std::size_t block_bytes_;
  std::vector<Occupant> occupants_;  // The latest of each slot.
  bool is_persistent_ = false;
  bool is_draining_ = false;
  std::shared_ptr<ReleaseBook> book_;
  std::mutex closing_;
  std::optional<Serving> serving_;
  std::shared_ptr<node::Tally> tally_;
};

}  // namespace
}  // namespace handoff

Status InboxOptions::validate() const {
  if (slots == 0 || slots > kMostSlots) {
    return fail(Errc::invalid_argument,
                fmt::format("an inbox has 1 to {} slots, not {}", kMostSlots, slots));
  }
  if (block_bytes == 0 || block_bytes > kMostBlockBytes) {
    return fail(Errc::invalid_argument, fmt::format("an inbox's slots have 1 to {} bytes, not {}",
                                                    kMostBlockBytes, block_bytes));
  }
  if (!memory.empty() && memory.size() / block_bytes < slots) {
    return fail(Errc::invalid_argument,
                fmt::format("{} slots of {} bytes do not fit in the {} bytes of memory given",
                            slots, block_bytes, memory.size()));
  }
  return {};
}

Result<Inbox> Inbox::open(Node& node, const InboxOptions& options) {
  return handoff::open_store(node, options, {}).map([](auto store) {
    return Inbox(std::move(store));
  });
}

Result<std::shared_ptr<handoff::BlockStore>> handoff::open_store(Node& node,
                                                                 const InboxOptions& options,
                                                                 Persistence persistence) {
  if (const Status valid = options.validate(); !valid) return tl::unexpected(valid.error());
  const std::size_t size_bytes = options.slots * options.block_bytes;
  auto ground = std::make_unique<ServedStore::Ground>();
  InboxOptions whole = options;
  if (whole.doorbell == nullptr) whole.doorbell = &ground->doorbell;
  if (whole.memory.empty()) whole.memory = ground->pages.emplace(size_bytes, true).bytes();
  if (whole.memory.empty()) {
    return fail(Errc::system, fmt::format("cannot map {} bytes for an inbox", size_bytes));
  }
  auto region = node.register_region(whole.memory.first(size_bytes), Rights::write, whole.doorbell);
  if (!region) return tl::unexpected(region.error());
  auto store = std::make_shared<ServedStore>(std::move(ground), std::move(*region), whole);
  return store->serve(node, std::move(persistence)).map([&] {
    return std::shared_ptr<BlockStore>(store);
  });
}

}  // namespace stile
