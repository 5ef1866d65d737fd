// A node's own drain. It tells every node that has sent to it, by a call, and asks until each has
// no more work for it. It has no thread: whoever waits does the asking.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "stile/node.hpp"
#include "values/time.hpp"

namespace stile::node {

class Drainer {
 public:
  /// As Node::drain(), for any number of threads.
  [[nodiscard]] Status drain(Node& node, Duration timeout);

 private:
  enum class Answer : std::uint8_t {
    none,  ///< It has yet to answer, or has gone silent.
    busy,
    clear,
    unable,  ///< It is too old to know the call, or cannot be reached from here.
  };

  struct Sender {
    SocketAddress name;
    std::optional<Endpoint> endpoint{};
    Answer answer = Answer::none;
    bool is_asked = false;
    bool has_failed = false;
    // What its sessions show.
    bool is_connected = false;
    std::uint64_t received_bytes = 0;
    Instant heard_at{};

    [[nodiscard]] bool is_done(Instant now) const;
  };

  /// What it still waits for, or nothing.
  [[nodiscard]] std::string step(Node& node);
  [[nodiscard]] bool survey(Node& node, Instant now);
  void take_answers();
  static void ask(std::uint64_t process, Sender& sender);

  std::mutex mutex_;
  Instant began_at_ = kNever;
  std::optional<CompletionQueue> completions_;
  std::map<std::uint64_t, Sender> senders_;  // By process.
};

}  // namespace stile::node
