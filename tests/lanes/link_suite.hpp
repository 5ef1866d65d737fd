// What every kind of link must do. A kind instantiates it with a function that makes its two ends.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <memory>

#include "lanes/carrier.hpp"

namespace stile::lanes {

struct LinkSide {
  SocketAddress address;
  std::shared_ptr<CarrierPort> port{};  ///< Null for TCP.
};

/// The dialler's, and the acceptor's.
using LinkSides = std::array<LinkSide, 2>;

class AnyLink : public testing::TestWithParam<LinkSides (*)()> {};

}  // namespace stile::lanes
