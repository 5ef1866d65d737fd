#include "mooncake/transport.hpp"

#include "mooncake/clocks.hpp"

namespace stile::mooncake {

Result<std::span<const std::byte>> Question::answer(const Tuning& tuning) {
  if (const std::optional<Error> error = request.error()) return tl::unexpected(*error);
  if (!std::exchange(is_heard_, true) && tuning.after_answer)
    tuning.after_answer(first_key_, answer_);
  return answer_;
}

Steps<bool> until_done(SharedQuestion question, Duration timeout) {
  const Instant give_up_at = after(timeout);
  while (!question->request.wait({})) {
    const Pause pause{give_up_at - steady_now(), question->request.transfer()};
    if (pause.longest <= Duration()) co_return false;
    co_yield pause;
  }
  co_return true;
}

tl::unexpected<Error> stopped() {
  return fail(Errc::closed, "the engine has stopped");
}

Transport::Transport(Node& node, Duration its_timeout, Tuning its_tuning)
    : timeout(its_timeout),
      tuning(std::move(its_tuning)),
      commitments(node::Commitments::of(node)),
      records_(tuning.copy_life),
      transfers_(node) {
  transfers_.make_failures_final();  // The peer has no grant to revoke.
  transfers_.give_up_on_absent_peers();
}

SharedQuestion Transport::ask(const std::shared_ptr<PeerRecord>& peer,
                              std::span<const Question::Part> parts, bool for_write) {
  auto question = std::make_shared<Question>();
  Binding binding{peer, {}};
  binding.remote.reserve(parts.size());
  for (const auto& [key, offset, size_bytes] : parts)
    binding.remote.append({key, offset}, size_bytes);
  question->first_key_ = parts.front().key;
  question->answer_.resize(binding.remote.size_bytes());
  question->asked_at = boot_time(tuning);
  question->asked_at_unslewed = unslewed_time(tuning);
  if (tuning.before_question) tuning.before_question();
  {
    const std::lock_guard lock(questions_mutex_);
    if (questions_.size() >= prune_at_) {
      std::erase_if(questions_, [](const auto& each) { return !each->request.is_running(); });
      prune_at_ = 2 * questions_.size();
    }
    questions_.push_back(question);
  }
  try {
    issue(question->request, std::move(binding), Pages(question->answer_),
          {.urgent = true, .ticketed = for_write});
  } catch (...) {
    question->request.cancel();  // Or it would stay listed.
    throw;
  }
  return question;
}

void Transport::start(Request& request, Binding binding, Pages local,
                      const std::optional<std::string>& notification) {
  TransferOptions options{.ticketed = request.kind == Request::Kind::write};
  if (notification) options.notify = std::as_bytes(std::span(*notification));
  issue(request, std::move(binding), std::move(local), options);
}

void Transport::close() {
  is_closed_ = true;
  { const std::lock_guard after_those_under_way(issuing_); }
  transfers_.close();
}

void Transport::issue(Request& request, Binding binding, Pages local, TransferOptions options) {
  options.deadline = timeout;
  if (binding.opening) options.opening = &*binding.opening;
  const auto send = [&](const Address& peer) -> Result<Transfer> {
    const std::shared_lock lock(issuing_);
    if (is_closed_) return stopped();
    // A call that a drain has refused may get its questions through too, but is not submitted.
    std::optional<node::AcceptedStep> step;
    if (commitments->cover(peer.incarnation)) step.emplace();
    return request.kind == Request::Kind::write
               ? transfers_.push(peer, std::move(local), std::move(binding.remote), options)
               : transfers_.pull(peer, std::move(binding.remote), std::move(local), options);
  };
  request.start(std::move(binding.peer), binding.is_guess, std::cref(send));
}

}  // namespace stile::mooncake
