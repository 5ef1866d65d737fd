// The mover for lanes that have `rdma = "...,direct"`: the card READs exposed memory of the peer's.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "movers/kind.hpp"
#include "movers/verbs/rail.hpp"

namespace stile::movers::verbs {

class Direct final : public Kind {
 public:
  /// By lane, and null for one that has none.
  explicit Direct(std::vector<std::shared_ptr<Rail>> rails) : rails_(std::move(rails)) {}

  [[nodiscard]] Number number() const override { return Number::verbs; }
  [[nodiscard]] bool reaches(unsigned lane, bool /*may_share_host*/) const override {
    return lane < rails_.size() && rails_[lane];
  }
  /// A target cannot refuse a reference, so it does not once any GPU's memory could not be pinned.
  [[nodiscard]] bool reaches_devices() const override { return !has_missed_a_device_; }
  [[nodiscard]] bool suits(const Place& place) const override;
  [[nodiscard]] std::unique_ptr<Mover> make(const Setting& setting) const override;
  [[nodiscard]] Result<std::shared_ptr<void>> expose(MutableBytes memory,
                                                     bool readable) const override;
  /// The same, once it is known where the memory is.
  [[nodiscard]] Result<std::shared_ptr<void>> expose(const Memory& memory) const;

 private:
  [[nodiscard]] Rail& any_rail() const;

  const std::vector<std::shared_ptr<Rail>> rails_;
  mutable std::atomic<bool> has_missed_a_device_{false};
};

}  // namespace stile::movers::verbs
