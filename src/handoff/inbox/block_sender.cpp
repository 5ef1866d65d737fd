#include "handoff/inbox/block_sender.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <new>

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// Slots are claimed for twice what an endpoint keeps in flight, since a claim takes a round trip.
constexpr std::uint64_t kWindowBytes = 64 << 20;
/// So much is sent under keys that may have been revoked, while a claim finds out.
constexpr std::uint64_t kVenturedBytes = 2 << 20;
constexpr std::size_t kMostClaimsInFlight = 32;

std::string_view meaning(Errc code) {
  switch (code) {
    case Errc::not_found:
      return "it has no inbox, or has closed it, and the block has not arrived";
    case Errc::invalid_argument:
      return "the block is too long for its inbox";
    case Errc::cancelled:
      return "the outbox or its node has been closed, and the block may or may not have arrived";
    case Errc::peer_failed:
      return "it has stopped answering, and the block may or may not have arrived";
    case Errc::peer_restarted:
      return "its process or its inbox has been replaced, or has forgotten us, and the block may "
             "or may not have reached the old one; for a new process, get a fresh address";
    case Errc::out_of_bounds:
      return "its inbox's memory is missing, as when a file has been truncated, damaged or "
             "removed, or its file system is full, and the block may or may not have arrived";
    case Errc::origin_failed:
      return "this node ran out of memory, and the block may or may not have arrived";
    default:
      return describe(code);
  }
}

}  // namespace

BlockSender::BlockSender(InboxEndpoint& endpoint, OutgoingBlocks& blocks, const Address& peer,
                         Duration deadline)
    : endpoint_(endpoint),
      blocks_(blocks),
      peer_name_(peer.lanes.front().socket.to_string()),
      named_process_(peer.incarnation),
      deadline_(deadline) {
  begin_stream();
}

void BlockSender::feed(Instant now) noexcept {
  count_silence(now);
  do {
    if (must_recover_ && issued_.empty()) recover();
    if (is_idle() || must_recover_) break;
    try {
      if (must_reset_) {
        if (issued_.empty()) issue({}, [this](CallResult& /*none*/) { return endpoint_.reset(); });
      } else {
        if (!blocks_.empty()) send_blocks(now);
        ask_about_releases();
      }
    } catch (const std::bad_alloc&) {
      verdict_ = explain(Errc::origin_failed);
      must_recover_ = true;
    }
  } while (must_recover_ && issued_.empty());
  count_silence(now);
}

void BlockSender::send_blocks(Instant now) {
  if (is_asking_ && !is_resumed_) return;  // No claim may pass the resume.
  if (issued_.empty()) {
    const bool is_due = now >= ask_again_at_.value_or(now);
    if (!is_resumed_) {
      if (!is_due || !call({.kind = has_committed_ ? Kind::resume : Kind::open})) return;
    } else if (slots_.empty() ? is_due : now - answered_at_ > kIdlenessAllowed / 2) {
      if (!call({.kind = Kind::claim})) return;
      ventured_bytes_left_ = kVenturedBytes;
    }
  }
  claim_ahead();
  while (is_resumed_ && !must_recover_ && !blocks_.waiting().empty()) {
    OutgoingBlock& next = *blocks_.waiting().front();
    const std::size_t size_bytes = next.bytes.size();
    if (size_bytes > block_bytes_) {
      // The inbox may have been replaced by a larger one since it last answered.
      if (next.ordinal >= judged_) {
        if (issued_.empty()) call({.kind = Kind::claim});
        return;
      }
      const auto sizes = fmt::format(": it has {} bytes, and a slot {}", size_bytes, block_bytes_);
      blocks_.fail(next, explain(Errc::invalid_argument, sizes));
      continue;
    }
    if (slots_.empty() || ventured_bytes_left_ == 0 || blocks_.sent().size() >= window()) return;
    const Put put{next.bytes, slots_.front()};
    const InboxRequest commit{.kind = Kind::commit,
                              .size_bytes = static_cast<std::uint32_t>(size_bytes),
                              .serial = arrived_ + blocks_.sent().size() + 1,
                              .id = next.id,
                              .key = put.to.key};
    if (const std::size_t before = blocks_.size();
        !call(commit, {&put, size_bytes > 0 ? 1U : 0U})) {
      if (blocks_.size() == before) return;
      continue;
    }
    has_committed_ = true;
    ++commits_in_flight_;
    ventured_bytes_left_ -= std::min(ventured_bytes_left_, size_bytes);
    slots_.pop_front();
    blocks_.mark_next_sent();
  }
}

