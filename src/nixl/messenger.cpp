#include "nixl/messenger.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <cstdio>

#include "os/thread.hpp"
#include "values/text.hpp"

namespace stile::nixl {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{50};

}  // namespace

void Messenger::Message::end(const Status& outcome) {
  const node::Commitment until_told = std::move(commitment);
  if (std::exchange(has_ended, true) || !receipt) return;
  receipt->outcome = outcome;
  receipt->done = true;
  if (receipt->doorbell != nullptr) receipt->doorbell->ring();
}

Messenger::Messenger(const Node& node, std::string sender, Transfers& transfers, Doorbell& doorbell,
                     std::chrono::nanoseconds deadline, std::chrono::nanoseconds lone_deadline)
    : commitments_(node::Commitments::of(node)),
      sender_(std::move(sender)),
      transfers_(transfers),
      doorbell_(doorbell),
      deadline_(deadline),
      lone_deadline_(std::max(deadline, lone_deadline)),
      thread_(os::start_thread([this] { run(); })) {}

Status Messenger::send(const std::shared_ptr<const Peer>& peer, std::string_view text) {
  Message message{peer, std::string(text)};
  const std::lock_guard lock(mutex_);
  if (closed_) return fail(Errc::closed, "the agent has been closed");
  if (auto loss = losses_.extract(peer->name)) return tl::unexpected(loss.mapped());
  auto commitment = commitments_->accept(peer->address.incarnation, peer->address);
  if (!commitment) return tl::unexpected(commitment.error());
  message.commitment = std::move(*commitment);
  if (Status whole = give_up_predecessors(*peer); !whole) return whole;
  Queue& queue = queue_for(peer);
  queue.peer = peer;  // It may have been added again, by another address.
  queue.is_given_up = false;
  if (queue.cost_bytes + message.cost_bytes() > kMostQueuedBytes) {
    return fail(Errc::system, fmt::format("agent {} has yet to take {} MiB of notifications",
                                          values::quote(peer->name), kMostQueuedBytes >> 20));
  }
  message.serial = ++last_serial_;
  queue.joined_at = Clock::now();
  queue.cost_bytes += queue.messages.emplace_back(std::move(message)).cost_bytes();
  if (queue.in_flight) return {};
  changed_.notify_all();
  doorbell_.ring();
  return {};
}

void Messenger::send_after(Transfer transfer, const std::shared_ptr<const Peer>& peer,
                           std::string_view text, std::shared_ptr<Receipt> receipt) {
  Message message{peer, std::string(text), std::move(receipt), std::move(transfer),
                  commitments_->extend(peer->address.incarnation)};
  const std::lock_guard lock(mutex_);
  if (closed_) return message.end(fail(Errc::cancelled, "the agent has been closed"));
  message.serial = ++last_serial_;
  followers_.push_back(std::move(message));
  changed_.notify_all();
  doorbell_.ring();
}

Status Messenger::take_losses() {
  const std::lock_guard lock(mutex_);
  const auto losses = std::exchange(losses_, {});
  return losses.empty() ? Status() : tl::unexpected(losses.begin()->second);
}

void Messenger::wait(std::chrono::nanoseconds standstill, const IsInterrupted& is_interrupted) {
  wait(standstill, {}, is_interrupted);
}

void Messenger::wait(std::chrono::nanoseconds standstill, std::chrono::nanoseconds patience,
                     const IsInterrupted& is_interrupted) {
  std::unique_lock lock(mutex_);
  // Other threads may never stop sending.
  const auto is_awaited = [last = last_serial_](const Message& each) {
    return each.serial <= last && !each.has_ended;
  };
  const auto began_at = Clock::now();
  for (auto ask_at = began_at;;) {
    auto until = std::ranges::any_of(followers_, is_awaited) ? began_at + standstill : began_at;
    for (const auto& [incarnation, queue] : queues_) {
      if (std::ranges::none_of(queue.messages, is_awaited)) continue;
      const auto tried_from = std::max(queue.moved_at, std::min(queue.joined_at, began_at));
      until =
          std::max({until, std::max(queue.moved_at, began_at) + standstill, tried_from + patience});
    }
    if (Clock::now() >= until) return;
    changed_.wait_until(lock, std::min(until, ask_at));
    if (Clock::now() < ask_at) continue;
    lock.unlock();
    if (is_interrupted && is_interrupted()) return;
    lock.lock();
    ask_at = Clock::now() + kInterruptInterval;
  }
}

