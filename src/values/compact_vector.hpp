// A vector that takes 16 bytes, not 24, for what thousands of idle endpoints each have.
#pragma once

#include <algorithm>
#include <boost/container/options.hpp>
#include <boost/container/vector.hpp>
#include <cstdint>
#include <memory>

namespace stile {

template <typename T>
using CompactVector = boost::container::vector<
    T, std::allocator<T>,
    boost::container::vector_options_t<boost::container::stored_size<std::uint32_t>>>;

template <typename T, typename Test>
void erase_if(CompactVector<T>& all, Test test) {
  all.erase(std::remove_if(all.begin(), all.end(), test), all.end());
}

}  // namespace stile
