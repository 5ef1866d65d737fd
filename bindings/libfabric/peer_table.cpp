#include "peer_table.hpp"

#include <algorithm>
#include <utility>

namespace stile::fabric {
namespace {

/// A node answers to any address whose first socket it has, so nobody need be asked about that.
/// But nodes on two machines may both list a private socket, and their other hosts then differ.
bool answers_to(const Address& node, const Address& address) {
  const auto has_hosts_of = [](const Address& whole, const Address& part) {
    return std::ranges::all_of(part.lanes, [&](const LaneAddress& lane) {
      return std::ranges::any_of(
          whole.lanes, [&](const LaneAddress& own) { return own.socket.ip == lane.socket.ip; });
    });
  };
  return overlap(node, Address{{address.lanes.front()}}) &&
         (has_hosts_of(node, address) || has_hosts_of(address, node));
}

}  // namespace

tl::expected<Peer*, int> PeerTable::find(const AddressVector& vector, fi_addr_t index,
                                         bool is_fenced) {
  if (is_fenced && follower_ != nullptr && vector.size() > 1 && vector.find(index) != nullptr) {
    domain_.progress().collect();
    if (is_following()) return tl::unexpected(-FI_EAGAIN);
  }
  const tl::expected<Peer*, int> peer = resolve(vector, index);
  if (!peer || !is_fenced) return peer;
  for (const auto& [process, address] : failed_and_removed_) {
    if (answers_to((*peer)->address(), address)) return tl::unexpected(-FI_ECONNRESET);
  }
  const std::uint64_t contests = vector.last_contest() + successions_;
  if (slots_[index].contests_heeded == contests) return peer;
  if (const int refusal = heed_predecessors(vector, **peer)) return tl::unexpected(refusal);
  slots_[index].contests_heeded = contests;
  return peer;
}

std::shared_ptr<Relay> PeerTable::relay_of(fi_addr_t index) {
  Slot& slot = slots_[index];
  if (slot.relay && slot.relay->state != Relay::State::unturned && !slot.peer->is_stuck())
    slot.relay = std::make_shared<Relay>(Relay{slot.relay->address});
  return slot.relay;
}

// A block may have gone by a dead process's index just before its successor's address was inserted.
// So a fence has such an index asked, and is refused if that now leads to the fence's own process.
int PeerTable::heed_predecessors(const AddressVector& vector, const Peer& peer) {
  int refusal = FI_SUCCESS;
  for (fi_addr_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (!slot.peer || slot.peer.get() == &peer || slot.peer->is_clear()) continue;
    const Address& address = vector.find(index)->address;
    if (!slot.question && !slot.has_successor && !vector.is_contested(address, slot.edition))
      continue;
    if (!overlap(address, peer.address())) continue;
    const tl::expected<Peer*, int> other = resolve(vector, index);
    if (other) continue;
    if (other.error() == -FI_EAGAIN) refusal = -FI_EAGAIN;
    if (other.error() == -FI_ECONNRESET && slot.question->process() == peer.process())
      return other.error();
    // The fence's own process has been silent, which shows nothing.
    if (other.error() == -FI_EHOSTUNREACH && answers_to(peer.address(), address))
      return other.error();
  }
  return refusal;
}

tl::expected<Peer*, int> PeerTable::resolve(const AddressVector& vector, fi_addr_t index) {
  const Spelling* const spelling = vector.find(index);
  if (spelling == nullptr) return tl::unexpected(-FI_EINVAL);
  if (index >= slots_.size()) slots_.resize(index + 1);
  Slot& slot = slots_[index];
  const Address& address = spelling->address;

  if (!failed_and_removed_.empty() && !audience_.has_unread_error()) clear_removed_failures();
  const bool is_contested = slot.has_successor || vector.is_contested(address, slot.edition);
  if (!is_contested) slot.edition = vector.edition();
  if (!is_contested && !slot.question && slot.peer && !slot.peer->may_be_lost()) {
    return slot.peer.get();
  }

  domain_.progress().collect();
  if (is_following()) {
    if (slot.peer.get() == follower_ && vector.size() == 1) return follower_;
    if (slot.peer || address.incarnation == 0 || address.incarnation == follower_->process() ||
        is_contested || overlap(address, follower_->address())) {
      return tl::unexpected(-FI_EAGAIN);
    }
    follower_->shun(address.incarnation);
  }
  if (!slot.peer && address.incarnation != 0) {
    attach(slot, address, nullptr);
    if (spelling->is_partial) {
      slot.peer->learn_lanes();
    } else if (spelling->is_printed && fills_a_name(address)) {
      slot.peer->learn_lanes_if_named_by(address);
    }
  }
  if (is_contested) {
    ask(slot, address, vector.edition());
  } else if (!slot.question && (!slot.peer || slot.peer->may_be_lost())) {
    if (slot.peer && vector.size() == 1) {
      follower_ = slot.peer.get();
      follower_->follow();
    } else {
      ask(slot, address, vector.edition());
    }
  }
  if (slot.question) {
    if (const int refusal = heed_answer(slot, *spelling)) return tl::unexpected(refusal);
    slot.question.reset();
  }
  return slot.peer.get();
}

// Both go at once, so that their two seconds do not add up. The probe tells whether the process is
// lost, by all of its lanes. The question tells who has this address then.
void PeerTable::ask(Slot& slot, const Address& address, std::uint64_t edition) {
  slot.question = std::make_unique<Question>(domain_.node(), domain_.progress(), address);
  slot.edition = edition;
  slot.has_successor = false;
  if (slot.peer) slot.peer->probe();
}

int PeerTable::heed_answer(Slot& slot, const Spelling& spelling) {
  Peer* const known = slot.peer.get();
  Question& question = *slot.question;
  if (known != nullptr && known->has_answered()) return FI_SUCCESS;
  if (question.is_open() || (known != nullptr && known->is_probing())) return -FI_EAGAIN;
  if (question.process() == 0) return -FI_EHOSTUNREACH;
  if (known != nullptr) {
    if (known->process() == question.process()) return FI_SUCCESS;
    // A signal by this index must not get away from a block that is failing by it.
    if (known->is_stuck()) return -FI_ECONNRESET;
    if (known->outstanding() > 0) return -FI_EAGAIN;
  }
  const bool learns = spelling.is_partial || spelling.address.lanes.size() == 1;
  Address address =
      learns ? with_listed_lanes(spelling.address, question.listing()) : spelling.address;
  address.incarnation = question.process();
  // By itself, an endpoint learns only from a lone lane.
  attach(slot, address, spelling.is_partial ? nullptr : &question.endpoint());
  const bool is_relay = !lists(question.listing(), spelling.address);
  slot.relay = is_relay ? std::make_shared<Relay>(Relay{spelling.address}) : nullptr;
  note_successor(*slot.peer);
  return FI_SUCCESS;
}

// An answer can reveal a restart, just as an insertion can.
void PeerTable::note_successor(const Peer& peer) {
  for (Slot& slot : slots_) {
    if (!slot.peer || slot.peer.get() == &peer || !answers_to(peer.address(), slot.peer->address()))
      continue;
    slot.has_successor = true;
    ++successions_;
  }
}

/// To the Peer of the address's incarnation. If this throws, the slot may have none.
void PeerTable::attach(Slot& slot, const Address& address, Endpoint* connected) {
  detach(slot);
  std::weak_ptr<Peer>& listed = by_process_[address.incarnation];
  if (const std::shared_ptr<Peer> peer = listed.lock()) {
    peer->add_lanes(address);
    slot.peer = peer;
    return;
  }
  listed = slot.peer = std::make_shared<Peer>(domain_, address, connected, audience_, trials_);
  if (failed_and_removed_.erase(address.incarnation) > 0) slot.peer->inherit_failure();
}

void PeerTable::detach(Slot& slot) {
  if (slot.peer.use_count() == 1) {
    Peer& peer = *slot.peer;
    domain_.progress().collect();
    std::ignore = is_following();
    if (!peer.is_clear()) failed_and_removed_.emplace(peer.process(), peer.address());
    peer.retire();
    by_process_.erase(peer.process());
    if (follower_ == &peer) follower_ = nullptr;
  }
  slot.peer.reset();
}

void PeerTable::clear_removed_failures() {
  failed_and_removed_.clear();
  trials_.clear_failures(nullptr);
}

/// Once the follower has its answer, this lists it under the process that gave it.
bool PeerTable::is_following() {
  if (follower_ == nullptr) return false;
  if (follower_->is_following()) return true;
  auto entry = by_process_.extract(std::ranges::find_if(
      by_process_, [this](const auto& listed) { return listed.second.lock().get() == follower_; }));
  entry.key() = std::exchange(follower_, nullptr)->process();
  by_process_.erase(entry.key());  // An attach() that threw may have left it, empty.
  by_process_.insert(std::move(entry));
  return false;
}

void PeerTable::forget(fi_addr_t index) {
  if (index >= slots_.size()) return;
  detach(slots_[index]);
  slots_[index] = {};
}

// An error sticks so that no signal can follow a loss that the application has not seen. So every
// error must have been read, and a peer whose failure is still on its way stays stuck.
bool PeerTable::recover() {
  const auto has_more_errors = [](const Slot& slot) {
    return slot.peer && slot.peer->failed() && slot.peer->outstanding() > 0;
  };
  domain_.progress().collect();
  if (audience_.has_unread_error() || std::ranges::any_of(slots_, has_more_errors)) return false;
  clear_removed_failures();
  const auto is_cleared = [](const Slot& slot) {
    return slot.peer && slot.peer->is_stuck() && slot.peer->outstanding() == 0;
  };
  for (Slot& slot : slots_) {
    if (!slot.question || slot.question->is_open()) continue;
    if (slot.question->process() == 0 || is_cleared(slot))
      slot = {.peer = std::move(slot.peer), .relay = std::move(slot.relay)};
  }
  for (const Slot& slot : slots_) {
    if (is_cleared(slot)) slot.peer->reset();
    if (slot.question && slot.question->is_open() && slot.peer && slot.peer->may_be_lost())
      slot.peer->probe();
  }
  return true;
}

void PeerTable::wind_up() {
  domain_.progress().collect();
  // All of them first: retiring one collects the completions of the others.
  for (const Slot& slot : slots_) {
    if (slot.peer) slot.peer->abandon();
  }
  for (fi_addr_t index = 0; index < slots_.size(); ++index) forget(index);
  trials_.stop_asking();
}

}  // namespace stile::fabric
