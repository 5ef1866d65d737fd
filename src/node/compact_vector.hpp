// A vector that takes 16 bytes, not 24, for what thousands of idle endpoints each have.
#pragma once

#include <boost/container/options.hpp>
#include <boost/container/vector.hpp>
#include <cstdint>
#include <memory>

namespace stile::node {

template <typename T>
using CompactVector = boost::container::vector<
    T, std::allocator<T>,
    boost::container::vector_options_t<boost::container::stored_size<std::uint32_t>>>;

}  // namespace stile::node
