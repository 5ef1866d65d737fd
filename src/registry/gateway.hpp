// Posts JSON to whichever member of an etcd cluster answers. Any thread may use it.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "os/deadline.hpp"
#include "registry/http_client.hpp"
#include "stile/process_local.hpp"
#include "stile/registry.hpp"
#include "values/json.hpp"

namespace stile::registry {

using os::Deadline;

class Gateway {
 public:
  /// A member that is added to each reply: its HTTP header of that name, in seconds since 1970.
  static constexpr std::string_view kDate = "Date";

  [[nodiscard]] static Status validate(const RegistryConfig& config);
  explicit Gateway(RegistryConfig config);

  /// Tries each endpoint once, from the one that answered last, or the next if that was slow. So a
  /// request that timed out may take effect twice, and must be harmless if it does. If time is
  /// short, the next is asked before the last has timed out, and the first answer counts. After
  /// a call that no member has answered, all are asked at once. A stop is noticed within a second.
  [[nodiscard]] Result<values::JsonValue> post(std::string_view path,
                                               const values::JsonText& request,
                                               const Deadline& deadline = {});

  [[nodiscard]] std::chrono::milliseconds timeout() const { return config_.timeout; }
  /// Of the latest request that was answered.
  [[nodiscard]] Deadline::Clock::duration last_latency() const { return last_took_; }

 private:
  using Session = std::unique_ptr<HttpClient>;

  struct Pool {
    std::mutex mutex;
    std::vector<Session> idle;
  };

  class Round;

  void note_answer(std::size_t first, std::size_t turn, Deadline::Clock::duration took,
                   const Deadline& deadline);
  [[nodiscard]] Session take_session();
  [[nodiscard]] Session new_session() const;
  void keep_session(Session session);
  void drop_sessions();

  const RegistryConfig config_;
  std::vector<std::string> urls_;
  std::atomic<std::size_t> preferred_{0};
  std::atomic<bool> is_away_{false};  ///< No member answered the last call.
  std::atomic<std::chrono::steady_clock::duration> last_took_{};  ///< The last answer.
  std::atomic<std::chrono::steady_clock::time_point> stays_until_{};
  /// A forked child does without, since these connections are its parent's.
  const detail::ProcessLocal<Pool> pool_{std::make_shared<Pool>()};
};

}  // namespace stile::registry
