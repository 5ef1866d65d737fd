#include "mooncake/peer.hpp"

#include <fmt/core.h>

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

/// A process that has not answered by now may have gone, so its name is looked up as well.
constexpr auto kSlow = 1s;
/// For so long, the process that had the name is not preferred to whichever has it now.
constexpr auto kPatience = 500ms;
/// While etcd is away the name's lease is running out, so a silent process gets no longer than
/// this.
constexpr auto kWithoutEtcd = 2s;
/// Between looks at the known process's answer, while a search goes on.
constexpr Duration kShortestPause = 200us;
constexpr Duration kLongestPause = 20ms;
/// A server can say at once that nobody has a name.
constexpr Pause kBetweenSearches{5ms};
constexpr Pause kWhileUnsure{50ms};
/// A holder may need this long to write its entry into a server that has come back empty.
constexpr Duration kToWriteEntry = 4s;

/// The known process cannot serve a call, but whichever has its name now might.
bool may_suit_successor(Errc code) {
  return code == Errc::not_found || code == Errc::bad_key || code == Errc::out_of_bounds ||
         code == Errc::misaligned || code == Errc::access_denied || code == Errc::peer_restarted ||
         code == Errc::cancelled;
}

}  // namespace

std::shared_ptr<Process> Peer::process() const {
  const std::lock_guard lock(mutex_);
  return process_;
}

Steps<Result<Binding>> Peer::bind(const Intent& intent) {
  const SharedProcess& known = intent.known;
  SharedQuestion slow;
  if (known && !known->record->is_lost) {
    Asked asked{known, known->ask_edition(intent.is_write)};
    const bool is_done = co_await until_done(asked.question, kSlow);
    if (!is_done) slow = asked.question;
    if (is_done && is_unsure(asked)) {
      const Result<Asked> sure = co_await outwait_doubt(asked);
      if (!sure) co_return tl::unexpected(sure.error());
      asked = *sure;
    }
    if (is_done && has_its_name(asked)) {
      Result<Binding> binding = co_await known->bind(asked.question, intent);
      if (binding) co_return unless_restarted(known, intent, std::move(*binding));
      if (!may_suit_successor(binding.error().code())) co_return binding;
    }
  }
  const Result<Asked> holder = co_await ask_holder(known, slow, intent.is_write);
  if (!holder) co_return tl::unexpected(holder.error());
  Result<Binding> binding = co_await holder->process->bind(holder->question, intent);
  if (!binding) co_return binding;
  co_return unless_restarted(holder->process, intent, std::move(*binding));
}

Steps<Result<Process::Copy>> Peer::probe() {
  const SharedProcess known = process();
  const Result<Asked> holder = co_await ask_holder(known, nullptr, false);
  if (!holder) co_return tl::unexpected(holder.error());
  Result<Process::Copy> copy = co_await holder->process->read_table(holder->question);
  if (copy) holder->process->accept();
  co_return copy;
}

// Its lease may run out after it has been reached, if either end is paused. So it gets two tries.
Steps<Result<Peer::Asked>> Peer::ask_holder(SharedProcess known, SharedQuestion slow,
                                            bool for_write) {
  for (int tries = 0; tries < 2; ++tries, slow.reset()) {
    const Result<SharedProcess> reached = co_await reach(known, slow);
    if (!reached) co_return tl::unexpected(reached.error());
    known = *reached;
    const Asked first{known, known->ask_edition(for_write)};
    co_await until_done(first.question);
    Result<Asked> asked = co_await outwait_doubt(first);
    if (!asked) co_return asked;
    if (const auto error = asked->question->request.error()) co_return tl::unexpected(*error);
    if (has_its_name(*asked)) co_return asked;
  }
  co_return fail(Errc::peer_restarted,
                 fmt::format("the process that was found as {} may have lost that name", name_));
}

Steps<Result<Peer::Asked>> Peer::outwait_doubt(Asked asked) {
  using Verdict = ServersWord::Verdict;
  const Instant give_up_at = after(std::max(transport_.timeout, kToWriteEntry));
  for (Duration pause = kShortestPause; is_unsure(asked);
       pause = std::min(2 * pause, kLongestPause)) {
    const std::shared_ptr<Search> search = renew_word();
    const Verdict verdict = word_on(asked);
    if (verdict == Verdict::may_go_on || verdict == Verdict::replaced) break;
    if (verdict == Verdict::too_old) {
      if (search->is_finished() && !search->result()) {
        const Error& error = search->result().error();
        if (error.code() == Errc::closed || error.code() == Errc::origin_failed)
          co_return tl::unexpected(error);
      }
      const Pause until_next_look{pause};
      co_yield until_next_look;
      continue;
    }
    if (steady_now() >= give_up_at) {
      co_return fail(Errc::peer_failed,
                     fmt::format("peer {} cannot reach the metadata server, which has lost its "
                                 "entry, and so another engine may have its name",
                                 name_));
    }
    for (const Instant ask_at = after(kWhileUnsure.longest); steady_now() < ask_at;)
      co_yield kWhileUnsure;
    asked.question = asked.process->ask_edition();
    co_await until_done(asked.question);
    if (const auto error = asked.question->request.error(); error && error->was_silence())
      co_return tl::unexpected(*error);
  }
  co_return asked;
}

