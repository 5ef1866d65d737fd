#include "weights/mail.hpp"

#include <array>

#include "weights/tuning.hpp"

namespace stile::weights {
namespace {

constexpr Duration kIdle = 3s;
constexpr std::size_t kMostUnconfirmed = 1024;

}  // namespace

void Mail::send(const Letter& letter, Instant now) {
  const Address& to = letter.to;
  const std::pair key(to.incarnation, to.incarnation == 0
                                          ? to.to_string() + ' ' + letter.message.name
                                          : std::string());
  auto found = routes_.find(key);
  if (found != routes_.end() && found->second.endpoint.error()) {
    routes_.erase(found);
    found = routes_.end();
  }
  if (found == routes_.end()) {
    const CompletionQueue completions;
    found = routes_.emplace(key, Route{completions, node_.connect(to, completions)}).first;
  }
  Route& route = found->second;
  route.used_at = now;
  std::array<Completion, 16> confirmed;
  while (const std::size_t count = route.completions.poll(confirmed)) route.unconfirmed -= count;
  // Only asks go to a seed by its lanes, and one for each name is enough while it is silent.
  if (route.unconfirmed >= (to.incarnation == 0 ? 1 : kMostUnconfirmed)) return;
  const std::vector<std::byte> request = encode(letter.message);
  if (route.endpoint.call({.service = kService, .request = request}, Tag{})) ++route.unconfirmed;
}

void Mail::advance(Instant now) {
  if (now < sweep_at_) return;
  sweep_at_ = now + kIdle / 3;
  std::erase_if(routes_, [&](const auto& entry) { return now - entry.second.used_at >= kIdle; });
}

}  // namespace stile::weights
