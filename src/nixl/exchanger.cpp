#include "nixl/exchanger.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <cstdio>

#include "nixl/packing.hpp"
#include "os/thread.hpp"
#include "values/text.hpp"

namespace stile::nixl {
namespace {

using namespace std::chrono_literals;

/// Most metadata fits the first round, and a listener with no room refuses all of that.
constexpr std::size_t kFirstCalls = 16;
constexpr std::size_t kMostCalls = 256;
constexpr auto kPause = 20ms;

std::string_view meaning(Errc refusal) {
  switch (refusal) {
    case Errc::access_denied:
      return "it knows this name as another process, which it must remove first, or it has newer "
             "metadata";
    case Errc::peer_failed:
      return "this agent listens only on loopback; give it lanes with STILE_HOST or STILE_CONFIG";
    case Errc::not_found:
      return "that port is not an agent's listener";
    case Errc::out_of_bounds:
      return "its metadata has over 4 MiB";
    case Errc::system:
      return "it has too many peers";
    default:
      return describe(refusal);
  }
}

}  // namespace

Status Exchanger::send(std::string_view listener, std::string metadata) {
  if (metadata.size() > kMaxExchangedBytes) {
    return fail(Errc::invalid_argument,
                fmt::format("a listener takes metadata of up to {} bytes, not {}; send it in parts",
                            kMaxExchangedBytes, metadata.size()));
  }
  return add(listener, {Verb::send, std::move(metadata)});
}

Status Exchanger::fetch(std::string_view listener, std::string name) {
  return add(listener, {Verb::fetch, std::move(name)});
}

Status Exchanger::invalidate(std::string_view listener) {
  return add(listener, {Verb::invalidate, agent_.backend().self()->name});
}

Status Exchanger::add(std::string_view listener, Errand errand) try {
  const Result<SocketAddress> socket = SocketAddress::resolve(listener);
  if (!socket) return tl::unexpected(socket.error());
  if (Status valid = Address{{{*socket}}}.validate(); !valid) return valid;
  const std::lock_guard lock(mutex_);
  if (closed_) return fail(Errc::closed, "the agent has been closed");
  if (queued_bytes_ + errand.cost_bytes() > kMostQueuedBytes) {
    return fail(Errc::system,
                fmt::format("{} MiB of metadata have yet to be sent", kMostQueuedBytes >> 20));
  }
  if (!thread_.joinable()) {
    completions_.also_ring(doorbell_);
    thread_ = os::start_thread([this] { run(); });
  }
  std::deque<Errand>& errands = destinations_[socket->to_string()].errands;
  // Programs repeat a call until it has had its effect.
  if (errands.size() > 1 && errands.back().verb == errand.verb &&
      errands.back().subject == errand.subject) {
    errands.back().began_at = errand.began_at;
    return {};
  }
  queued_bytes_ += errands.emplace_back(std::move(errand)).cost_bytes();
  doorbell_.ring();
  return {};
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

void Exchanger::wait() {
  const auto began_at = Clock::now();
  const auto is_awaited = [&](const Errand& each) {
    return each.verb != Verb::fetch && each.began_at <= began_at;
  };
  const auto is_done = [&] {
    return std::ranges::none_of(destinations_, [&](const auto& each) {
      return std::ranges::any_of(each.second.errands, is_awaited);
    });
  };
  std::unique_lock lock(mutex_);
  for (auto since = began_at;
       !changed_.wait_until(lock, since + TransferOptions::kLeastDeadline, is_done) &&
       moved_at_ > since;) {
    since = moved_at_;
  }
}

void Exchanger::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  doorbell_.ring();
  std::call_once(joined_, [this] {
    if (thread_.joinable()) thread_.join();
  });
}

void Exchanger::run() {
  ::pthread_setname_np(::pthread_self(), "stile-nixl-meta");
  for (bool is_last = false; !is_last;) {
    const std::uint32_t seen = doorbell_.rings();
    std::unique_lock lock(mutex_);
    is_last = closed_;
    bool pauses = false;
    try {
      for (Completion done; completions_.poll({&done, 1}) > 0;) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr): issue_round() made it from a pointer.
        handle_round(*reinterpret_cast<Destinations::value_type*>(done.tag), done.code);
      }
      for (auto& each : destinations_) {
        const Destination& destination = each.second;
        while (is_last && !destination.errands.empty()) {
          const bool matters = destination.errands.front().verb == Verb::send;
          finish(each, matters ? fail(Errc::cancelled, "this agent was closed") : Status());
        }
        if (destination.errands.empty() || destination.is_in_flight) continue;
        if (Clock::now() >= destination.resume_at) issue_round(each);
        pauses = pauses || !destination.is_in_flight;
      }
    } catch (const std::bad_alloc&) {
      pauses = true;  // A round that was not issued or read begins again.
    }
    std::erase_if(destinations_, [&](const auto& each) {
      return is_last || (each.second.errands.empty() && !each.second.is_in_flight);
    });
    const std::string complaints = std::exchange(complaints_, {});
    lock.unlock();
    changed_.notify_all();
    if (!complaints.empty()) std::fputs(complaints.c_str(), stderr);
    if (!is_last) doorbell_.wait(seen, pauses ? kPause : std::chrono::nanoseconds::max());
  }
}

