#include "weights/mail.hpp"

#include <array>

#include "node/drain/commitments.hpp"
#include "weights/tuning.hpp"

namespace stile::weights {
namespace {

constexpr std::size_t kMostUnconfirmed = 1024;

}  // namespace

void Mail::send(const Letter& letter, Instant now) {
  const Address& to = letter.to;
  auto found = routes_.find(to.incarnation);
  if (found != routes_.end() && found->second.endpoint.error()) {
    routes_.erase(found);
    found = routes_.end();
  }
  if (found == routes_.end()) {
    const CompletionQueue completions;
    found =
        routes_.emplace(to.incarnation, Route{completions, node_.connect(to, completions)}).first;
  }
  Route& route = found->second;
  route.used_at = now;
  std::array<Completion, 16> confirmed;
  while (const std::size_t count = route.completions.poll(confirmed)) route.unconfirmed -= count;
  if (route.unconfirmed >= kMostUnconfirmed) return;
  const std::vector<std::byte> request = encode(letter.message);
  const node::AcceptedStep step;  // Of a fetch at one end or the other.
  if (route.endpoint.call({.service = kService, .request = request}, Tag{})) ++route.unconfirmed;
}

void Mail::advance(Instant now) {
  if (now < sweep_at_) return;
  sweep_at_ = now + kIdleRoute / 3;
  std::erase_if(routes_,
                [&](const auto& entry) { return now - entry.second.used_at >= kIdleRoute; });
}

}  // namespace stile::weights
