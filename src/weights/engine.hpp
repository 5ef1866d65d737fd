// A node's holdings, and the thread that runs them. One mutex guards them all. The node's I/O
// threads take only another, to queue a message or to answer a question.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "weights/holding.hpp"

namespace stile::weights {

class Engine final : public std::enable_shared_from_this<Engine>, private CallHandler {
 public:
  Engine(Node& node, Doorbell* doorbell)
      : node_(node), callers_doorbell_(doorbell), mail_(node), inquirer_(node, doorbell_) {}
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() { close(); }

  [[nodiscard]] Status start();
  [[nodiscard]] Result<std::shared_ptr<Record>> add(Holding::Request request);
  void cancel(const Record& record);
  void close(const Record& record);
  void close();

 private:
  struct Arrival {
    Address from;
    std::vector<std::byte> bytes;
  };
  struct Entry {
    std::unique_ptr<Holding> holding;
    Report report{};
  };
  using Holdings = std::map<std::string, Entry, std::less<>>;

  CallResult handle(const Caller& caller, Bytes request) noexcept override;
  Doorbell* doorbell_to_ring() noexcept override { return &doorbell_; }

  void run();
  [[nodiscard]] Instant advance(Instant now);
  void deliver(const Arrival& arrival, Instant now);
  [[nodiscard]] Status make_way(const Holding::Request& ours, const Error& reason, bool by_name);
  void forget_closed();

  Node& node_;
  Doorbell* const callers_doorbell_;
  const std::shared_ptr<node::Commitments> commitments_ = node::Commitments::of(node_);
  Doorbell doorbell_;

  std::mutex arrivals_mutex_;
  std::vector<Arrival> arrivals_;

  /// Held for the whole of add() and close(), so that registering tensors holds up no other set.
  std::mutex changing_;
  std::optional<Serving> serving_;
  std::thread thread_;
  /// A sound driver can pause for seconds, and only the caller of offer() waits for this one.
  Digester offers_digester_{30s};

  std::mutex mutex_;
  bool closed_ = false;
  Mail mail_;
  Inquirer inquirer_;
  Digester digester_{memory::CopierOptions().timeout};
  /// Its keys and reports change only under `arrivals_mutex_` too.
  Holdings holdings_;
};

}  // namespace stile::weights
