// From a peer's name to the process that has it.
//
// What is known of memory belongs to the process that was reached. A name only leads to one.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "mooncake/directory.hpp"
#include "mooncake/process.hpp"
#include "mooncake/search.hpp"

namespace stile::mooncake {

/// Whichever process has a name. Any thread may use it. It must outlast its procedures, which may
/// be dropped after any step.
class Peer {
 public:
  Peer(std::string name, Transport& transport, Directory& directory, Searches& searches)
      : name_(std::move(name)), transport_(transport), directory_(directory), searches_(searches) {}

  /// The last that was found, or null.
  [[nodiscard]] std::shared_ptr<Process> process() const;

  /// Learns the keys: in one round trip, if nothing has changed.
  Steps<Result<Binding>> bind(const Intent& intent);
  /// Asks what is registered now. From here on, addresses mean the process that answered.
  Steps<Result<Process::Copy>> probe();

  /// A call that submits has given up waiting, and none has bound since.
  std::atomic<bool> is_slow{false};

 private:
  using SharedProcess = std::shared_ptr<Process>;

  /// A process, if any, and the question that it has been asked.
  struct Asked {
    SharedProcess process;
    SharedQuestion question;
  };

  /// Which of its two ways a search for the holder should prefer.
  struct Preference {
    Instant patient_until;  ///< Until then, the known process does not end the search.
    bool only_known;        ///< No successor would be of any use.
  };

  /// Gives a process that has the name, and the answer that shows it.
  Steps<Result<Asked>> ask_holder(SharedProcess known, SharedQuestion slow, bool for_write);
  /// Once the question is done. If the process is unsure of its name, waits until the server's word
  /// settles that, either way.
  Steps<Result<Asked>> outwait_doubt(Asked asked);
  Steps<Result<SharedProcess>> reach(SharedProcess known, SharedQuestion slow);
  Steps<Result<SharedProcess>> search_once(Asked known, Preference preference);

  [[nodiscard]] std::shared_ptr<Search> share_search();
  /// Begins a search if the server's word would otherwise grow too old. Gives the latest.
  std::shared_ptr<Search> renew_word();
  [[nodiscard]] ServersWord::Verdict word_on(const Asked& asked) const;
  /// Once the question is done: whether it answered, and may be sent a transfer now.
  [[nodiscard]] bool has_its_name(const Asked& asked) const;
  [[nodiscard]] bool is_unsure(const Asked& asked) const;
  /// The process that has the name, by this search or by a later one.
  [[nodiscard]] SharedProcess adopt(const Found& found, Instant found_at);
  [[nodiscard]] Result<Binding> unless_restarted(const SharedProcess& process, const Intent& intent,
                                                 Binding binding);

  const std::string name_;
  Transport& transport_;
  Directory& directory_;
  Searches& searches_;
  const std::shared_ptr<ServersWord> word_ = std::make_shared<ServersWord>();
  mutable std::mutex mutex_;
  SharedProcess process_;
  std::shared_ptr<Search> search_;
};

}  // namespace stile::mooncake
