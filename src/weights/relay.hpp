// The serving half of a member: who follows it, and where other askers should go.
#pragma once

#include <map>
#include <optional>

#include "values/time.hpp"
#include "weights/stock.hpp"

namespace stile::weights {

class Relay {
 public:
  /// The ask is for the stock's offer.
  void handle_ask(Stock& stock, const Address& from, const Header& ask, Instant now);
  void handle_leave(std::uint64_t incarnation);
  /// Tells its followers of a longer prefix.
  void announce(Stock& stock, Instant now);
  /// Tells them to look elsewhere.
  void dismiss(Stock& stock);

  [[nodiscard]] bool has_heir() const { return heir_ != 0; }

 private:
  struct Client {
    Address address;
    std::uint64_t serial = 0;
    std::uint64_t have_bytes = 0;
    Instant heard_at{};
    Instant served_at{};
    std::size_t told = 0;  ///< Of the roster.
  };

  [[nodiscard]] bool is_of_use(const Stock& stock, std::uint64_t asker, const Header& ask) const;
  [[nodiscard]] bool take_place(Stock& stock, const Address& from, const Header& ask, Instant now);
  static void serve(Stock& stock, Client& client, Instant now);

  std::map<std::uint64_t, Client> followers_;
  std::uint64_t heir_ = 0;  // One of them, or zero.
  /// Where the line is thought to end. It spares each newcomer a walk along all of it.
  std::optional<Address> last_newcomer_;
};

}  // namespace stile::weights
