// A mover that lends whatever it is asked for, and echoes what it hears.
#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "input.hpp"
#include "protocol/pulls.hpp"

namespace stile::fuzz {

/// Only in some inputs have the two ends agreed to movers.
[[nodiscard]] inline bool has_movers(const Input& input) {
  return input.text().ends_with('M');
}

/// Likewise for lists of pages.
[[nodiscard]] inline bool has_lists(const Input& input) {
  return input.text().ends_with('L') || input.text().ends_with("LM");
}

class EchoingLender final : public protocol::Lender {
 public:
  std::optional<Reference> lend(const Place& source) override {
    return Reference{.address = std::bit_cast<std::uint64_t>(source.start),
                     .stride = source.stride};
  }
  bool will_pull(const Place& /*destination*/) override { return true; }
  [[nodiscard]] bool is_open() const override { return true; }
  Bytes take_message() override { return said_ = std::exchange(heard_, {}); }
  bool handle_message(Bytes message) override {
    if (message.size() > 32) return false;
    heard_.assign(message.begin(), message.end());
    return true;
  }

 private:
  std::vector<std::byte> heard_;
  std::vector<std::byte> said_;
};

[[nodiscard]] inline Reference draw_reference(Input& input) {
  Reference reference{.address = input.near(1100 * input.below(4))};
  if (input.one_in(4)) {
    reference.stride = {static_cast<std::uint32_t>(input.near(220)),
                        static_cast<std::uint32_t>(input.near(440))};
  }
  return reference;
}

/// Gives `write` each slice of each destination, having checked that its source can be read as
/// such.
template <typename Write>
void make_reads(const protocol::Pull& pull, const Write& write) {
  STILE_CHECK(!pull.operations.empty());
  for (const auto& [from, to] : pull.reads) {
    STILE_CHECK(from.suits(to.size()));
    to.for_each_slice(0, [&](MutableBytes slice, std::size_t /*position*/) { write(slice); });
  }
}

}  // namespace stile::fuzz