// Ahead of the blocks, so that the answers do not wait for their bytes. An inbox that is short of
// slots knows what we want, and gives what it has in answer to commits.
void BlockSender::claim_ahead() {
  while (!ask_again_at_ && !must_recover_) {
    const std::size_t claims = issued_.size() - commits_in_flight_;
    const std::size_t have = blocks_.sent().size() + slots_.size();
    const bool is_asked_for =
        wanted_ >= arrived_ + window() && have + claims * InboxAnswer::kKeys >= window();
    if (have >= window() || is_asked_for || claims >= kMostClaimsInFlight) return;
    if (!call({.kind = Kind::claim})) return;
  }
}

void BlockSender::ask_about_releases() {
  const std::optional<ReleaseQuestion> question = blocks_.releases().question();
  if (!question || is_asking_ || must_recover_) return;
  is_asking_ = issue(Kind::claim, [&](CallResult& result) {
    return endpoint_.put_then_call(
        {}, {Service::releases, std::as_bytes(std::span(&*question, 1)), &result});
  });
  if (is_asking_) issued_.back().question = question;
}

bool BlockSender::call(InboxRequest request, std::span<const Put> puts) {
  request.stream = stream_;
  request.window = static_cast<std::uint16_t>(window());
  request.wanted = wanted_ = arrived_ + request.window;
  return issue(request.kind, [&](CallResult& result) {
    return endpoint_.put_then_call(
        puts, {Service::inbox, std::as_bytes(std::span(&request, 1)), &result});
  });
}

/// False if the endpoint will take nothing more for now.
template <typename Issue>
bool BlockSender::issue(std::optional<Kind> kind, const Issue& make_call) {
  CallResult& result = issued_.emplace_back(Issued{kind, blocks_.added()}).result;
  Errc refusal = Errc::origin_failed;
  try {
    const Status accepted = make_call(result);
    if (accepted) return true;
    refusal = accepted.error().code();
    if (refusal == Errc::invalid_argument && kind == Kind::commit) {
      issued_.pop_back();
      blocks_.fail(*blocks_.waiting().front(), accepted.error());  // It is this block's memory.
      return false;
    }
  } catch (const std::bad_alloc&) {
    verdict_ = explain(refusal);
  }
  issued_.pop_back();
  // If its queue is full, a completion will bring us back. Other errors have stuck.
  if (refusal == Errc::try_again && !issued_.empty()) return false;
  if (refusal == Errc::closed || !kind) verdict_ = explain(Errc::cancelled);
  must_recover_ = true;
  // A failure that has yet to complete begins the outage itself, and knows how long it has lasted.
  must_reset_ |= issued_.empty() || verdict_.has_value();
  return false;
}

void BlockSender::handle_completion(const Completion& completion, Instant now) noexcept {
  const Issued issued = issued_.front();
  issued_.pop_front();
  if (issued.kind == Kind::commit) --commits_in_flight_;
  if (issued.question) is_asking_ = false;

  if (!completion.ok() && completion.value == 0) {
    is_in_doubt_ |= issued.kind == Kind::commit;
    handle_failure(completion.code, now);
  } else if (!issued.kind && !is_replaced()) {
    must_reset_ = false;
  } else if (must_recover_ && issued.kind != Kind::commit) {
    return;  // The stream is resumed anyway, and may be another by now.
  } else if (is_replaced()) {
    verdict_ = explain(Errc::peer_restarted);
    must_recover_ = must_reset_ = true;
  } else if (issued.question) {
    handle_releases(issued, now);
  } else if (completion.value != 0) {
    const auto status = static_cast<Errc>(completion.value);
    handle_refusal(status, now);
    if (status == Errc::not_found && !is_resumed_ && !has_committed_) handle_no_inbox(issued.added);
  } else {
    judged_ = issued.added;
    handle_answer(*issued.kind, issued.result, now);
  }
}

