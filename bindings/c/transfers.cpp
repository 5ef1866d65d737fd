#include "stile/transfers.hpp"

#include "boundary.hpp"
#include "objects.hpp"
#include "priority.hpp"

using namespace stile;
using namespace stile::c;

struct stile_pages {
  Pages pages;
};

struct stile_transfers {
  Transfers transfers;
};

struct stile_transfer {
  std::optional<Transfer> made;  // By the time it is handed out.

  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): see above.
  [[nodiscard]] const Transfer& get() const { return *made; }
};

static_assert(same(STILE_TRANSFER_MOVING, TransferState::moving) &&
              same(STILE_TRANSFER_HELD, TransferState::held) &&
              same(STILE_TRANSFER_RETRYING, TransferState::retrying) &&
              same(STILE_TRANSFER_DONE, TransferState::done));

namespace {

Result<PagePool> pool_of(const stile_page_pool& pool) {
  if ((pool.memory == nullptr) == (pool.remote == nullptr)) {
    return fail(Errc::invalid_argument, "a pool needs either `memory` or `remote`");
  }
  const PageLayout layout{pool.page_bytes, pool.stride_bytes};
  auto whole =
      pool.remote != nullptr
          ? PagePool::remote(remote(*pool.remote), pool.size_bytes, layout)
          : PagePool::local({static_cast<std::byte*>(pool.memory), pool.size_bytes}, layout);
  if (!whole || pool.slices == nullptr) return whole;
  const auto& [offset_bytes, size_bytes, stride_bytes, count] = *pool.slices;
  return whole->sliced({offset_bytes, size_bytes, stride_bytes, count});
}

Status start(decltype(&Transfers::push) call, Transfers& transfers, const char* peer,
             const Pages& from, const Pages& to, const stile_transfer_options* given,
             stile_transfer** out) {
  TransferOptions options;
  if (given != nullptr && given->notify != nullptr) {
    options.notify.emplace(static_cast<const std::byte*>(given->notify), given->notify_bytes);
  } else if (given != nullptr && given->notify_bytes != 0) {
    return fail(Errc::invalid_argument, "a notification is NULL, but its size is not 0");
  }
  if (given != nullptr && given->deadline_ns != 0) options.deadline = timeout(given->deadline_ns);
  if (given != nullptr) options.after = given->after;
  if (given != nullptr) options.priority = priority_of(given->priority);
  if (given != nullptr && given->label != nullptr) options.label = given->label;

  auto object = std::make_unique<stile_transfer>();  // First, so that a failure starts nothing.
  return Address::parse(peer)
      .and_then(
          [&](const Address& address) { return (transfers.*call)(address, from, to, options); })
      .map([&](Transfer&& transfer) {
        object->made = std::move(transfer);
        *out = object.release();
      });
}

}  // namespace

stile_status stile_pages_new(stile_pages** pages) {
  return guard({cleared(pages)}, [&] { return hand_out(Result<Pages>(), pages); });
}

void stile_pages_free(stile_pages* pages) {
  delete pages;
}

stile_status stile_pages_add_local(stile_pages* pages, void* memory, size_t size_bytes) {
  return guard({pages}, [&] {
    pages->pages.append(std::span(static_cast<std::byte*>(memory), size_bytes));
    return Status();
  });
}

stile_status stile_pages_add_remote(stile_pages* pages, stile_remote at, uint64_t size_bytes) {
  return guard({pages}, [&] {
    pages->pages.append(remote(at), size_bytes);
    return Status();
  });
}

stile_status stile_pages_add_indexed(stile_pages* pages, const stile_page_pool* pool,
                                     const void* indices, size_t count, size_t width_bytes,
                                     bool is_signed) {
  return guard({pages, pool}, [&] {
    const PageIndices view{indices, count, width_bytes, is_signed,
                           static_cast<std::ptrdiff_t>(width_bytes)};
    return pool_of(*pool)
        .and_then([&](const PagePool& described) { return described.pages(view); })
        .map([&](const Pages& more) { pages->pages.append(more); });
  });
}

stile_status stile_transfers_new(stile_node* node, stile_doorbell* doorbell,
                                 stile_transfers** transfers) {
  return guard({node, cleared(transfers)}, [&] {
    return hand_out(Result<Transfers>(Transfers(node->node, from_c(doorbell))), transfers);
  });
}

void stile_transfers_free(stile_transfers* transfers) {
  delete transfers;
}

stile_status stile_push(stile_transfers* transfers, const char* peer, const stile_pages* from,
                        const stile_pages* to, const stile_transfer_options* options,
                        stile_transfer** transfer) {
  return guard({transfers, peer, from, to, cleared(transfer)}, [&] {
    return start(&Transfers::push, transfers->transfers, peer, from->pages, to->pages, options,
                 transfer);
  });
}

stile_status stile_pull(stile_transfers* transfers, const char* peer, const stile_pages* from,
                        const stile_pages* to, const stile_transfer_options* options,
                        stile_transfer** transfer) {
  return guard({transfers, peer, from, to, cleared(transfer)}, [&] {
    return start(&Transfers::pull, transfers->transfers, peer, from->pages, to->pages, options,
                 transfer);
  });
}

stile_status stile_transfer_wait(const stile_transfer* transfer, int64_t timeout_ns) {
  return guard({transfer}, [&] {
    const Status outcome = transfer->get().wait(timeout(timeout_ns));
    const bool timed_out = !outcome && outcome.error().code() == Errc::try_again;
    return timed_out ? report_wait(false) : report(outcome);
  });
}

void stile_transfer_cancel(stile_transfer* transfer) {
  if (transfer != nullptr) transfer->get().cancel();
}

int stile_transfer_state(const stile_transfer* transfer) {
  return transfer != nullptr ? static_cast<int>(transfer->get().state()) : 0;
}

uint64_t stile_transfer_landed_bytes(const stile_transfer* transfer) {
  return transfer != nullptr ? transfer->get().landed_bytes() : 0;
}

stile_status stile_transfer_get_stats(const stile_transfer* transfer, stile_transfer_stats* stats) {
  static_assert(std::extent_v<decltype(stats->lane_bytes)> == kMaxLanes);
  return guard({transfer, stats}, [&] {
    const TransferStats own = transfer->get().stats();
    *stats = {.queued_ns = own.queued.count(),
              .held_ns = own.held.count(),
              .moving_ns = own.moving.count(),
              .retrying_ns = own.retrying.count(),
              .resent_bytes = own.resent_bytes,
              .lane_count = own.lane_bytes.size()};
    std::copy(own.lane_bytes.begin(), own.lane_bytes.end(), std::begin(stats->lane_bytes));
    return Status();
  });
}

void stile_transfer_free(stile_transfer* transfer) {
  delete transfer;
}