void Messenger::flush(const IsInterrupted& is_interrupted) {
  wait(TransferOptions::kLeastDeadline, deadline_, is_interrupted);
  std::unique_lock lock(mutex_);
  try {
    for (auto& [incarnation, queue] : queues_) {
      lose_lone_messages(queue, {Errc::cancelled, "this agent ended before they were taken"});
    }
  } catch (const std::bad_alloc&) {
    return;  // They are left for close().
  }
  const std::string complaints = std::exchange(complaints_, {});
  lock.unlock();
  std::fputs(complaints.c_str(), stderr);
}

bool Messenger::awaits_a_peer() {
  const std::lock_guard lock(mutex_);
  for (const auto& [incarnation, queue] : queues_) {
    bool is_outwaited = false;
    for (const Message& each : queue.messages) {
      if (each.has_ended) continue;
      is_outwaited = is_outwaited || each.is_logged;
      if (each.receipt || !is_outwaited) return true;
    }
  }
  return false;
}

void Messenger::log_waiting() {
  std::unique_lock lock(mutex_);
  for (auto& [incarnation, queue] : queues_) {
    std::size_t count = 0;
    for (Message& each : queue.messages) {
      if (!each.receipt && !each.has_ended && !std::exchange(each.is_logged, true)) ++count;
    }
    if (count == 0) continue;
    complaints_ +=
        fmt::format("stile: {} notification(s) to agent {} may be lost if this process ends now\n",
                    count, values::quote(queue.peer->name));
  }
  const std::string complaints = std::exchange(complaints_, {});
  lock.unlock();
  std::fputs(complaints.c_str(), stderr);
}

void Messenger::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  std::call_once(joined_, [this] { thread_.join(); });
}

Messenger::Queue& Messenger::queue_for(const std::shared_ptr<const Peer>& peer) {
  return queues_.try_emplace(peer->address.incarnation, Queue{peer}).first->second;
}

// They are still tried, since that process may live.
Status Messenger::give_up_predecessors(const Peer& peer) {
  const auto waits = [](const Message& each) { return !each.receipt && !each.has_ended; };
  for (auto& [incarnation, queue] : queues_) {
    if (incarnation == peer.address.incarnation || queue.is_given_up ||
        queue.peer->name != peer.name || std::ranges::none_of(queue.messages, waits)) {
      continue;
    }
    Status doubt = fail(Errc::peer_restarted,
                        fmt::format("earlier notifications to agent {} may not have arrived: they "
                                    "were for the process that had its name before",
                                    values::quote(peer.name)));
    queue.is_given_up = true;
    return doubt;
  }
  return {};
}

void Messenger::run() {
  ::pthread_setname_np(::pthread_self(), "stile-nixl");
  const auto has_work = [this] { return !queues_.empty() || !followers_.empty(); };
  for (;;) {
    try {
      // With nothing to send it ignores the doorbell, which every transfer rings.
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return closed_ || has_work(); });
      if (!has_work()) return;
      const std::uint32_t seen = doorbell_.rings();
      release_followers();
      for (auto& [incarnation, queue] : queues_) {
        take_outcomes(queue);
        const Status sent = queue.in_flight ? send_probe(queue) : send_next(queue);
        if (sent) continue;
        end_messages(queue, false, queue.end(), sent);
        lose_lone_messages(queue, sent.error());
      }
      std::erase_if(queues_, [](const auto& each) {
        return each.second.messages.empty() && !each.second.in_flight;
      });
      changed_.notify_all();
      const std::string complaints = std::exchange(complaints_, {});
      const bool waits = has_work();
      lock.unlock();
      if (!complaints.empty()) std::fputs(complaints.c_str(), stderr);
      if (waits) doorbell_.wait(seen, kProbeInterval);
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));  // Each step can be repeated.
    }
  }
}

void Messenger::release_followers() {
  for (auto next = followers_.begin(); next != followers_.end();) {
    const auto message = next++;
    if (!message->after->done()) continue;
    if (const Status outcome = message->after->wait({}); !outcome) {
      message->end(outcome);
      followers_.erase(message);
      continue;
    }
    Queue& queue = queue_for(message->peer);
    queue.cost_bytes += message->cost_bytes();
    queue.messages.splice(queue.messages.end(), followers_, message);
    queue.receipts_end = queue.end();
    queue.joined_at = Clock::now();
  }
}

