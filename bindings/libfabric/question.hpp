// Asks which process answers at an address, by an endpoint of its own that carries no work.
#pragma once

#include <cstdint>
#include <functional>

#include "lane_sets.hpp"
#include "progress.hpp"
#include "stile/node.hpp"

namespace stile::fabric {

/// All of it needs the domain's lock. It must not be destroyed from within a collect().
class Question final : public Recipient {
 public:
  /// Any incarnation in the address is ignored. `on_end` must not throw.
  Question(Node& node, Progress& progress, const Address& address,
           std::function<void(std::uint64_t process)> on_end = {});
  Question(const Question&) = delete;
  Question& operator=(const Question&) = delete;
  ~Question();

  [[nodiscard]] bool is_open() const { return open_; }
  /// The incarnation that has answered, or zero.
  [[nodiscard]] std::uint64_t process() const { return process_; }
  [[nodiscard]] const AddressText& listing() const { return listing_; }
  /// It is connected to process(), so a new Peer may take it.
  [[nodiscard]] Endpoint& endpoint() { return endpoint_; }

  void complete(const Completion& completion) noexcept override;

 private:
  Progress& progress_;
  std::function<void(std::uint64_t)> on_end_;
  AddressText listing_{};
  Endpoint endpoint_;
  std::uint64_t process_ = 0;
  bool open_ = true;
};

}  // namespace stile::fabric
