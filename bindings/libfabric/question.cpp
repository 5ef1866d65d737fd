#include "question.hpp"

#include <new>
#include <utility>

#include "provider.hpp"

namespace stile::fabric {

Question::Question(Node& node, Progress& progress, const Address& address,
                   std::function<void(std::uint64_t)> on_end)
    : progress_(progress),
      on_end_(std::move(on_end)),
      endpoint_(node.connect({address.lanes}, progress.completions())) {
  // The address is valid and the endpoint is new, so only a want of memory can be the reason.
  if (!endpoint_.get_address(listing_, tag())) throw std::bad_alloc();
  progress_.expect_completion();
}

Question::~Question() {
  if (!open_) return;
  endpoint_.close();
  progress_.collect_until([this] { return !open_; });
}

void Question::complete(const Completion& completion) noexcept {
  open_ = false;
  if (completion.ok()) {
    process_ = endpoint_.peer_incarnation();
  } else if (const auto error = endpoint_.error(); error && completion.code != Errc::cancelled) {
    warn(error->message());  // A call that is refused has no entry to carry it.
  }
  if (on_end_) on_end_(process_);
}

}  // namespace stile::fabric
