#include "nixl/messenger.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <cstdio>

#include "nixl/messages.hpp"
#include "values/text.hpp"
#include "values/thread.hpp"

namespace stile::nixl {

void Messenger::Message::end(const Status& outcome) const {
  if (!receipt) return;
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
  Queue& queue = queues_[peer->address.incarnation];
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
  changed_.wait_for(lock, timeout, [this] { return queues_.empty(); });
}

void Messenger::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  std::call_once(joined_, [this] { thread_.join(); });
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
      for (auto& [incarnation, queue] : queues_) advance(queue);
      std::erase_if(queues_, [](const auto& each) { return each.second.messages.empty(); });
      if (queues_.empty()) changed_.notify_all();
      const std::string complaints = std::exchange(complaints_, {});
      const bool waits = has_work();
      lock.unlock();
      if (!complaints.empty()) std::fputs(complaints.c_str(), stderr);
      if (waits) doorbell_.wait(seen, std::chrono::hours(1));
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
    Queue& queue = queues_[message->peer->address.incarnation];
    queue.cost_bytes += message->cost_bytes();
    queue.messages.splice(queue.messages.end(), followers_, message);
  }
}

void Messenger::advance(Queue& queue) {
  if (queue.in_flight) {
    if (!queue.in_flight->done()) return;
    const Status outcome = std::exchange(queue.in_flight, std::nullopt)->wait({});
    // Those that have waited through the same silence fail with it.
    end_first(queue, outcome ? queue.ending : queue.waited, outcome);
  }
  if (queue.messages.empty()) return;
  if (const Status sent = send_next(queue); !sent) end_first(queue, queue.messages.size(), sent);
}

Status Messenger::send_next(Queue& queue) {
  MessageWriter writer(sender_);
  std::size_t ending = 0;
  std::size_t offset = queue.offset;
  for (const Message& message : queue.messages) {
    if (writer.room_bytes() == 0) break;
    offset += writer.add(message.text, offset);
    if (offset < message.text.size()) break;
    offset = 0;
    ++ending;
  }
  const TransferOptions options{std::as_bytes(std::span(writer.bytes())), deadline_};
  return transfers_.push(queue.messages.front().peer->address, {}, {}, options)
      .map([&](const Transfer& transfer) {
        queue.in_flight = transfer;
        queue.ending = ending;
        queue.offset = offset;
        queue.waited = queue.messages.size();
      });
}

void Messenger::end_first(Queue& queue, std::size_t count, const Status& outcome) {
  const std::shared_ptr<const Peer> peer = queue.messages.front().peer;
  std::size_t unheard = 0;
  for (; count > 0; --count) {
    const Message& message = queue.messages.front();
    message.end(outcome);
    if (!message.receipt) ++unheard;
    queue.cost_bytes -= message.cost_bytes();
    queue.messages.pop_front();
  }
  if (outcome) return;
  queue.offset = 0;
  if (unheard == 0) return;
  complaints_ += fmt::format("stile: {} notification(s) to agent {} may not have arrived: {}\n",
                             unheard, values::quote(peer->name), outcome.error().message());
}

}  // namespace stile::nixl