void BlockSender::handle_answer(Kind kind, const CallResult& result, Instant now) {
  const std::optional<InboxAnswer> answer = result.as<InboxAnswer>();
  if (!answer) return handle_refusal(Errc::invalid_argument, now);
  // No answer may end a block whose memory the endpoint still has.
  const std::uint64_t news = answer->arrived - arrived_;
  if (kind == Kind::resume ? news > blocks_.sent().size()
                           : news != (kind == Kind::commit ? 1 : 0)) {
    return handle_refusal(Errc::invalid_argument, now);
  }
  for (; arrived_ < answer->arrived; ++arrived_) {
    const OutgoingBlock& block = *blocks_.sent().front();
    blocks_.releases().add({block.ordinal, block.id}, block.bytes.size(), {stream_, arrived_ + 1});
    blocks_.confirm_oldest();
  }
  if (kind <= Kind::resume) {
    blocks_.mark_all_waiting();
    is_in_doubt_ = false;
    is_resumed_ = true;
    if (process_ == 0) process_ = endpoint_.peer_incarnation();
    recovery_.end_outage();
  }

  answered_at_ = now;
  ventured_bytes_left_ = UINT64_MAX;
  block_bytes_ = answer->block_bytes;
  ask_again_at_.reset();
  if (answer->retry_us != 0) {
    ask_again_at_ = now + std::min<Duration>(1us * answer->retry_us, kSilenceAllowed / 4);
  }
  try {
    for (std::size_t at = 0; at < InboxAnswer::kKeys && answer->keys[at] != RegionKey{}; ++at) {
      if (slots_.size() == kMostClaimed) return handle_refusal(Errc::invalid_argument, now);
      slots_.push_back({answer->keys[at], answer->slots[at] * block_bytes_, process_});
    }
  } catch (const std::bad_alloc&) {
    must_recover_ = true;
  }
  // Not at any answer: a peer that takes claims and no bytes would then be tried for ever.
  if (news > 0 || slots_.empty()) silence_ = {};
  if (news > 0) recovery_.forget_attempts();
  if (news > 0) device_outage_.end();
}

void BlockSender::handle_releases(const Issued& issued, Instant now) {
  blocks_.releases().handle_answer(*issued.question, issued.result, now);
  blocks_.doorbell().ring();
  if (!blocks_.empty()) return;  // Only their own progress ends an outage.
  recovery_.end_outage();
  silence_ = {};
}

void BlockSender::handle_refusal(Errc status, Instant now) {
  must_recover_ = true;
  switch (status) {
    case Errc::bad_key:
      break;
    case Errc::try_again:
      ask_again_at_ = now + Recovery::kTick;
      recovery_.end_outage();
      break;
    case Errc::not_found:
    case Errc::peer_restarted:
      is_unknown_ = true;
      if (is_in_doubt_) verdict_ = explain(Errc::peer_restarted);
      break;
    case Errc::out_of_bounds:  // A stale key gives bad_key, so to resume would not help.
      verdict_ = explain(status);
      break;
    case Errc::device_failed:
      ask_again_at_ = now + DeviceOutage::kRetryEvery;
      if (!device_outage_.handle_failure(deadline_, now)) verdict_ = explain(status);
      break;
    default:
      verdict_ = explain(Errc::peer_failed, "; what it last said made no sense");
  }
}

// None has been sent. For those that came after the question left, an inbox may have opened.
void BlockSender::handle_no_inbox(std::uint64_t added) {
  const Error error = explain(Errc::not_found);
  const OutgoingBlockList& waiting = blocks_.waiting();
  while (!waiting.empty() && waiting.front()->ordinal < added)
    blocks_.fail(*waiting.front(), error);
  recovery_.end_outage();
  silence_ = {};
  process_ = named_process_;
}

void BlockSender::handle_failure(Errc code, Instant now) {
  must_recover_ = must_reset_ = true;
  if (std::exchange(has_failed_, true)) return;
  if (code == Errc::bad_key) code = Errc::peer_restarted;  // The keys are of another process.
  const Recovery::Failure failure = recovery_.assess(code, endpoint_.failure_report());
  const std::optional<Error> stuck = endpoint_.error();
  std::string_view story = stuck ? stuck->message() : "";
  story.remove_prefix(std::min(story.find("; lane"), story.size()));
  failure_ = explain(failure.code, failure.detail.empty() ? story : failure.detail);
  // An outdated peer. That code would otherwise tell of a block that is too long.
  if (failure.code == Errc::invalid_argument && stuck)
    failure_ = Error(failure.code, std::string(stuck->message()));
  // After peer_restarted a reset shows who is there.
  const bool may_pass =
      code == Errc::device_failed && device_outage_.handle_failure(deadline_, now);
  if (failure.code != Errc::peer_failed && failure.code != Errc::peer_restarted && !may_pass)
    verdict_ = failure_;
  try {
    if (failure.starts_afresh) endpoint_.start_afresh();
  } catch (const std::bad_alloc&) {
    verdict_ = explain(Errc::origin_failed);
  }
  if (recovery_.is_in_outage()) return;
  recovery_.begin_outage(now);
  if (failure.has_moved) silence_ = {};
  silence_ += std::min(failure.silence, now - busy_since_.value_or(now));
}

