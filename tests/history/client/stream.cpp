#include "stream.hpp"

#include <algorithm>
#include <array>

namespace history {

using namespace std::chrono_literals;
using stile::Errc;
using stile::OptionalTag;

Stream::Stream(Client& client, unsigned target, Kind kind)
    : client_(client),
      id_(client.unique()),
      dice_(client.dice(200 + target * 10 + static_cast<unsigned>(kind))),
      endpoint_(connect(client.options.addresses[target])) {
  client_.recorder.write(
      Record("stream").with("stream", id_).with("target", target).with("kind", name(kind)));
}

Record Stream::step(std::string_view what, const Window& window) const {
  Record issue("issue");
  issue.with("stream", id_).with("step", next_step_).with("what", what).with("window", window.id());
  return issue;
}

void Stream::begin(const Record& issue) {
  client_.recorder.write(issue);
  steps_.push_back({.number = next_step_++});
}

void Stream::end(Witness witness) {
  if (!steps_.back().ends_in_tag &&
      !offer(Tagged::yes, [&](OptionalTag tag) { return endpoint_.flush(*tag); })) {
    give_up("a flush was refused");
  }
  steps_.back().witness = std::move(witness);
  steps_.back().ended = true;
  take(0ns);
}

void Stream::put(std::span<const std::byte> from, stile::RemoteAddress to, Tagged tagged) {
  submit(tagged, [&](OptionalTag tag) { return endpoint_.put(from, to, tag); });
}

void Stream::put(std::span<const stile::Put> puts, Tagged tagged) {
  submit(tagged, [&](OptionalTag tag) { return endpoint_.put(puts, tag); });
}

void Stream::get(std::span<std::byte> into, stile::RemoteAddress from, Tagged tagged) {
  submit(tagged, [&](OptionalTag tag) { return endpoint_.get(into, from, tag); });
}

void Stream::get(std::span<const stile::Get> gets, Tagged tagged) {
  submit(tagged, [&](OptionalTag tag) { return endpoint_.get(gets, tag); });
}

void Stream::atomic(const stile::Atomic& atomic, Tagged tagged) {
  submit(tagged, [&](OptionalTag tag) { return endpoint_.atomic(atomic, tag); });
}

void Stream::expose(std::span<std::byte> buffer) {
  auto exposure = client_.node.expose(buffer, /*readable=*/true);
  if (!exposure) give_up(exposure.error().message());
  exposures_.push_back(std::move(*exposure));
}

void Stream::fence() {
  if (!client_.options.omit_fences) timed([&] { endpoint_.fence(); });
}

void Stream::signal(stile::Atomic atomic, Tagged tagged) {
  atomic.release = !client_.options.omit_fences && dice_.one_in(2);
  if (atomic.release) {
    ++steps_.back().releases;
  } else {
    fence();
  }
  this->atomic(atomic, tagged);
}

std::jthread Stream::repeat_alongside(const stile::Atomic& atomic, std::uint64_t count) {
  return std::jthread([this, atomic, count] {
    for (std::uint64_t issued = 0; issued < count;) {
      if (const auto status = endpoint_.atomic(atomic)) {
        ++issued;
      } else if (status.error().code() == Errc::try_again) {
        std::this_thread::sleep_for(1ms);
      } else {
        return;  // The step's flush reports it.
      }
    }
  });
}

void Stream::knock(const Window& window) {
  begin(step("knock", window));
  atomic({.at = window.at(0), .operand = 0});
  end();
  drain();
}

void Stream::reset(const Window& window, Witness witness) {
  fresh_since_step_ = next_step_;
  failed_ = false;
  begin(step("reset", window));
  if (!offer(Tagged::yes, [&](OptionalTag tag) { return endpoint_.reset(tag); })) {
    give_up("a reset was refused");
  }
  end(std::move(witness));
}

void Stream::reconnect(stile::Address peer) {
  fresh_since_step_ = next_step_;
  failed_ = false;
  client_.recorder.write(Record("closing").with("stream", id_).with("step", next_step_));
  const std::int64_t start_ns = now_ns();
  endpoint_.close();
  Record closed("closed");
  while (take(0ns) > 0) continue;
  client_.recorder.write(closed.with("since_ns", start_ns).with("unanswered", steps_.size()));
  drain();
  endpoint_ = connect(peer);
}

stile::Endpoint Stream::connect(const stile::Address& peer) {
  if (client_.options.wide) return connect_and_identify(client_, id_, peer, completions_);
  return client_.node.connect(peer, completions_);
}

void Stream::pause(std::chrono::nanoseconds time) {
  const std::int64_t until_ns = now_ns() + time.count();
  for (auto left = time; left > 0ns; left = std::chrono::nanoseconds(until_ns - now_ns())) {
    take(left);
  }
}

void Stream::drain() {
  while (!steps_.empty()) take(1s);
}

void Stream::timed(const std::function<void()>& call) {
  const std::int64_t start_ns = now_ns();
  call();
  const std::int64_t took_ns = now_ns() - start_ns;
  if (Step& step = steps_.back(); took_ns > step.longest_call_ns) {
    step.longest_call_at_ns = start_ns;
    step.longest_call_ns = took_ns;
  }
}

bool Stream::offer(Tagged tagged, const std::function<stile::Status(OptionalTag)>& call) {
  const auto tag = tagged == Tagged::yes ? OptionalTag(stile::Tag{tags_issued_}) : std::nullopt;
  Step& step = steps_.back();
  stile::Status status;
  for (;;) {
    timed([&] { status = call(tag); });
    if (status || status.error().code() != Errc::try_again) break;
    ++step.try_agains;
    take(1ms);
  }
  step.ends_in_tag = status && tag;
  if (step.ends_in_tag) {
    ++tags_issued_;
    ++step.completions_due;
  }
  if (!status) step.refusal = status.error().code();
  return status.has_value();
}

// A refusal does not end the step: this client is the careless caller whom
// sticky errors are there to protect.
void Stream::submit(Tagged tagged, const std::function<stile::Status(OptionalTag)>& call) {
  if (offer(tagged, call) && steps_.back().refusal != Errc::ok) {
    ++steps_.back().successes_after_error;
  }
}

std::size_t Stream::take(std::chrono::nanoseconds timeout) {
  std::array<stile::Completion, 256> batch;
  const std::size_t count =
      timeout > 0ns ? completions_.wait(batch, timeout) : completions_.poll(batch);
  for (const auto& completion : std::span(batch).first(count)) accept(completion);
  finish_steps();
  return count;
}

void Stream::accept(const stile::Completion& completion) {
  const auto step = std::ranges::find_if(steps_, &Step::completions_due);
  if (step == steps_.end() || completion.tag != tags_completed_) {
    client_.recorder.write(Record("stray")
                               .with("stream", id_)
                               .with("tag", completion.tag)
                               .with("expected", tags_completed_));
    give_up("a completion came out of turn");
  }
  ++tags_completed_;
  --step->completions_due;
  if (!step->outcome.ok()) {
    step->successes_after_error += completion.ok() ? 1 : 0;
  } else if (completion.ok()) {
    step->outcome.values.push_back(completion.value);
  } else {
    step->outcome.code = completion.code;
  }
}

void Stream::finish_steps() {
  while (!steps_.empty() && steps_.front().ended && steps_.front().completions_due == 0) {
    const Step& step = steps_.front();
    Record done("done");
    if (step.witness) step.witness(step.outcome, done);
    done.with("stream", id_).with("step", step.number).with("code", step.outcome.code);
    done.with("call_at_ns", step.longest_call_at_ns).with("call_ns", step.longest_call_ns);
    if (step.releases > 0) done.with("releases", step.releases);
    if (step.try_agains > 0) done.with("try_agains", step.try_agains);
    if (step.refusal != Errc::ok) done.with("refusal", step.refusal);
    if (step.successes_after_error > 0) {
      done.with("successes_after_error", step.successes_after_error);
    }
    if (!step.outcome.ok() && step.number >= fresh_since_step_) {
      failed_ = true;
      const auto error = endpoint_.error();
      done.with("cause", error ? error->code() : Errc::ok);
      // For whoever has to find out why.
      if (error) fmt::print(stderr, "stream {}, step {}: {}\n", id_, step.number, error->message());
    }
    client_.recorder.write(done);
    steps_.pop_front();
  }
}

}  // namespace history
