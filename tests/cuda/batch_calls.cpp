#include "machine.hpp"

namespace stile::test::stand_in {
namespace {

// One set of attributes, for every copy, whose first field asks for the stream's order. Its last
// must ask for overlap, or a real driver may put the copies behind the application's kernels.
bool are_valid(const int* attributes, const std::size_t* starts, std::size_t count) {
  return count == 1 && starts[0] == 0 && attributes[0] == 1 && attributes[5] == 1;
}

}  // namespace

extern "C" {

int cuMemcpyBatchAsync(Address* to, Address* from, std::size_t* sizes, std::size_t count,
                       int* attributes, std::size_t* starts, std::size_t attribute_count,
                       std::size_t* failed_index, Stream* stream) {
  *failed_index = SIZE_MAX;
  if (!are_valid(attributes, starts, attribute_count)) return kInvalidValue;
  return issue_copies(to, from, sizes, count, stream);
}

#if STAND_IN_VERSION >= 13
int cuMemcpyBatchAsync_v2(Address* to, Address* from, std::size_t* sizes, std::size_t count,
                          int* attributes, std::size_t* starts, std::size_t attribute_count,
                          Stream* stream) {
  if (!are_valid(attributes, starts, attribute_count)) return kInvalidValue;
  return issue_copies(to, from, sizes, count, stream);
}
#endif

}  // extern "C"
}  // namespace stile::test::stand_in
