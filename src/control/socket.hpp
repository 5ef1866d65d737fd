// The control socket, from both ends. A connection carries one line to the
// server and one line back.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <cstddef>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>

#include "stile/error.hpp"
#include "values/file.hpp"

namespace stile::control {

inline constexpr std::size_t kMaxRequestBytes = 4096;
inline constexpr std::size_t kMaxClients = 16;
inline constexpr std::chrono::seconds kPatience{5};

/// Sends `request` and returns the reply, both without their newline.
[[nodiscard]] Result<std::string> ask(const std::filesystem::path& socket,
                                      std::string_view request);

/// Serves all its clients from one thread, and waits for none of them.
class Listener {
 public:
  using Answer = std::function<std::string(std::string_view request)>;

  [[nodiscard]] static Result<std::unique_ptr<Listener>> start(const std::filesystem::path& socket,
                                                               Answer answer);

  Listener(std::filesystem::path path, values::File socket, values::File stop, Answer answer);
  ~Listener();

 private:
  using Clock = std::chrono::steady_clock;

  struct Client {
    values::File socket;
    Clock::time_point deadline;
    std::string request{};
    std::string unsent_reply{};
  };

  void run();
  [[nodiscard]] bool wait_for_work();
  void accept_one();
  /// False once there is nothing more to do for the client.
  [[nodiscard]] bool serve(Client& client);

  std::filesystem::path path_;
  struct stat bound_ {};
  values::File socket_;
  values::File stop_;
  Answer answer_;
  std::deque<Client> clients_;  ///< Oldest first.
  bool accept_failed_ = false;
  std::thread thread_;
};

}  // namespace stile::control
