#include "handoff/event_waits.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace stile::handoff {
namespace {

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

Result<memory::Copier*> EventWaits::watcher_for(int device) {
  if (const auto known = watchers_.find(device); known != watchers_.end()) {
    memory::Copier* const watcher = known->second.get();
    const auto is_its = [&](const auto& entry) { return entry.second.watcher == watcher; };
    if (!watcher->has_left() || std::ranges::any_of(waiting_, is_its)) return watcher;
  }
  auto started =
      memory::Copier::start(*memory::Driver::of_process(), device, [this] { doorbell_.ring(); },
                            {.buffers = kMostForADevice, .buffer_bytes = 1});
  if (!started) return tl::unexpected(started.error());
  return watchers_.insert_or_assign(device, std::move(*started)).first->second.get();
}

Status EventWaits::add(const std::shared_ptr<Job>& job, Feeder& feeder, void* event) {
  const std::optional<int> device = job->pages.device();
  if (!device) {
    return fail(Errc::invalid_argument,
                "only a transfer with pages on a GPU can wait for an event");
  }
  const auto watcher = watcher_for(*device);
  if (!watcher) return tl::unexpected(watcher.error());
  auto place = (*watcher)->take_buffer();
  if (!place && place.error().code() == Errc::try_again) {
    return fail(
        Errc::invalid_argument,
        fmt::format("at most {} transfers can wait for a device's events", kMostForADevice));
  }
  if (!place) return tl::unexpected(place.error());

  // Nothing may be left to fail once the copy has been accepted.
  decltype(waiting_) entry{{id_of(*job), {job, &feeder, *watcher}}};
  if (waiting_.size() + 1 >= waiting_.bucket_count()) waiting_.reserve(2 * waiting_.size() + 2);
  return (*watcher)
      ->submit({.id = id_of(*job),
                .buffer = std::move(*place),
                .after = static_cast<memory::cuda::Event>(event)})
      .map([&] {
        waiting_.merge(entry);
        feeder.expect_one();
        job->state = TransferState::held;
      });
}

void EventWaits::cancel(Job& job) {
  const auto found = waiting_.find(id_of(job));
  if (found == waiting_.end() || job.error) return;
  job.error = explain(Errc::cancelled);
  found->second.watcher->cancel(found->first);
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
  for (const auto& [device, watcher] : watchers_) {
    if (const std::optional<memory::EndedCopy> ended = watcher->poll(now)) {
      const auto entry = waiting_.extract(ended->copy.id);
      hand_over(entry.mapped(), ended->code, now);
      return entry.mapped().feeder;
    }
  }
  return nullptr;
}

Instant EventWaits::deadline() const {
  Instant soonest = kNever;
  for (const auto& [device, watcher] : watchers_) soonest = std::min(soonest, watcher->next_poll());
  return soonest;
}

void EventWaits::close(Instant now) noexcept {
  watchers_.clear();
  for (auto& [id, waiting] : waiting_) hand_over(waiting, Errc::cancelled, now);
  waiting_.clear();
}

}  // namespace stile::handoff
