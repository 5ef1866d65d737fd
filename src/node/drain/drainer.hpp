// A node's own drain. It tells every node that has sent to it, by a call, and asks until each has
// no more work for it. It has no thread: whoever waits does the asking.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "lanes/key_pair.hpp"
#include "node/completions.hpp"
#include "node/drain/commitments.hpp"
#include "node/drain/signs_of_life.hpp"
#include "stile/node.hpp"
#include "values/time.hpp"

namespace stile::node {

class Drainer {
 public:
  explicit Drainer(std::weak_ptr<Leaving> leaving)
      : commitments(std::make_shared<Commitments>(std::move(leaving))) {}

  /// As Node::drain(), for any number of threads.
  [[nodiscard]] Status drain(Node& node, Duration timeout);

  /// For whoever is going to stop the node's program from outside: it also waits until that has
  /// taken the blocks and notifications that would die with it. It gives try_again meanwhile.
  [[nodiscard]] Status drain_from_outside(Node& node);

  const std::shared_ptr<Commitments> commitments;

 private:
  enum class Answer : std::uint8_t {
    none,  ///< It has yet to answer, or has gone silent.
    busy,
    clear,
    unable,  ///< It does not know the call.
  };

  /// What the sessions of one process show.
  struct Presence {
    std::size_t sessions = 0;
    std::uint64_t received_bytes = 0;
    bool is_connected = false;
    bool was_cut_off = false;  ///< A session's last connection ended, and not by its doing.
    Instant hung_up_at{};      ///< The latest connection to end did.
  };

  /// It is taken for gone only on evidence. Silence is none, and nor is a connection's end: it may
  /// be paused or cut off, with work that it has accepted. That holds even if it has hung up
  /// itself, which it also does to a connection that has fallen silent.
  struct Sender {
    Address address;
    std::vector<SocketAddress> local_lanes{};  ///< This host would refuse in its place.
    lanes::PublicKey node{};
    bool can_be_dialled = true;  ///< Not if it listens only on the loopback of another host.
    bool came_late = false;      ///< After the drain had begun.
    Presence presence{};

    std::optional<Endpoint> endpoint{};
    Instant opened_at{};  ///< That endpoint was, so it has found nothing older.
    Answer answer = Answer::none;
    bool is_asked = false;
    bool has_answered = false;          ///< So it can be asked, and its silence is no firewall's.
    bool has_had_work = false;          ///< More than lookups and pings.
    bool has_lost_a_session = false;    ///< One was cut off and forgotten, since it was last here.
    bool is_absent = false;             ///< Half of its lanes refuse, or lead to another process.
    Instant absent_since = kNever;      ///< It first was, since it last was found not to be.
    bool is_behind_a_firewall = false;  ///< It has spoken while they did.
    bool is_replaced = false;           ///< A reset has gone on to its successor.
    Instant seeks_until{};              ///< It has asked after this node, with no connection to it.
    Instant seen_at{};                  ///< It has had no connection since.
    /// It has asked well after that, so it hung up for a silence and not to exit.
    bool has_outlived_its_hangup = false;

    /// Its first lane that is not local, if it has one.
    [[nodiscard]] const SocketAddress& name() const;
    /// At what its endpoint has found.
    void look(Instant now);
    /// Takes what its sessions and its datagrams have shown since the last time.
    void hear(const Presence& found, const SignsOfLife::Signs& signs, Instant now);
    /// It was absent, and was found so again by dials that began two seconds later.
    [[nodiscard]] bool is_absent_for_good() const;
    [[nodiscard]] bool is_done(Instant now) const;
    [[nodiscard]] const char* why_awaited() const;
  };

  /// What it still waits for, or nothing.
  [[nodiscard]] std::string step(Node& node);
  [[nodiscard]] std::string awaited_work(Node& node);
  [[nodiscard]] bool survey(Node& node);
  void take_answers();
  void ask(Node& node, Sender& sender, bool has_finished);

  std::mutex mutex_;
  Instant began_at_ = kNever;
  std::shared_ptr<Completions> completions_;
  std::map<std::uint64_t, Sender> senders_;  // By process.
};

}  // namespace stile::node