void Messenger::take_outcomes(Queue& queue) {
  if (queue.in_flight && queue.in_flight->done()) {
    const Status outcome = queue.in_flight->wait({});
    if (outcome) queue.moved_at = Clock::now();
    if (!outcome && queue.is_lone) {
      lose_lone_messages(queue, outcome.error());
    } else {
      end_messages(queue, queue.is_lone, outcome ? queue.sent_end : queue.waited_end, outcome);
    }
    queue.in_flight.reset();
  }
  while (!queue.probes.empty() && queue.probes.front().transfer.done()) {
    const Probe& probe = queue.probes.front();
    const Status outcome = probe.transfer.wait({});
    if (!outcome) end_messages(queue, false, probe.end, outcome);
    // What is in flight now times their silence, if it has their deadline.
    if (!outcome || !queue.is_lone) queue.waited_end = std::max(queue.waited_end, probe.end);
    queue.probes.pop_front();
  }
}

Status Messenger::send_next(Queue& queue) {
  if (queue.messages.empty()) return {};
  MessageWriter writer(sender_);
  const bool is_lone = !queue.messages.front().receipt;
  std::uint64_t end = queue.first;
  std::size_t offset = end == queue.sent_end ? queue.sent_offset : 0;
  for (Message& message : queue.messages) {
    if (message.receipt && message.receipt->cancelled) {
      message.end(fail(Errc::cancelled, "the transfer was cancelled"));
    }
    if (!message.has_ended) {
      if (writer.room_bytes() == 0 || is_lone != !message.receipt) break;
      offset += writer.add(message.text, offset);
      if (offset < message.text.size()) break;
    }
    offset = 0;
    ++end;
  }
  return notify(queue, writer, is_lone ? lone_deadline_ : deadline_).map([&](const Transfer& sent) {
    queue.in_flight = sent;
    queue.is_lone = is_lone;
    queue.sent_end = end;
    queue.sent_offset = offset;
    queue.waited_end = is_lone ? 0 : queue.end();
  });
}

Status Messenger::send_probe(Queue& queue) {
  const std::uint64_t probed_end = queue.probes.empty() ? 0 : queue.probes.back().end;
  const bool has_new = queue.receipts_end > std::max({queue.first, queue.waited_end, probed_end});
  if (!has_new || Clock::now() < queue.probe_at) return {};
  return notify(queue, MessageWriter(sender_), deadline_).map([&](const Transfer& transfer) {
    queue.probes.push_back({transfer, queue.end()});
  });
}

Result<Transfer> Messenger::notify(Queue& queue, const MessageWriter& writer,
                                   std::chrono::nanoseconds deadline) {
  queue.probe_at = Clock::now() + kProbeInterval;
  const TransferOptions options{.notify = std::as_bytes(std::span(writer.bytes())),
                                .deadline = deadline};
  const node::AcceptedStep step;
  return transfers_.push(queue.peer->address, {}, {}, options);
}

void Messenger::end_messages(Queue& queue, bool lone, std::uint64_t end, const Status& outcome) {
  auto message = queue.messages.begin();
  for (std::uint64_t number = queue.first; number < end; ++number, ++message) {
    if (lone != !message->receipt) continue;
    message->end(outcome);
    queue.cost_bytes -= std::exchange(message->text, {}).size();
  }
  for (; !queue.messages.empty() && queue.messages.front().has_ended; ++queue.first) {
    queue.cost_bytes -= queue.messages.front().cost_bytes();
    queue.messages.pop_front();
  }
}

void Messenger::lose_lone_messages(Queue& queue, const Error& error) {
  const auto count = std::ranges::count_if(
      queue.messages, [](const Message& each) { return !each.receipt && !each.has_ended; });
  if (count == 0) return;
  const std::string text = fmt::format("{} notification(s) to agent {} may not have arrived: {}",
                                       count, values::quote(queue.peer->name), error.message());
  if (!queue.is_given_up) losses_.try_emplace(queue.peer->name, error.code(), text);
  complaints_ += fmt::format("stile: {}\n", text);
  end_messages(queue, true, queue.end(), tl::unexpected(error));
}

}  // namespace stile::nixl
