// Hears senders say goodbye (goodbyes.hpp).
#pragma once

#include <memory>
#include <new>
#include <utility>

#include "node/drain/commitments.hpp"
#include "stile/calls.hpp"
#include "values/bytes.hpp"

namespace stile::node {

/// The caller has no work for the callee, and never will have. The request is ignored.
inline constexpr Service kGoodbyeService{70};

class GoodbyeHandler final : public CallHandler {
 public:
  explicit GoodbyeHandler(std::shared_ptr<Commitments> commitments)
      : commitments_(std::move(commitments)) {}

  CallResult handle(const Caller& caller, Bytes /*request*/) noexcept override try {
    commitments_->finished.add(caller.address.incarnation);
    return {};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }

 private:
  const std::shared_ptr<Commitments> commitments_;
};

}  // namespace stile::node
