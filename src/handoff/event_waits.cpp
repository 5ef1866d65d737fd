#include "handoff/event_waits.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "memory/doubt.hpp"

namespace stile::handoff {
namespace {

constexpr Duration kProbeEvery = std::chrono::seconds(1);
constexpr memory::CopyId kProbe{0};

memory::CopyId id_of(const Job& job) {
  return std::bit_cast<memory::CopyId>(&job);
}

Error explain(Errc code) noexcept try {
  if (code == Errc::cancelled) return {code, "the transfer was cancelled before its event fired"};
  if (code != Errc::invalid_argument) return Error(code);
  return {code, "the transfer's event has been destroyed, or was recorded in a graph's capture"};
} catch (const std::exception&) {
  return Error(code);
}

}  // namespace

Result<EventWaits::Watcher*> EventWaits::watcher_for(int device, Duration deadline) {
  if (deadline == TransferOptions::kLeastDeadline && memory::is_in_doubt(device)) {
    return fail(Errc::device_failed,
                fmt::format("CUDA device {} has failed, or has hung and not caught up", device));
  }
  if (const auto known = watchers_.find(device); known != watchers_.end()) {
    Watcher& watcher = known->second;
    if (!watcher.copier->has_left() || watcher.waiting > 0) return &watcher;
  }
  auto started = memory::Copier::start(
      *memory::Driver::of_process(), device, [this] { doorbell_.ring(); },
      {.buffers = kMostForADevice + 1, .buffer_bytes = 1, .only_watches = true});
  if (!started) return tl::unexpected(started.error());
  return &watchers_.insert_or_assign(device, Watcher{std::move(*started)}).first->second;
}

Result<memory::Copier::Receipt> EventWaits::add(const std::shared_ptr<Job>& job, Feeder& feeder,
                                                void* event, bool is_own, Instant now) {
  const std::optional<int> device = job->pages.device();
  if (!device) {
    return fail(Errc::invalid_argument,
                "only a transfer with pages on a GPU can wait for an event");
  }
  const auto found = watcher_for(*device, job->deadline);
  if (!found) return tl::unexpected(found.error());
  Watcher& watcher = **found;
  if (watcher.waiting == kMostForADevice) {
    return fail(
        Errc::invalid_argument,
        fmt::format("at most {} transfers can wait for a device's events", kMostForADevice));
  }
  auto place = watcher.copier->take_buffer();
  if (!place) return tl::unexpected(place.error());

  watcher.timeout = watcher.waiting == 0 ? job->deadline : std::max(watcher.timeout, job->deadline);
  watcher.copier->set_timeout(watcher.timeout);

  // Nothing may be left to fail once the copy has been accepted.
  decltype(waiting_) entry{{id_of(*job), {job, &feeder, &watcher}}};
  if (waiting_.size() + 1 >= waiting_.bucket_count()) waiting_.reserve(2 * waiting_.size() + 2);
  return watcher.copier
      ->submit({.id = id_of(*job),
                .buffer = std::move(*place),
                .after = static_cast<memory::cuda::Event>(event),
                .may_be_recorded_again = !is_own})
      .map([&] {
        waiting_.merge(entry);
        if (watcher.waiting++ == 0) watcher.probe_at = now + kProbeEvery;
        feeder.expect_one();
        job->state = TransferState::held;
        return is_own ? memory::Copier::Receipt() : watcher.copier->receipt();
      });
}

// It is asked at each of the copier's ticks, which go on while anything waits.
void EventWaits::probe_if_due(Watcher& watcher, Instant now) noexcept try {
  if (watcher.waiting == 0 || watcher.is_probing || now < watcher.probe_at) return;
  watcher.probe_at = now + kProbeEvery;
  auto place = watcher.copier->take_buffer();
  watcher.is_probing = place && watcher.copier->submit({.id = kProbe, .buffer = std::move(*place)});
} catch (const std::bad_alloc&) {
  // The next will do.
}

void EventWaits::cancel(Job& job) {
  const auto found = waiting_.find(id_of(job));
  if (found == waiting_.end() || job.error) return;
  job.error = explain(Errc::cancelled);
  found->second.watcher->copier->cancel(found->first);
}

void EventWaits::cancel_all() {
  for (auto& [id, waiting] : waiting_) cancel(*waiting.job);
}

void EventWaits::hand_over(Waiting& waiting, Errc outcome, Instant now) noexcept {
  if (outcome != Errc::ok && !waiting.job->error) waiting.job->error = explain(outcome);
  waiting.job->state = TransferState::moving;
  waiting.feeder->add_expected(std::move(waiting.job), now);
}

Feeder* EventWaits::release_one(Instant now) noexcept {
  for (auto& [device, watcher] : watchers_) {
    probe_if_due(watcher, now);
    while (const std::optional<memory::EndedCopy> ended = watcher.copier->poll(now)) {
      if (ended->copy.id == kProbe) {
        watcher.is_probing = false;
        continue;
      }
      --watcher.waiting;
      const auto entry = waiting_.extract(ended->copy.id);
      hand_over(entry.mapped(), ended->code, now);
      return entry.mapped().feeder;
    }
  }
  return nullptr;
}

Instant EventWaits::deadline() const {
  Instant soonest = kNever;
  for (const auto& [device, watcher] : watchers_)
    soonest = std::min(soonest, watcher.copier->next_poll());
  return soonest;
}

void EventWaits::close(Instant now) noexcept {
  watchers_.clear();
  for (auto& [id, waiting] : waiting_) hand_over(waiting, Errc::cancelled, now);
  waiting_.clear();
}

}  // namespace stile::handoff
