#include "mooncake/table_reading.hpp"

namespace stile::mooncake {
namespace {

constexpr std::size_t kFirstReadBytes = 128 * kRowBytes;
constexpr Pause kWhileAnotherSteps{std::chrono::microseconds(500)};

}  // namespace

TableReading::TableReading(Transport& transport, const Found& found,
                           std::shared_ptr<PeerRecord> record, std::uint64_t its_edition)
    : edition(its_edition), transport_(transport), found_(found), record_(std::move(record)) {}

// A step can take long, and a waiter may have to return promptly. So it is taken without the lock.
Steps<Result<TableReading::Copy>> TableReading::finish() {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (outcome_) co_return *outcome_;
    const SharedQuestion awaited = awaited_;
    const bool is_waiting = awaited && awaited->request.is_running();
    const bool is_our_turn = !is_waiting && !std::exchange(is_stepping_, true);
    lock.unlock();
    if (is_waiting) {
      co_await until_done(awaited);
    } else if (is_our_turn) {
      step();
    } else {
      co_yield kWhileAnotherSteps;
    }
  }
}

bool TableReading::is_over() const {
  const std::lock_guard lock(mutex_);
  return outcome_ || (awaited_ && awaited_->request.error());
}

void TableReading::step() {
  std::optional<Result<Copy>> outcome;
  std::exception_ptr thrown;
  try {
    if (!steps_) steps_.emplace(read_all());
    if (steps_->run_for({})) outcome = steps_->take();
  } catch (...) {
    thrown = std::current_exception();
    steps_.reset();
  }
  const std::lock_guard lock(mutex_);
  is_stepping_ = false;
  outcome_ = std::move(outcome);
  if (thrown) std::rethrow_exception(thrown);
}

Steps<Result<TableReading::Copy>> TableReading::read_all() {
  const auto copy = std::make_shared<TableCopy>(edition);
  copy->began_at = began_at;
  std::size_t size_bytes = kFirstReadBytes;
  for (std::size_t start = kEditionBytes; start < kTableBytes;
       start += size_bytes, size_bytes *= 4) {
    size_bytes = std::min(size_bytes, kTableBytes - start);
    const Result<SharedQuestion> rows = co_await read(found_.table.key, start, size_bytes);
    if (!rows) co_return tl::unexpected(rows.error());
    if (!copy->add_rows(*(*rows)->answer(transport_.tuning))) break;
  }
  copy->read_at = steady_now();
  if (copy->rows() != 0) {
    const Result<SharedQuestion> times =
        co_await read(found_.times.key, 0, copy->rows() * kTimeBytes);
    if (!times) co_return tl::unexpected(times.error());
    copy->set_times(*(*times)->answer(transport_.tuning));
  }
  record_->keep_copy(copy);
  co_return copy;
}

Steps<Result<SharedQuestion>> TableReading::read(RegionKey key, std::uint64_t offset,
                                                 std::size_t size_bytes) {
  const Question::Part part{key, offset, size_bytes};
  const SharedQuestion question = transport_.ask(record_, std::span(&part, 1), false);
  {
    const std::lock_guard lock(mutex_);
    awaited_ = question;
  }
  co_await until_done(question);
  if (const std::optional<Error> error = question->request.error())
    co_return tl::unexpected(*error);
  co_return question;
}

}  // namespace stile::mooncake
