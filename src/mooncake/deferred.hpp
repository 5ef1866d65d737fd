// Transfers whose callers have their ids, though the peer has yet to tell its keys, or to accept a
// guess of them. One thread takes their steps side by side.
#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "mooncake/call.hpp"

namespace stile::mooncake {

/// Any thread may use it.
class Deferred {
 public:
  Deferred() = default;
  Deferred(const Deferred&) = delete;
  Deferred& operator=(const Deferred&) = delete;
  ~Deferred() { close(); }

  /// False if it has no thread, and can get none.
  [[nodiscard]] bool is_ready();
  /// Only once it is ready. The caller must leave `call` alone from here on.
  void add(std::shared_ptr<Call> call);
  /// It drops them, so their requests must have been given up.
  void close();

 private:
  using Calls = std::list<std::shared_ptr<Call>>;

  void tend();
  /// True if there is no more to do for it.
  [[nodiscard]] static bool advance(Call& call);

  std::mutex mutex_;
  std::condition_variable changed_;
  Calls added_;
  bool is_idle_ = true;  // Otherwise the thread soon looks again by itself.
  bool is_closed_ = false;
  std::thread thread_;
};

}  // namespace stile::mooncake
