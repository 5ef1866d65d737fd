#include "nixl/messenger.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <cstdio>

#include "values/text.hpp"
#include "values/thread.hpp"

namespace stile::nixl {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{50};

}  // namespace

void Messenger::Message::end(const Status& outcome) const {
  if (!receipt || receipt->done) return;
  receipt->outcome = outcome;
  receipt->done = true;
}

Messenger::Messenger(std::string sender, Transfers& transfers, Doorbell& doorbell,
                     std::chrono::nanoseconds deadline)
    : sender_(std::move(sender)),
      transfers_(transfers),
      doorbell_(doorbell),
      deadline_(deadline),
      thread_(values::start_thread([this] { run(); })) {}

Status Messenger::send(const std::shared_ptr<const Peer>& peer, std::string_view text) {
  Message message{peer, std::string(text)};
  const std::lock_guard lock(mutex_);
  if (closed_) return fail(Errc::closed, "the agent has been closed");
  Queue& queue = queue_for(peer);
  if (queue.cost_bytes + message.cost_bytes() > kMostQueuedBytes) {
    return fail(Errc::system, fmt::format("agent {} has yet to take {} MiB of notifications",
                                          values::quote(peer->name), kMostQueuedBytes >> 20));
  }
  queue.cost_bytes += queue.messages.emplace_back(std::move(message)).cost_bytes();
  if (queue.in_flight) return {};
  changed_.notify_all();
  doorbell_.ring();
  return {};
}

void Messenger::send_after(const Transfer& transfer, const std::shared_ptr<const Peer>& peer,
                           std::string_view text, std::shared_ptr<Receipt> receipt) {
  Message message{peer, std::string(text), std::move(receipt), transfer};
  const std::lock_guard lock(mutex_);
  if (closed_) return message.end(fail(Errc::cancelled, "the agent has been closed"));
  followers_.push_back(std::move(message));
  changed_.notify_all();
  doorbell_.ring();
}

void Messenger::flush(std::chrono::nanoseconds timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [this] { return queues_.empty() && followers_.empty(); });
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
        if (!sent) end_messages(queue, queue.end(), sent);
      }
      std::erase_if(queues_, [](const auto& each) {
        return each.second.messages.empty() && !each.second.in_flight;
      });
      if (queues_.empty()) changed_.notify_all();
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
  }
}

void Messenger::take_outcomes(Queue& queue) {
  if (queue.in_flight && queue.in_flight->done()) {
    const Status outcome = std::exchange(queue.in_flight, std::nullopt)->wait({});
    end_messages(queue, outcome ? queue.sent_end : queue.waited_end, outcome);
  }
  while (!queue.probes.empty() && queue.probes.front().transfer.done()) {
    const Probe& probe = queue.probes.front();
    if (const Status outcome = probe.transfer.wait({}); outcome) {
      queue.waited_end = std::max(queue.waited_end, probe.end);
    } else {
      end_messages(queue, probe.end, outcome);
    }
    queue.probes.pop_front();
  }
}

Status Messenger::send_next(Queue& queue) {
  if (queue.messages.empty()) return {};
  MessageWriter writer(sender_);
  std::uint64_t end = queue.first;
  std::size_t offset = end == queue.sent_end ? queue.sent_offset : 0;
  for (const Message& message : queue.messages) {
    if (writer.room_bytes() == 0) break;
    if (message.receipt && message.receipt->cancelled) {
      message.end(fail(Errc::cancelled, "the transfer was cancelled"));
    } else {
      offset += writer.add(message.text, offset);
      if (offset < message.text.size()) break;
    }
    offset = 0;
    ++end;
  }
  return notify(queue, writer).map([&](const Transfer& transfer) {
    queue.in_flight = transfer;
    queue.sent_end = end;
    queue.sent_offset = offset;
    queue.waited_end = queue.end();
  });
}

Status Messenger::send_probe(Queue& queue) {
  const std::uint64_t probed_end = queue.probes.empty() ? 0 : queue.probes.back().end;
  const bool has_new = queue.end() > std::max({queue.first, queue.waited_end, probed_end});
  if (!has_new || std::chrono::steady_clock::now() < queue.probe_at) return {};
  return notify(queue, MessageWriter(sender_)).map([&](const Transfer& transfer) {
    queue.probes.push_back({transfer, queue.end()});
  });
}

Result<Transfer> Messenger::notify(Queue& queue, const MessageWriter& writer) {
  queue.probe_at = std::chrono::steady_clock::now() + kProbeInterval;
  const TransferOptions options{.notify = std::as_bytes(std::span(writer.bytes())),
                                .deadline = deadline_};
  return transfers_.push(queue.peer->address, {}, {}, options);
}

void Messenger::end_messages(Queue& queue, std::uint64_t end, const Status& outcome) {
  std::size_t unheard = 0;
  for (; queue.first < end; ++queue.first) {
    const Message& message = queue.messages.front();
    message.end(outcome);
    if (!message.receipt) ++unheard;
    queue.cost_bytes -= message.cost_bytes();
    queue.messages.pop_front();
  }
  if (outcome || unheard == 0) return;
  complaints_ += fmt::format("stile: {} notification(s) to agent {} may not have arrived: {}\n",
                             unheard, values::quote(queue.peer->name), outcome.error().message());
}

}  // namespace stile::nixl
