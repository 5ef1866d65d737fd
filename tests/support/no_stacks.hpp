#pragma once

#include <pthread.h>

#include <cstddef>

namespace stile::test {

/// While it lives, no thread can be started in this process.
struct NoStacks {
  NoStacks() {
    pthread_getattr_default_np(&attributes);
    pthread_attr_getstacksize(&attributes, &usual_bytes);
    ask_for(std::size_t{1} << 60);
  }
  ~NoStacks() {
    ask_for(usual_bytes);
    pthread_attr_destroy(&attributes);
  }
  void ask_for(std::size_t bytes) {
    pthread_attr_setstacksize(&attributes, bytes);
    pthread_setattr_default_np(&attributes);
  }
  pthread_attr_t attributes{};
  std::size_t usual_bytes = 0;
};

}  // namespace stile::test