// A search gives up after two seconds, so others follow while the peer may come back. One that has
// been silent has yet to renew its name, or even to claim it again. `slow` is a question that the
// known process has been asked already, for a transfer that can go to no other.
Steps<Result<Peer::SharedProcess>> Peer::reach(SharedProcess known, SharedQuestion slow) {
  Asked asked{known, slow};
  if (known && !slow) asked.question = known->ask_edition();
  const Duration began_at = known ? asked.question->asked_at : boot_time(transport_.tuning);
  const Preference preference{after(slow ? 0ms : kPatience), slow != nullptr};
  bool was_silent = false;
  for (bool is_first = true; true; is_first = false) {
    Result<SharedProcess> found = co_await search_once(asked, preference);
    if (found) co_return found;
    const Errc code = found.error().code();
    if (code == Errc::peer_failed) {
      was_silent = found.error().was_silence();
    } else if (code == Errc::not_found || code == Errc::try_again) {
      was_silent |= slow && !slow->request.error();
    } else {
      co_return found;
    }
    const auto failure = asked.question ? asked.question->request.error() : std::nullopt;
    const bool is_final = failure && (preference.only_known || failure->was_silence());
    // A search's own wait for a renewal may have been spent on the end of a silence.
    const bool may_return = was_silent || (is_first && code == Errc::try_again);
    if (!may_return || is_final || boot_time(transport_.tuning) - began_at >= transport_.timeout)
      co_return found;
    if (failure) asked = Asked();
    if (asked.process) asked.question = asked.process->ask_edition();
    co_yield kBetweenSearches;
  }
}

// Tries the name and the known process side by side. The process may have gone, and its successor
// be on other ports. Or it may be well, while the metadata server is away, or the one lane is down
// whose port is in its name.
Steps<Result<Peer::SharedProcess>> Peer::search_once(Asked known, Preference preference) {
  const std::shared_ptr<Search> search = share_search();
  bool awaits_answer = known.process != nullptr;
  bool is_holder = false;
  for (Duration pause = kShortestPause; !search->is_finished();
       pause = std::min(2 * pause, kLongestPause)) {
    if (awaits_answer && known.question->request.wait({})) {
      awaits_answer = false;
      is_holder = has_its_name(known);
    }
    if (is_holder && steady_now() >= preference.patient_until) co_return known.process;
    if (preference.only_known && known.question) {
      const std::optional<Error> failure = known.question->request.error();
      if (failure && failure->code() == Errc::peer_failed) co_return tl::unexpected(*failure);
    }
    const Pause until_news = search->pause(pause);
    co_yield until_news;
  }
  const Result<Found>& found = search->result();
  if (found) co_return adopt(*found, search->began_at());
  if (awaits_answer) {
    Duration left = Duration::max();
    if (directory_.traits.has_leases && found.error().code() == Errc::system)
      left = known.question->asked_at + kWithoutEtcd - boot_time(transport_.tuning);
    const bool is_done = co_await until_done(known.question, left);
    is_holder = is_done && has_its_name(known);
    awaits_answer = !is_done;
  }
  // The server may be away, or have lost its entry. The caller goes by its word.
  if (is_holder || (known.process && !awaits_answer && is_unsure(known))) co_return known.process;
  co_return tl::unexpected(found.error());
}

std::shared_ptr<Search> Peer::share_search() {
  std::unique_lock lock(mutex_);
  if (search_ && search_->can_be_shared()) return search_;
  auto search = std::make_shared<Search>(name_, word_, boot_time(transport_.tuning));
  std::shared_ptr<Search> previous = std::exchange(search_, search);
  lock.unlock();
  searches_.start(search, std::move(previous));
  return search;
}

// A server that hangs takes most of a word's life to time out, so searches then overlap.
std::shared_ptr<Search> Peer::renew_word() {
  {
    const std::lock_guard lock(mutex_);
    const bool has_answered = search_->is_finished() && search_->result();
    const Duration every = directory_.traits.look_lasts / (has_answered ? 2 : 6);
    if (search_->began_at() > steady_now() - every) return search_;
  }
  return share_search();
}

ServersWord::Verdict Peer::word_on(const Asked& asked) const {
  return word_->on(asked.process->found.table.owner,
                   asked.question->asked_at - directory_.traits.look_lasts);
}

bool Peer::has_its_name(const Asked& asked) const {
  const std::optional<RegionKey>& standing = asked.process->found.standing;
  if (!standing) return !asked.question->request.error();  // Its name is a socket.
  const Result<Process::Answer> answer = asked.process->hear(*asked.question);
  if (!answer) return false;
  const LeasedNames::Answer words(answer->standing_and_clock);
  if (directory_.is_unsure(words)) return word_on(asked) == ServersWord::Verdict::may_go_on;
  return directory_.may_begin(name_, *standing, asked.question->asked_at, words);
}

bool Peer::is_unsure(const Asked& asked) const {
  if (!asked.process->found.standing) return false;
  const Result<Process::Answer> answer = asked.process->hear(*asked.question);
  return answer && directory_.is_unsure(LeasedNames::Answer(answer->standing_and_clock));
}

Peer::SharedProcess Peer::adopt(const Found& found, Instant found_at) {
  const std::lock_guard lock(mutex_);
  if (process_ && process_->found_at > found_at) return process_;
  const bool is_known = process_ && process_->found.table == found.table;
  const bool is_successor = process_ || found.is_successor;
  SharedProcess process =
      is_known ? process_ : std::make_shared<Process>(transport_, found, found_at, is_successor);
  process->record->found_at(found.address);
  process_ = process;
  return process;
}

// No sender knows every address that the old process had, so none is safe.
Result<Binding> Peer::unless_restarted(const SharedProcess& process, const Intent& intent,
                                       Binding binding) {
  is_slow = false;
  if (process->is_meant_by(intent)) return binding;
  return fail(Errc::peer_restarted,
              fmt::format("peer {} has restarted, and this transfer may be meant for the process "
                          "that has gone; give up on what was sent to that one, and then call "
                          "send_probe()",
                          name_));
}

}  // namespace stile::mooncake
