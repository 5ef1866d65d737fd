// What the control socket and the metrics port share: a connection carries one request and one
// reply. All clients are served from one thread, which waits for none of them.
#pragma once

#include <poll.h>

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "os/file.hpp"
#include "stile/error.hpp"

namespace stile::os {

class RequestServer {
 public:
  /// Is given a request without its ending. If it runs out of memory, the client is hung up on.
  using Answer = std::function<std::string(std::string_view request)>;

  struct Rules {
    /// Where a request's ending starts, or npos if it has not come. The rest is never looked at.
    std::size_t (*find_ending)(std::string_view received) = nullptr;
    std::size_t max_request_bytes = 0;
    std::size_t max_clients = 0;                   ///< The oldest makes way once it has had 50 ms.
    std::chrono::seconds timeout{};                ///< For a whole connection, however it is spent.
    bool (*admits)(const File& client) = nullptr;  ///< Everybody, if null.
  };

  /// `listening` is a socket that does not block, and that outlives the server.
  [[nodiscard]] static Result<std::unique_ptr<RequestServer>> start(int listening,
                                                                    const Rules& rules,
                                                                    Answer answer);

  RequestServer(int listening, File stop, const Rules& rules, Answer answer);
  RequestServer(const RequestServer&) = delete;
  RequestServer& operator=(const RequestServer&) = delete;
  ~RequestServer();

 private:
  using Clock = std::chrono::steady_clock;

  struct Client {
    File socket;
    Clock::time_point deadline;
    Clock::time_point safe_until;  ///< From being hung up on to make room.
    std::string request{};
    std::string reply{};
    std::size_t sent_bytes = 0;
  };

  void run();
  [[nodiscard]] bool wait_for_work();
  [[nodiscard]] Clock::duration time_until_room() const;
  void accept_one();
  /// False once there is nothing more to do for the client.
  [[nodiscard]] bool serve(Client& client);

  const int listening_;
  const File stop_;
  const Rules rules_;
  const Answer answer_;
  // These two have all their room from the start.
  std::vector<Client> clients_;  // Oldest first.
  std::vector<pollfd> watched_;
  bool accept_failed_ = false;
  std::thread thread_;
};

}  // namespace stile::os
