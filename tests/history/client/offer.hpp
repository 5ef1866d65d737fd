// A window as its target holds it: registered, and put where its origin looks.
#pragma once

#include <memory>

#include "client.hpp"
#include "stile/doorbell.hpp"
#include "window.hpp"

namespace history {

class Offer {
 public:
  Offer(Client& client, unsigned origin, Kind kind, stile::Doorbell* doorbell = nullptr);

  [[nodiscard]] const Window& window() const { return *window_; }

  void revoke();
  /// After revoke(): paints over the data, so that even a repeated write would show.
  void seal();
  /// Some time after seal(): records whether anything has changed.
  void audit();

 private:
  [[nodiscard]] std::filesystem::path draft(unsigned origin, Kind kind) const;
  [[nodiscard]] stile::Region open_up(stile::Rights rights, stile::Doorbell* doorbell) const;

  Client& client_;
  std::unique_ptr<Window> window_;
  std::uint64_t first_offset_;
  stile::Region region_;
  stile::Region read_only_;
  std::uint64_t words_when_revoked_ = 0;
};

}  // namespace history
