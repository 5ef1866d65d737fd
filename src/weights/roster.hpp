// The members of a fleet that one of them has heard of. News travels along the line both ways, so
// whoever is cut off can find the others without a seed.
#pragma once

#include <unordered_map>
#include <vector>

#include "weights/messages.hpp"

namespace stile::weights {

class Roster {
 public:
  /// Later members can still join, and be referred to.
  static constexpr std::size_t kMost = 16384;

  /// False if it was known.
  bool add(const Address& member) {
    if (places_.contains(member.incarnation)) return false;
    if (members_.size() < kMost) {
      members_.push_back(member);
      places_.emplace(member.incarnation, members_.size() - 1);
    }
    return true;
  }

  [[nodiscard]] const Address* find(std::uint64_t incarnation) const {
    const auto found = places_.find(incarnation);
    return found == places_.end() ? nullptr : &members_[found->second];
  }
  [[nodiscard]] const std::vector<Address>& members() const { return members_; }

  /// Adds as many as fit, from `told` on, and moves that past them.
  void tell(Message& message, std::size_t& told) const {
    for (std::size_t lanes = 0; told < members_.size(); ++told) {
      lanes += members_[told].lanes.size();
      if (lanes > kLanesInAMessage) return;
      message.members.push_back(members_[told]);
    }
  }

 private:
  std::vector<Address> members_;
  std::unordered_map<std::uint64_t, std::size_t> places_;
};

}  // namespace stile::weights
