// An event speaks only of its latest recording. To keep hold of an earlier one, a stream that
// carries no copies waits for it, and an event of our own is recorded behind that wait.
#pragma once

#include <cstddef>
#include <vector>

#include "memory/driver.hpp"

namespace stile::memory {

/// For a copier's thread. It allocates only when it is made.
class Recordings {
 public:
  /// Such a wait cannot be cancelled, and holds up those behind it. So each has a stream to itself,
  /// unless this many are taken. Then it may end late, though never early.
  static constexpr std::size_t kMostStreams = 32;

  Recordings(const Driver& driver, std::size_t most_held);

  /// Sets `ours` to an event that fires once the present recording of `theirs` has.
  [[nodiscard]] cuda::Code hold(cuda::Event theirs, cuda::Event& ours);
  /// Takes that back, whether or not it has fired, and sets it to null.
  void let_go(cuda::Event& ours);
  /// Gives the driver back all that has been let go.
  void release();

 private:
  [[nodiscard]] cuda::Code choose_stream(cuda::Stream& chosen);

  const Driver& driver_;
  std::vector<cuda::Stream> streams_;
  std::size_t turn_ = 0;
  std::vector<cuda::Event> spare_;
};

}  // namespace stile::memory
