// One transfer, as its peer's feeder sees it.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "handoff/device_outage.hpp"
#include "handoff/page_map.hpp"
#include "handoff/tallied_state.hpp"
#include "handoff/ticketing.hpp"
#include "stile/transfers.hpp"
#include "values/time.hpp"

namespace stile::handoff {

class Feeder;

// Its queues are intrusive, so that a transfer can be moved among them, or failed, with no memory.
using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
template <typename Tag>
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>, AutoUnlink>;
using MemberHook = ListHook<struct OfPeer>;  ///< Among its peer's unfinished transfers.
using QueueHook = ListHook<struct InLine>;   ///< In the backlog, or among the announcements.
using SizeHook = boost::intrusive::set_base_hook<AutoUnlink>;
/// Among those that are riding out an outage.
using ExpiryHook =
    boost::intrusive::set_base_hook<boost::intrusive::tag<struct Expiry>, AutoUnlink>;

struct Job : MemberHook, QueueHook, SizeHook, ExpiryHook {
  // For any thread.
  std::weak_ptr<Dispatcher> dispatcher;
  TalliedState state;
  std::atomic<std::uint64_t> landed_bytes{0};
  Doorbell doorbell;

  // Under the dispatcher's lock.
  /// Once it has one, no more of it is sent. Any thread may read it when the state is `done`.
  std::optional<Error> error;
  std::shared_ptr<Job> self;  ///< Until it is done.
  Feeder* feeder = nullptr;   ///< Likewise.
  std::uint64_t process = 0;  ///< The only one that it may go to, once that is known.
  PageMap pages;
  std::optional<std::vector<std::byte>> notification;  ///< Until it has arrived.
  std::uint64_t serial = 0;                            ///< Not 0 while that may have arrived.
  std::uint64_t fed_bytes = 0;
  std::size_t in_flight = 0;   ///< Batches and calls.
  bool in_doubt = false;       ///< Some of it failed, and may land until the endpoint is reset.
  bool is_expiring = false;    ///< It has failed, and only waits until none of it can land.
  bool is_barrier = false;     ///< It has no pages, and a quiesce() waits for it.
  bool is_gated = false;       ///< As in gate.hpp.
  bool device_failed = false;  ///< A copy of its pages may yet land.
  bool has_a_gap = false;      ///< A device failed a batch, so those behind that do not count.
  Priority priority = Priority::normal;
  bool is_by_port = false;  ///< Its address names no process.
  bool cancelled = false;
  bool abandoned = false;
  Doorbell* also_rung = nullptr;  ///< When it is done.
  std::unique_ptr<Ticketing> tickets;
  std::shared_ptr<stile::node::Ledger> ledger;  ///< For a pull, if this process has one.
  Instant barred_since = kNever;  ///< While a peer's copy into its pages keeps it waiting.
  DeviceOutage device_outage;
  Instant resume_at;  ///< While it is paused.
  Instant started_at;
  Duration deadline{};
  /// How much of the deadline is used up. During an outage, add Recovery::counted().
  Duration silence{};

  [[nodiscard]] std::uint64_t unfed_bytes() const { return pages.size_bytes() - fed_bytes; }
  [[nodiscard]] bool has_landed() const { return landed_bytes == pages.size_bytes(); }
  [[nodiscard]] bool is_push() const { return pages.direction() == Direction::push; }
  [[nodiscard]] bool writes_by_ticket() const { return tickets && is_push(); }
};

template <typename Hook>
using JobList = boost::intrusive::list<Job, boost::intrusive::base_hook<Hook>,
                                       boost::intrusive::constant_time_size<false>>;

/// `visit` may finish the job.
template <typename Visit>
void for_each(JobList<MemberHook>& jobs, const Visit& visit) {
  for (auto next = jobs.begin(); next != jobs.end();) visit(*next++);
}

/// A deadline may be the longest Duration there is, and this cannot overflow.
struct ExpiresSooner {
  bool operator()(const Job& a, const Job& b) const {
    return a.deadline - b.deadline < a.silence - b.silence;
  }
};
using JobsByExpiry = boost::intrusive::multiset<Job, boost::intrusive::base_hook<ExpiryHook>,
                                                boost::intrusive::compare<ExpiresSooner>,
                                                boost::intrusive::constant_time_size<false>>;

}  // namespace stile::handoff
