#include "mooncake/process.hpp"

#include <array>
#include <cstring>

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

/// A registration that cannot be told from the call's own moment is taken to be meant, after so
/// many more readings of the peer's clock, and unless it may be later than the call by more than
/// this.
constexpr int kMoreReadings = 2;
constexpr auto kMostDoubt = 500ms;
/// Beside a longer transfer, the question's time does not count.
constexpr std::uint64_t kMostGuessedBytes = 4 << 20;

template <typename Number>
Number number_in(std::span<const std::byte> bytes) {
  Number number = 0;
  std::memcpy(&number, bytes.data(), sizeof number);
  return number;
}

}  // namespace

Process::Process(Transport& transport, Found its_found, Instant its_found_at, bool is_successor)
    : found(std::move(its_found)),
      found_at(its_found_at),
      record(transport.record_of(found.table.owner)),
      transport_(transport),
      accepted_at_(is_successor ? kNever : Instant::min()) {}

void Process::accept() {
  Instant never = kNever;
  accepted_at_.compare_exchange_strong(never, steady_now());
}

SharedQuestion Process::ask_edition(bool for_write) {
  const Question::Part edition{found.table.key, 0, kEditionBytes};
  const Question::Part clock{kNodeClock.key, kTimeBytes, kTimeBytes};  // The raw one.
  if (!found.standing) return transport_.ask(record, std::array{edition, clock}, for_write);
  const Question::Part standing{*found.standing, 0, LeasedNames::kStandingBytes};
  const Question::Part leases_clock{kNodeClock.key, 0, kTimeBytes};
  return transport_.ask(record, std::array{edition, standing, leases_clock, clock}, for_write);
}

Result<Process::Answer> Process::hear(Question& question) {
  return question.answer(transport_.tuning).map([&](std::span<const std::byte> bytes) {
    const Duration reading(number_in<std::int64_t>(bytes.last(kTimeBytes)));
    const PeerClock newer(question.asked_at_unslewed, reading, unslewed_time(transport_.tuning));
    const std::lock_guard lock(mutex_);
    if (!clock_) clock_ = newer;
    clock_->improve(newer);
    return Answer{number_in<std::uint64_t>(bytes),
                  bytes.first(bytes.size() - kTimeBytes).subspan(kEditionBytes)};
  });
}

// One reading is under way at a time, or memory would grow as calls times buffers. One that began
// too early for this call is seen to its end, and the next then serves all who have waited.
Steps<Result<Process::Copy>> Process::read_table(SharedQuestion question) {
  const Result<Answer> answer = hear(*question);
  if (!answer) co_return tl::unexpected(answer.error());
  for (const Instant heard_at = steady_now(); true;) {
    const std::shared_ptr<TableReading> reading = share_reading(answer->edition);
    Result<Copy> copy = co_await reading->finish();
    if (!copy || reading->edition == answer->edition || reading->began_at > heard_at)
      co_return copy;
    if (Copy kept = record->copy(); kept && kept->began_at > heard_at) co_return kept;
  }
}

std::shared_ptr<TableReading> Process::share_reading(std::uint64_t edition) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<TableReading> reading = reading_.lock();
  if (!reading || reading->is_over())
    reading_ = reading = std::make_shared<TableReading>(transport_, found, record, edition);
  return reading;
}

Steps<Result<Binding>> Process::bind(SharedQuestion question, const Intent& intent) {
  const Result<Answer> answer = hear(*question);
  if (!answer) co_return tl::unexpected(answer.error());
  const Spans& spans = intent.spans;
  Copy copy = transport_.kept_copy(*record);
  Result<AddressMap::Translation> there = fail(Errc::not_found);
  if (copy && copy->edition == answer->edition)
    there = copy->buffers().remote(spans.remote, spans.sizes_bytes);
  if (!there) {
    const Result<Copy> fresh = co_await read_table(question);
    if (!fresh) co_return tl::unexpected(fresh.error());
    copy = *fresh;
    there = copy->buffers().remote(spans.remote, spans.sizes_bytes);
    if (!there) co_return tl::unexpected(there.error());
  }
  if (copy->read_at >= intent.ordered_at) {
    const Status is_older = co_await require_older(copy->newest_among(*there), intent);
    if (!is_older) co_return tl::unexpected(is_older.error());
  }
  Binding binding{record, std::move(there->pages), *question->request.transfer()};
  co_return binding;
}

// A copy from before the call has no later registration. Of several buffers one might have gone,
// and then nothing must be sent. A standing has to be asked for each time.
std::optional<Binding> Process::guess(const Intent& intent) {
  if (found.standing || !is_meant_by(intent) || !record->has_streak(transport_.tuning.streak))
    return std::nullopt;
  std::uint64_t room_bytes = kMostGuessedBytes;
  for (const std::uint64_t size_bytes : intent.spans.sizes_bytes) {
    if (__builtin_sub_overflow(room_bytes, size_bytes, &room_bytes)) return std::nullopt;
  }
  const Copy copy = transport_.kept_copy(*record);
  if (!copy || copy->read_at >= intent.ordered_at) return std::nullopt;
  auto there = copy->buffers().remote(intent.spans.remote, intent.spans.sizes_bytes);
  if (!there || there->buffers.size() != 1) return std::nullopt;
  return Binding{record, std::move(there->pages), {}, /*is_guess=*/true};
}

// It fails if any round trip shows that a buffer was registered after the call began. None can show
// that of one that was registered sooner after the call than a message takes to get there. It might
// as well have been registered just before, with the clocks set otherwise.
Steps<Status> Process::require_older(Duration made_at, const Intent& intent) {
  const Duration began_at = intent.began_at;
  PeerClock theirs = *clock();
  for (int readings = 0; readings < kMoreReadings; ++readings) {
    if (made_at <= theirs.least_at(began_at) || made_at > theirs.most_at(began_at)) break;
    const SharedQuestion question = ask_edition();
    co_await until_done(question);
    if (const Result<Answer> heard = hear(*question); !heard)
      co_return tl::unexpected(heard.error());
    theirs = *clock();
  }
  Duration latest = std::min(theirs.most_at(began_at), theirs.least_at(began_at) + kMostDoubt);
  if (intent.known.get() == this && intent.known_clock) {
    // This bound is the lower only if our clock has stood still since, as a paused virtual
    // machine's may. That may have been after the call began.
    latest = std::min(latest, intent.known_clock->most_at(began_at));
  }
  if (made_at <= latest) co_return Status();
  co_return fail(Errc::not_found,
                 "that memory was registered after the call began, or may have been");
}

std::optional<PeerClock> Process::clock() const {
  const std::lock_guard lock(mutex_);
  return clock_;
}

}  // namespace stile::mooncake
