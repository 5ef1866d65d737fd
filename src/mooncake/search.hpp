// Asking who has a name, on a thread of its own, so that the caller can try other ways too.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "mooncake/directory.hpp"
#include "mooncake/servers_word.hpp"
#include "mooncake/steps.hpp"

namespace stile::mooncake {

struct Found {
  Address address;
  RegionHandle table;
  RegionHandle times;
  std::optional<RegionKey> standing{};
  /// The name's tag is that of another process that had the same fixed port.
  bool is_successor = false;
};

/// Callers share one until it begins. What it finds is then no older than their calls.
class Search {
 public:
  /// It tells `word`, if any, what the server says. `now` is by that one's clock.
  explicit Search(std::string name, std::shared_ptr<ServersWord> word = nullptr, Duration now = {})
      : name_(std::move(name)), word_(std::move(word)), made_at_(now) {}

  [[nodiscard]] bool can_be_shared() const { return began_at() == kNever; }
  [[nodiscard]] Instant began_at() const { return began_at_; }
  [[nodiscard]] bool is_finished() const { return finished_.rings() != 0; }
  [[nodiscard]] Pause pause(Duration longest) { return {longest, nullptr, &finished_}; }
  /// Once it has finished.
  [[nodiscard]] const Result<Found>& result() const { return result_; }

 private:
  friend class Searches;

  const std::string name_;
  const std::shared_ptr<ServersWord> word_;
  const Duration made_at_;
  std::atomic<Instant> began_at_{kNever};
  Result<Found> result_ = fail(Errc::origin_failed);  // Unless there is the memory for another.
  Doorbell finished_;
};

/// Any thread may use it.
class Searches {
 public:
  /// While searches for a name go unanswered, this is how often another begins.
  static constexpr std::chrono::milliseconds kEvery{100};

  /// `node` and `directory` must last until close(), which `stop` must precede.
  Searches(Node& node, Directory& directory, std::stop_token stop, Duration every = kEvery)
      : node_(node), directory_(directory), stop_(std::move(stop)), every_(every) {}
  Searches(const Searches&) = delete;
  Searches& operator=(const Searches&) = delete;
  ~Searches() { close(); }

  /// It begins once `previous`, if any, has finished or had its time. With no thread to be had,
  /// this call sees it to its end.
  void start(const std::shared_ptr<Search>& search, std::shared_ptr<Search> previous) noexcept;
  /// Waits for those under way, which may take a silent peer's two seconds.
  void close();

 private:
  struct Runner {
    std::shared_ptr<Search> search;
    std::thread thread{};
  };

  [[nodiscard]] bool start_runner(const std::shared_ptr<Search>& search,
                                  std::shared_ptr<Search> previous) noexcept;
  void run(Search& search, Search* previous) noexcept;
  [[nodiscard]] Result<Found> look(const Search& search);

  Node& node_;
  Directory& directory_;
  const std::stop_token stop_;
  const Duration every_;
  std::mutex mutex_;
  std::condition_variable caller_left_;
  std::list<Runner> runners_;
  unsigned callers_ = 0;  // Those that are running a search themselves.
  bool is_closed_ = false;
};

}  // namespace stile::mooncake