void Exchanger::issue_round(Destinations::value_type& each) try {
  auto& [listener, destination] = each;
  const Errand& errand = destination.errands.front();
  if (!destination.endpoint)
    destination.endpoint = node_.connect(Address::parse(listener).value(), completions_);
  Endpoint& endpoint = *destination.endpoint;
  // The reset comes first, so no call of an earlier attempt is handled after a later one.
  Status accepted = endpoint.error() ? endpoint.reset() : Status();

  const bool fetches = errand.verb == Verb::fetch;
  const std::string_view sent = fetches ? std::string_view() : errand.subject;
  const std::size_t step = fetches ? kMaxResultBytes : kSentPartBytes;
  const std::size_t most = destination.offset == 0 ? kFirstCalls : kMostCalls;
  destination.results.clear();
  destination.results.reserve(kMostCalls);
  std::string request;
  request.reserve(kMaxCallBytes);
  for (std::size_t offset = destination.offset;
       accepted && destination.results.size() < most && (fetches || offset < sent.size());
       offset += step) {
    request.clear();
    pack(request, ExchangeCall{errand.verb, static_cast<std::uint32_t>(offset),
                               static_cast<std::uint32_t>(sent.size())});
    if (!fetches) request += sent.substr(offset, step);
    accepted = endpoint.call({.service = kExchangeService,
                              .request = std::as_bytes(std::span(request)),
                              .result = &destination.results.emplace_back()});
    if (!accepted) destination.results.pop_back();
  }
  const Status flushed = endpoint.flush(Tag{reinterpret_cast<std::uintptr_t>(&each)});
  destination.is_in_flight = flushed.has_value();
  if (flushed) return;
  destination.endpoint.reset();
  try_again(each, flushed.error());
} catch (const std::bad_alloc&) {
  each.second.endpoint.reset();  // Or calls that it has taken would write the next round's results.
  throw;
}

void Exchanger::handle_round(Destinations::value_type& each, Errc code) {
  Destination& destination = each.second;
  destination.is_in_flight = false;
  if (code != Errc::ok) {
    const auto stuck = destination.endpoint ? destination.endpoint->error() : std::nullopt;
    return try_again(each, stuck.value_or(Error(code)));
  }
  const Result<bool> is_done = read_results(destination);
  if (is_done) moved_at_ = Clock::now();
  if (is_done && !*is_done) return;
  if (!is_done && is_done.error().code() == Errc::try_again) destination.put_off_at = Clock::now();
  // A listener that is starting has no service yet.
  if (!is_done &&
      (is_done.error().code() == Errc::try_again || is_done.error().code() == Errc::not_found)) {
    return try_again(each, is_done.error());
  }
  finish(each, is_done.map([](bool) {}));
}

Result<bool> Exchanger::read_results(Destination& destination) {
  const Errand& errand = destination.errands.front();
  for (const CallResult& result : destination.results) {
    if (result.status != Errc::ok) return fail(result.status, std::string(meaning(result.status)));
    if (errand.verb != Verb::fetch) {
      destination.offset += kSentPartBytes;
      if (destination.offset >= errand.subject.size()) return true;
      continue;
    }
    destination.fetched.append(reinterpret_cast<const char*>(result.data.data()), result.size);
    if (destination.fetched.size() > kMaxExchangedBytes)
      return fail(Errc::out_of_bounds, std::string(meaning(Errc::out_of_bounds)));
    if (result.size == kMaxResultBytes) {
      destination.offset += kMaxResultBytes;
      continue;
    }
    destination.offset = 0;
    const Result<Metadata> metadata = Metadata::decode(std::exchange(destination.fetched, {}));
    if (!metadata) return tl::unexpected(metadata.error());
    if (metadata->name != errand.subject) {
      return fail(Errc::access_denied,
                  fmt::format("that is agent {}", values::quote(metadata->name)));
    }
    return agent_.add_peer(*metadata).map([] { return true; });
  }
  return false;
}

void Exchanger::try_again(Destinations::value_type& each, const Error& error) {
  Destination& destination = each.second;
  destination.offset = 0;
  destination.fetched.clear();
  destination.resume_at = Clock::now() + kPause;
  const auto due = Clock::now() - agent_.backend().deadline();
  if (destination.put_off_at > due) return;
  while (!destination.errands.empty() && destination.errands.front().began_at <= due) {
    // A listener that has gone has nothing to forget.
    const bool is_moot = destination.errands.front().verb == Verb::invalidate &&
                         error.code() == Errc::peer_failed && !error.was_silence();
    finish(each, is_moot ? Status() : tl::unexpected(error));
  }
}

void Exchanger::finish(Destinations::value_type& each, const Status& outcome) {
  auto& [listener, destination] = each;
  const Errand errand = std::move(destination.errands.front());
  destination.errands.pop_front();
  queued_bytes_ -= errand.cost_bytes();
  destination.offset = 0;
  destination.fetched.clear();
  if (outcome) return;
  const std::string task =
      errand.verb == Verb::fetch
          ? fmt::format("fetch the metadata of {} from", values::quote(errand.subject))
          : std::string(errand.verb == Verb::send ? "send its metadata to"
                                                  : "invalidate its metadata at");
  complaints_ += fmt::format("stile: NIXL agent {} could not {} {}: {}\n",
                             values::quote(agent_.backend().self()->name), task, listener,
                             outcome.error().message());
}

}  // namespace stile::nixl
