#include "weights/inquirer.hpp"

#include "weights/report.hpp"
#include "weights/tuning.hpp"

namespace stile::weights {

std::shared_ptr<const Inquiry> Inquirer::ask(const Address& seed, std::string_view name,
                                             Instant now) {
  std::shared_ptr<Route>& route = routes_[seed.to_string()];
  const std::optional<Error> error = route ? route->endpoint.error() : std::nullopt;
  // Only a reset takes an endpoint on to the successor of the process that its address names.
  const bool goes_on = error && error->code() == Errc::peer_restarted && route->endpoint.reset();
  if (!route || (error && !goes_on))
    route = std::make_shared<Route>(Route{node_.connect(seed, completions_)});
  route->used_at = now;
  const std::string request = static_cast<char>(kQuestion) + std::string(name);
  auto inquiry = std::make_shared<Inquiry>();
  // Nothing takes memory once the call has been accepted.
  const Tag tag{next_tag_++};
  decltype(open_) entry{{tag.value, {inquiry, route}}};
  const Status issued =
      route->endpoint.call({kService, std::as_bytes(std::span(request)), &inquiry->result}, tag);
  if (issued) {
    open_.merge(entry);
  } else {
    inquiry->outcome = issued;
  }
  return inquiry;
}

void Inquirer::advance(Instant now) {
  Completion completion;
  while (!open_.empty() && completions_.poll({&completion, 1}) > 0) {
    const auto entry = open_.extract(completion.tag);
    const auto& [inquiry, route] = entry.mapped();
    inquiry->outcome = completion.ok() ? Status() : fail(completion.code);
    inquiry->process = route->endpoint.peer_incarnation();
    if (const std::optional<Error> error = route->endpoint.error(); error && !completion.ok())
      inquiry->outcome = tl::unexpected(*error);
  }
  if (now < sweep_at_) return;
  sweep_at_ = now + kIdleRoute / 3;
  std::erase_if(routes_, [&](const auto& entry) {
    return !entry.second || now - entry.second->used_at >= kIdleRoute;
  });
}

// A result may be written until its endpoint is closed.
void Inquirer::close() {
  for (auto& [tag, open] : open_) open.route->endpoint.close();
  open_.clear();
  routes_.clear();
}

}  // namespace stile::weights
