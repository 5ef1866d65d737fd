#include "registry/confirmations.hpp"

#include <pthread.h>

#include <algorithm>
#include <new>

#include "os/boot_time.hpp"
#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile::registry {

using std::chrono::nanoseconds;

Confirmations::Confirmations(std::shared_ptr<Etcd> etcd, std::string prefix, nanoseconds length,
                             nanoseconds interval)
    : etcd_(std::move(etcd)),
      prefix_(std::move(prefix)),
      length_(length),
      interval_(interval),
      thread_(os::start_thread([this] { run(); })) {}

Confirmations::~Confirmations() {
  stop();
}

void Confirmations::stop() {
  const os::Uncancellable uncancellable;
  std::call_once(stopped_, [this] {
    stop_.request_stop();
    thread_.join();
  });
}

void Confirmations::add(std::string_view name, const Claim& claim, nanoseconds asked_at) {
  const std::lock_guard lock(mutex_);
  Confirmation& last = by_name_.try_emplace(std::string(name), Confirmation{claim}).first->second;
  if (last.asked_at >= asked_at) return;
  const Lead lead = last.claim.standing == claim.standing ? last.lead : Lead();
  last = {.claim = claim, .asked_at = asked_at, .lead = lead};
}

void Confirmations::compare_clocks(std::string_view name, RegionKey standing, nanoseconds reading,
                                   nanoseconds asked_at) {
  const std::lock_guard lock(mutex_);
  const auto found = by_name_.find(name);
  if (found == by_name_.end() || found->second.claim.standing != standing) return;
  Lead& lead = found->second.lead;
  const nanoseconds now = os::boot_time();
  const nanoseconds least = reading - now;
  lead.most = std::min(lead.most, std::max(least, reading - asked_at));
  // Drift adds up unnoticed, or no request to etcd would ever be later than the last gain.
  if (least - lead.most < interval_ / 10) return;
  if (found->second.asked_at > lead.noticed_at) lead.gained = {};
  lead.gained += std::min(least - lead.most, length_ - lead.gained);
  lead.most = least;
  lead.noticed_at = now;
}

bool Confirmations::covers(std::string_view name, RegionKey standing) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_name_.find(name);
  if (found == by_name_.end() || found->second.claim.standing != standing) return false;
  const Confirmation& known = found->second;
  const nanoseconds unseen =
      known.asked_at > known.lead.noticed_at ? nanoseconds() : known.lead.gained;
  return os::boot_time() + unseen < known.asked_at + length_ && !stop_.stop_requested();
}

void Confirmations::run() {
  ::pthread_setname_np(::pthread_self(), "stile-leases");
  const Deadline until_stopped{stop_.get_token()};
  while (!stop_.stop_requested()) {
    const auto next_at = Deadline::Clock::now() + interval_;
    try {
      confirm_all();
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it tries again.
    }
    until_stopped.sleep(next_at - Deadline::Clock::now());
  }
}

void Confirmations::confirm_all() {
  std::unique_lock lock(mutex_);
  if (by_name_.empty()) return;
  lock.unlock();
  const nanoseconds asked_at = os::boot_time();
  const auto found = etcd_->get(edition_key(prefix_), etcd_->within_timeout(stop_.get_token()));
  if (!found) return;
  const std::string edition = found->value_or(Entry{}).value;

  std::vector<KeyRange> unread;
  lock.lock();
  std::erase_if(by_name_, [&](const auto& each) {
    return !each.second.is_held && each.second.asked_at + length_ <= asked_at;
  });
  for (auto& [name, known] : by_name_) {
    if (edition.empty() || known.edition != edition) {
      unread.push_back(Holding::keys_of(prefix_ + name));
    } else if (known.is_held) {
      known.asked_at = std::max(known.asked_at, asked_at);
    }
  }
  lock.unlock();

  const auto entries = etcd_->get_ranges(unread, etcd_->within_timeout(stop_.get_token()));
  if (!entries) return;
  for (std::size_t at = 0; at < unread.size(); ++at) {
    const std::string& key = unread[at].start;
    const Holding holding = Holding::among((*entries)[at], key);
    const std::lock_guard for_one(mutex_);
    const auto place = by_name_.find(std::string_view(key).substr(prefix_.size()));
    if (place == by_name_.end() || place->second.asked_at > asked_at) continue;
    Confirmation& known = place->second;
    known.edition = edition;
    known.is_held = holding.is_claimed_by(known.claim);
    if (known.is_held) known.asked_at = asked_at;
    // A vacant name, or an earlier claim from a backup, ends nothing: the holder may yet return.
    if (holding.has_ended(known.claim)) by_name_.erase(place);
  }
}

}  // namespace stile::registry
