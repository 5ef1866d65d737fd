// The thread that runs the watches of a node's peers, and answers other nodes' questions
// (protocol/watch/watch.hpp).
//
// It is apart from the I/O threads, and takes no endpoint's lock, so that whether a process lives
// can be told however far behind those are. Nor does it need memory or a free descriptor.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "lanes/datagram.hpp"
#include "lanes/datagram_socket.hpp"
#include "protocol/watch/watch.hpp"
#include "stile/error.hpp"
#include "stile/fault.hpp"

namespace stile::node {

struct Context;

class Lookout {
 public:
  /// One peer's watch. Its lookout and its lanes must outlive it.
  class Post final : protocol::Watch::Driver {
   public:
    Post(Lookout* lookout, protocol::QuestionBudget& budget, const Address& peer);
    Post(const Post&) = delete;
    Post& operator=(const Post&) = delete;
    ~Post();

    protocol::Watch watch;

   private:
    friend class Lookout;
    using Hook = boost::intrusive::set_member_hook<boost::intrusive::optimize_size<true>>;

    void wake_by(Instant at) noexcept override;

    Lookout* const lookout_;
    const Address& peer_;
    // Under the lock of the timers.
    std::uint64_t number_ = 0;  // Zero until it first needs the thread.
    Instant due_at_ = kNever;
    Duration absent_{};  // The lookout's, when the timer was set.
    Hook by_time_;
    Hook by_number_;
  };

  explicit Lookout(Context& context) : context_(context) {}
  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;
  ~Lookout() { stop(); }

  [[nodiscard]] Status start();
  /// It frees the ports too.
  void stop();
  /// From any thread: where each of our lanes listens now. While one cannot have its UDP port,
  /// peers find it by dialling.
  void listen_on(std::span<const std::optional<SocketAddress>> lanes);
  /// From any thread: a listener has left dials in its backlog, for want of room.
  void note_waiting_dials(Instant now) { dials_waited_at_.store(now, std::memory_order_relaxed); }

 private:
  struct Ear {
    std::optional<SocketAddress> at;
    lanes::DatagramSocket socket;
  };
  template <auto kKey>
  struct KeyOf {
    using type = std::remove_cvref_t<decltype(std::declval<Post>().*kKey)>;  // NOLINT
    const type& operator()(const Post& post) const { return post.*kKey; }
  };
  template <auto kHook, auto kKey>
  using Posts =
      boost::intrusive::multiset<Post, boost::intrusive::member_hook<Post, Post::Hook, kHook>,
                                 boost::intrusive::key_of_value<KeyOf<kKey>>>;
  /// For each family, the one in use and the one before it.
  static constexpr std::size_t kAskers = 4;

  void run();
  /// Gives a bit for each socket that has something: the lanes', and then the askers.
  [[nodiscard]] unsigned wait();
  void note_time(Instant expected_at);
  void rouse() const;
  void open_ears(Instant now);
  /// As they are now. The first is the one to ask with.
  [[nodiscard]] const lanes::Keyring::Entries& keys();
  void read(std::size_t socket);
  void answer(unsigned lane, lanes::Verified question, lanes::DatagramSocket::Way way);
  void handle_answer(const lanes::Datagram& answer);
  /// False if none is due.
  [[nodiscard]] bool serve_next();
  void ask(const Post& post, protocol::Watch::Lanes lanes, Instant now);
  void send(const lanes::SignedDatagram& question, const lanes::DatagramSocket::Way& way,
            unsigned own_lane);
  [[nodiscard]] bool is_lost(FaultDirection way, unsigned lane, const SocketAddress& peer) const;

  Context& context_;
  os::File bell_;
  std::thread thread_;
  std::atomic<bool> stopping_{false};
  std::atomic<Instant> dials_waited_at_{};

  std::mutex sockets_mutex_;
  std::array<Ear, kMaxLanes> ears_;
  Instant reopen_at_ = kNever;  // If one of them has no socket.

  std::mutex serving_mutex_;  // No Post is destroyed meanwhile. It comes before a watch's lock,
  std::mutex timers_mutex_;   // and this one after.
  Posts<&Post::by_time_, &Post::due_at_> timers_;
  Posts<&Post::by_number_, &Post::number_> posts_;
  std::uint64_t last_number_ = 0;
  Instant sleeps_until_{};
  Duration absent_{};  // In all: the time for which the thread should have run, and did not.

  // Its own thread's.
  std::array<lanes::DatagramSocket, kAskers> askers_;
  lanes::Keyring::Entries keys_;
  Instant seen_at_{};
};

}  // namespace stile::node