void BlockSender::count_silence(Instant now) {
  if (is_idle()) {
    busy_since_.reset();
    recovery_.end_outage();
    silence_ = {};
    return;
  }
  if (!busy_since_) busy_since_ = now;
  if (must_reset_ && !recovery_.is_in_outage()) recovery_.begin_outage(now);
  if (!recovery_.is_in_outage()) return;
  const node::FailureReport report = endpoint_.failure_report();
  silence_ += recovery_.count(now, report);
  endpoint_.set_patience(recovery_.patience(deadline_ - silence_, report));
  if (commits_in_flight_ == 0 && silence_ >= deadline_) give_up(failure_);
}

// All that was issued has completed.
void BlockSender::recover() {
  must_recover_ = has_failed_ = is_resumed_ = false;
  slots_.clear();
  if (verdict_) {
    give_up(*verdict_);
  } else if (is_unknown_ && !is_in_doubt_) {
    blocks_.mark_all_waiting();
    begin_stream();
  }
}

// Later blocks have a new stream. If a commit is in doubt they follow a reset, which shuts it out.
void BlockSender::give_up(const Error& error) {
  for (const OutgoingBlockList* list : {&blocks_.sent(), &blocks_.waiting()}) {
    while (!list->empty()) blocks_.fail(*list->front(), error);
  }
  if (blocks_.releases().is_awaited()) {
    blocks_.releases().lose_all(error.code());
    blocks_.doorbell().ring();
  }
  verdict_.reset();
  device_outage_.end();
  busy_since_.reset();
  recovery_.end_outage();
  silence_ = {};
  recovery_.forget_attempts();
  must_recover_ = true;
  process_ = named_process_;
  begin_stream();
}

void BlockSender::begin_stream() {
  static std::atomic<std::uint64_t> streams{0};
  stream_ = ++streams;
  arrived_ = wanted_ = 0;
  has_committed_ = is_in_doubt_ = is_resumed_ = is_unknown_ = false;
  ask_again_at_.reset();
}

void BlockSender::close() noexcept {
  if (!blocks_.empty()) give_up(explain(Errc::cancelled));
  blocks_.releases().lose_all(Errc::cancelled);
  blocks_.doorbell().ring();
}

Instant BlockSender::due_at() const {
  if (is_idle()) return kNever;
  if (recovery_.is_in_outage()) return recovery_.counted_to() + Recovery::kTick;
  return issued_.empty() && !blocks_.empty() ? ask_again_at_.value_or(kNever) : kNever;
}

TransferState BlockSender::state() const {
  if (blocks_.empty()) return TransferState::done;
  if (recovery_.is_in_outage()) return TransferState::retrying;
  return ask_again_at_ && blocks_.sent().empty() ? TransferState::held : TransferState::moving;
}

bool BlockSender::is_idle() const {
  return blocks_.empty() && !blocks_.releases().is_awaited();
}

/// How many of the blocks should have slots now.
std::size_t BlockSender::window() const {
  const std::uint64_t mean_bytes = blocks_.size_bytes() / std::max<std::size_t>(blocks_.size(), 1);
  const std::uint64_t most = kWindowBytes / std::max<std::uint64_t>(mean_bytes, 1);
  return std::min(blocks_.size(), std::clamp<std::size_t>(most, 2, kMostClaimed));
}

bool BlockSender::is_replaced() const {
  return process_ != 0 && endpoint_.peer_incarnation() != process_;
}

Error BlockSender::explain(Errc code, std::string_view detail) const noexcept try {
  return {code, fmt::format("peer {}: {}{}", peer_name_, meaning(code), detail)};
} catch (const std::exception&) {
  return Error(code);
}

}  // namespace stile::handoff
