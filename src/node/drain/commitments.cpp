#include "node/drain/commitments.hpp"

#include <algorithm>

#include "node/drain/drainer.hpp"
#include "node/node_core.hpp"

namespace stile::node {
namespace {

thread_local int accepted_steps = 0;

bool contains(const std::vector<std::uint64_t>& processes, std::uint64_t process) {
  return std::ranges::find(processes, process) != processes.end();
}

}  // namespace

AcceptedStep::AcceptedStep() {
  ++accepted_steps;
}

AcceptedStep::~AcceptedStep() {
  --accepted_steps;
}

bool AcceptedStep::is_under_way() {
  return accepted_steps > 0;
}

struct Committed {
  Committed(std::shared_ptr<Commitments> its_owner, std::uint64_t its_process)
      : owner(std::move(its_owner)), process(its_process) {
    const std::lock_guard lock(owner->mutex_);
    if (process == Commitments::kAnyProcess) {
      leavers = owner->leavers_.emplace(owner->leavers_.end());
    } else {
      ++owner->counts_[process];
    }
  }
  Committed(const Committed&) = delete;
  Committed& operator=(const Committed&) = delete;

  ~Committed() {
    if (owner->birth_.inherited()) return;
    const std::lock_guard lock(owner->mutex_);
    if (process == Commitments::kAnyProcess) {
      owner->leavers_.erase(leavers);
    } else if (const auto count = owner->counts_.find(process); --count->second == 0) {
      owner->counts_.erase(count);
    }
  }

  const std::shared_ptr<Commitments> owner;
  const std::uint64_t process;
  Commitments::Leavers::iterator leavers;
};

std::shared_ptr<Commitments> Commitments::of(const Node& node) {
  return NodeCore::of(node).drainer().commitments;
}

// It is counted first, so a drain either sees it or has it refused.
Result<Commitment> Commitments::accept(std::uint64_t process, const Address& peer) {
  if (birth_.inherited()) return Birth::refusal();
  Commitment work = extend(process);
  const auto leaving = leaving_.lock();
  if (!leaving) return work;
  return leaving->admit(process, peer).map([&] { return std::move(work); });
}

Commitment Commitments::extend(std::uint64_t process) {
  return std::make_shared<Committed>(shared_from_this(), process);
}

bool Commitments::cover(std::uint64_t process) const {
  const std::lock_guard lock(mutex_);
  if (counts_.contains(process)) return true;
  // The oldest has heard every farewell that the others have.
  return !leavers_.empty() && (!has_left(process) || contains(leavers_.front(), process));
}

bool Commitments::cover(std::uint64_t process, const Committed& work) const {
  if (work.process != kAnyProcess) return work.process == process;
  const std::lock_guard lock(mutex_);
  return !has_left(process) || contains(*work.leavers, process);
}

bool Commitments::empty() const {
  const std::lock_guard lock(mutex_);
  return counts_.empty() && leavers_.empty();
}

void Commitments::add_chore(std::weak_ptr<Chore> chore) {
  const std::lock_guard lock(mutex_);
  std::erase_if(chores_, [](const auto& each) { return each.expired(); });
  chores_.push_back(std::move(chore));
}

void Commitments::drop_chores() {
  std::unique_lock lock(mutex_);
  const std::vector<std::weak_ptr<Chore>> chores = chores_;
  lock.unlock();
  for (const auto& each : chores) {
    if (const std::shared_ptr<Chore> chore = each.lock()) chore->drop();
  }
}

void Commitments::hear_farewell(std::uint64_t process) {
  const auto leaving = leaving_.lock();
  const std::lock_guard lock(mutex_);
  if (!leaving || leaving->has(process)) return;
  for (std::vector<std::uint64_t>& each : leavers_) each.push_back(process);
  leaving->add(process);
}

bool Commitments::has_left(std::uint64_t process) const {
  const auto leaving = leaving_.lock();
  return leaving && leaving->has(process);
}

}  // namespace stile::node
