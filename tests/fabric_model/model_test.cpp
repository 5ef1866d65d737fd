// Random programs, in random Worlds, over the whole provider. The checker never looks inside it: a
// write is for the process whose key it has.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <random>
#include <ranges>
#include <set>

#include "fabric_model/world.hpp"
#include "libfabric/domain.hpp"
#include "libfabric/key_trials.hpp"
#include "support/heap.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kNever = SIZE_MAX;
constexpr std::uint64_t kWrongKeysEnd = 2000;

struct Index {
  fi_addr_t index = 0;
  Address address;
  const Process* made_for = nullptr;
  bool is_removed = false;
  std::set<const Process*> has_led_to{made_for};
  std::set<const Process*> may_stand_for{
      made_for};  ///< Those, less the dead that it was asked past.
};

/// Its number is its offset. Times are counts of writes posted.
struct Write {
  const Index* by = nullptr;
  const Process* to = nullptr;
  bool is_fenced = false;
  /// Its key is nobody's, and its index may have stood for another: nothing says it is for `to`.
  bool is_for_nobody = false;
  std::uint64_t key = 0;
  bool has_landed = false;
  std::optional<int> outcome{};
  std::size_t read_at = kNever;
  std::size_t acknowledged_at = kNever;
  std::size_t cleared_at = kNever;  ///< Of all its process's indices.
};

/// A libfabric application, and the checker of what it is promised.
class Program {
 public:
  explicit Program(World& world) : world_(world) {
    world.on_landing = [this](const Process& at, std::uint64_t number, bool is_late) {
      is_late ? check_late(at, number) : check_order(at, number);
      writes_[number].has_landed = true;
    };
    fi_av_attr table{};
    fi_cq_attr queue{.format = FI_CQ_FORMAT_CONTEXT};
    require(fi_av_open(&domain_, &table, &vector_, nullptr) == 0, "fi_av_open");
    require(fi_cq_open(&domain_, &queue, &queue_, nullptr) == 0, "fi_cq_open");
    open();
  }
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;
  ~Program() {
    for (fid* object : {&endpoint_->fid, &queue_->fid, &vector_->fid}) fi_close(object);
  }

  /// With an incarnation it is a name, and otherwise text.
  const Index& insert(Address address, const Process& process, bool as_text) {
    address.incarnation = as_text ? 0 : process.number;
    Index& added = add(address, process);
    const fabric::Name name = fabric::to_name({address});
    const std::string text = address.to_string();
    require((as_text ? fi_av_insertsvc(vector_, text.c_str(), nullptr, &added.index, 0, nullptr)
                     : fi_av_insert(vector_, &name, 1, &added.index, 0, nullptr)) == 1,
            "an insertion");
    note(fmt::format("index {} is {} {}", added.index, as_text ? "text" : "name", text));
    return added;
  }

  /// Text that fi_av_lookup has made a name of.
  void insert_by_lookup(const Address& address, const Process& process) {
    Index& text = add(address, process);
    fabric::Name name{};
    std::size_t bytes = name.size();
    require(fi_av_insertsvc(vector_, address.to_string().c_str(), nullptr, &text.index, 0,
                            nullptr) == 1 &&
                fi_av_lookup(vector_, text.index, &name, &bytes) == 0 &&
                fi_av_remove(vector_, &text.index, 1, 0) == 0 &&
                fi_av_insert(vector_, &name, 1, &text.index, 0, nullptr) == 1,
            "an insertion by lookup");
    note(fmt::format("index {} is looked up from text {}", text.index, address.to_string()));
  }

  /// Comes after each change in the World.
  void note_where_indices_lead() {
    for (Index& index : indices) {
      for (const Process& process : world_.processes) {
        // The lanes of one process's indices are pooled, and its successor may be met by any.
        const auto leads_there = [&](const Index& other) {
          return world_.reaches(other.address, process, false) && are_kin(index, other);
        };
        const bool is_alone = std::ranges::count(indices, false, &Index::is_removed) == 1;
        if (is_alone ? std::ranges::none_of(indices, leads_there) : !leads_there(index)) continue;
        index.has_led_to.insert(&process);
        index.may_stand_for.insert(&process);
      }
    }
  }

  void remove(Index& index) {
    note(fmt::format("remove {}", index.index));
    require(fi_av_remove(vector_, &index.index, 1, 0) == 0, "a removal");
    index.is_removed = true;
  }

  /// Lets the index be answered first, if it must be.
  void write(const Index& by, const Process& to, std::uint64_t key, bool is_fenced) {
    if (try_write(by, to, key, is_fenced) != -FI_EAGAIN) return;
    drain();
    require(try_write(by, to, key, is_fenced) != -FI_EAGAIN, "an index is never answered");
  }

  ssize_t try_write(const Index& by, const Process& to, std::uint64_t key, bool is_fenced) {
    const std::size_t number = writes_.size();
    for (Write& each : writes_) {
      if (each.outcome && each.by->is_removed) acknowledge(each);
    }
    const iovec local{&word_, sizeof word_};
    const fi_rma_iov remote{number, sizeof word_, key};
    const bool is_wrong = key < kWrongKeysEnd;
    if (!is_wrong) world_.give_out(RegionKey{key});
    Write& added = writes_.emplace_back(
        Write{&by, &to, is_fenced, is_wrong && by.may_stand_for != std::set{&to}, key});
    const fi_msg_rma message{&local, nullptr, 1, by.index, &remote, 1, &added};
    const std::clock_t start = std::clock();
    const ssize_t status = fi_writemsg(endpoint_, &message, is_fenced ? FI_FENCE : 0);
    posting_time += std::clock() - start;
    if (status == -FI_EAGAIN || status == -FI_EHOSTUNREACH || status == -FI_ECONNRESET) {
      was_refused_ |= status != -FI_EAGAIN;
      note(fmt::format("a write by {} is refused with {}", by.index, -status));
      writes_.pop_back();
      return status;
    }
    require(status == 0, "a write");
    note(fmt::format("write {} by {} to {}, key {}{}", number, by.index, to.number, key,
                     is_fenced ? ", fenced" : ""));
    return status;
  }

  /// Lets the provider hear of what has completed.
  void poll() { fi_cq_read(queue_, nullptr, 0); }

  bool read_one() {
    fi_cq_err_entry entry{};
    const ssize_t status = fi_cq_read(queue_, &entry, 1);
    if (status == -FI_EAGAIN) return false;
    if (status == -FI_EAVAIL) fi_cq_readerr(queue_, &entry, 0);
    Write& ended = *static_cast<Write*>(entry.op_context);
    note(fmt::format("the write by {} ends with {}", ended.by->index, entry.err));
    require(!ended.outcome, "a write has two outcomes");
    require(entry.err != 0 || ended.has_landed, "a write has succeeded, and not landed");
    if (entry.err == FI_ECANCELED) check_cancellation(ended);
    ended.outcome = entry.err;
    ended.read_at = writes_.size();
    return true;
  }

  void enable() {
    if (fi_enable(endpoint_) != 0) return;
    note("enable");
    for (Write& each : writes_) {
      if (each.outcome) clear(each);
    }
  }

  void reopen() {
    note("reopen");
    require(fi_close(&endpoint_->fid) == 0, "fi_close");
    while (read_one()) continue;
    for (Write& each : writes_) {
      each.outcome = each.outcome.value_or(FI_ECANCELED);
      each.read_at = std::min(each.read_at, writes_.size());
      clear(each);
    }
    open();
  }

  void drain() {
    poll();
    for (int round = 0; round < 1000 && !world_.busy().empty(); ++round, poll()) {
      for (World::Stream* stream : world_.busy()) world_.step(*stream, false);
    }
    while (read_one()) continue;
    const auto open = std::ranges::find(writes_, std::optional<int>(), &Write::outcome);
    require(open == writes_.end(), fmt::format("write {} hangs", open - writes_.begin()));
  }

  [[nodiscard]] std::size_t posted() const { return writes_.size(); }

  [[nodiscard]] std::size_t succeeded() const {
    return std::ranges::count(writes_, std::optional(0), &Write::outcome);
  }

  /// Of the first `count` writes.
  void require_those_for_silent_nodes_to_have_ended(std::size_t count) {
    while (read_one()) continue;
    for (std::size_t number = 0; number < count; ++number) {
      const Write& write = writes_[number];
      if (write.outcome || (write.to->is_alive && !write.to->is_paused)) continue;
      require(false, fmt::format("write {} has outlasted its two seconds", number));
    }
  }

  /// Whether it succeeds, with nothing else going on.
  bool signal(const Index& by, const Process& to) {
    const std::size_t before = posted();
    write(by, to, to.key(0), true);
    drain();
    return posted() > before && writes_.back().outcome == 0;
  }

  [[nodiscard]] bool any_has_failed() const {
    return was_refused_ ||
           std::ranges::any_of(writes_, [](const Write& each) { return each.outcome != 0; });
  }

  void note(const std::string& line) {
    if (broken.empty()) story += line + '\n';
  }
  void require(bool holds, const std::string& what) {
    if (!holds && broken.empty()) broken = what;
  }

  std::list<Index> indices;
  std::string story;
  std::string broken;
  std::clock_t posting_time = 0;

 private:
  void open() {
    fi_tx_attr sending{};
    fi_ep_attr kind{.type = FI_EP_RDM};
    fi_info info{.caps = FI_RMA | FI_WRITE, .tx_attr = &sending, .ep_attr = &kind};
    require(fi_endpoint(&domain_, &info, &endpoint_, nullptr) == 0 &&
                fi_ep_bind(endpoint_, &vector_->fid, 0) == 0 &&
                fi_ep_bind(endpoint_, &queue_->fid, FI_TRANSMIT) == 0 && fi_enable(endpoint_) == 0,
            "a new endpoint");
  }

  /// Text, or a process's first name, makes the indices that share a socket with it be asked again.
  Index& add(const Address& address, const Process& process) {
    const auto is_shared = [&](const LaneAddress& lane) { return has_lane(address, lane.socket); };
    const auto has_its_incarnation = [&](const Index& other) {
      return other.address.incarnation == address.incarnation;
    };
    if (address.incarnation == 0 || std::ranges::none_of(indices, has_its_incarnation)) {
      for (Index& other : indices) {
        if (std::ranges::none_of(other.address.lanes, is_shared)) continue;
        std::erase_if(other.may_stand_for, [](const Process* each) { return !each->is_alive; });
      }
    }
    return indices.emplace_back(Index{0, address, &process});
  }

  static bool are_kin(const Index& one, const Index& other) {
    return std::ranges::find_first_of(one.has_led_to, other.has_led_to) != one.has_led_to.end();
  }

  /// Only a removal cancels a write, or an earlier failure at its own process, or one with that
  /// process's key.
  void check_cancellation(const Write& cancelled) {
    std::size_t number = 0;
    while (&writes_[number] != &cancelled) ++number;
    const auto has_its_key = [&](const Write& earlier) {
      return std::ranges::any_of(cancelled.by->has_led_to, [&](const Process* process) {
        return process->claims_every_key || (earlier.to == process && earlier.key >= kWrongKeysEnd);
      });
    };
    const auto is_before_a_fence = [&](const Write& earlier) {
      for (std::size_t at = number;; --at) {
        if (writes_[at].is_fenced && (at == number || are_kin(*writes_[at].by, *earlier.by)))
          return true;
        if (&writes_[at] == &earlier) return false;
      }
    };
    const auto is_the_cause = [&](const Write& earlier) {
      return earlier.outcome != 0 && earlier.cleared_at > number &&
             (are_kin(*earlier.by, *cancelled.by) ||
              (has_its_key(earlier) && is_before_a_fence(earlier)));
    };
    require(cancelled.by->is_removed ||
                std::any_of(writes_.begin(), writes_.begin() + static_cast<std::ptrdiff_t>(number),
                            is_the_cause),
            fmt::format("write {} was cancelled for another process's failure", number));
  }

  void clear(Write& write) const {
    acknowledge(write);
    write.cleared_at = std::min(write.cleared_at, writes_.size());
  }

  void acknowledge(Write& write) const {
    write.acknowledged_at = std::min(write.acknowledged_at, writes_.size());
  }

  /// All that is ahead of its fence has landed, unless the program knew better when it posted this.
  void check_order(const Process& at, std::size_t number) {
    note(fmt::format("write {} lands", number));
    bool is_fenced = writes_[number].is_fenced;
    for (std::size_t earlier = number; earlier-- > 0;) {
      Write& other = writes_[earlier];
      if (other.to != &at || other.acknowledged_at <= number) continue;
      if (other.is_for_nobody && other.by != writes_[number].by) continue;
      require(!is_fenced || other.has_landed,
              fmt::format("write {} has passed write {}", number, earlier));
      is_fenced |= other.is_fenced;
    }
  }

  void check_late(const Process& at, std::size_t number) {
    note(fmt::format("write {} lands late", number));
    for (std::size_t later = writes_[number].read_at; later < writes_.size(); ++later) {
      require(writes_[later].to != &at || !writes_[later].has_landed,
              fmt::format("write {} has landed on write {}", number, later));
    }
  }

  World& world_;
  std::deque<Write> writes_;
  std::uint64_t word_ = 0;
  bool was_refused_ = false;
  fabric::Fabric fabric_;
  fabric::Domain domain_{fabric_, Node::start({}).value(), {}, FI_MR_PROV_KEY};
  fid_av* vector_ = nullptr;
  fid_cq* queue_ = nullptr;
  fid_ep* endpoint_ = nullptr;
};

SocketAddress socket_at(unsigned network, unsigned machine, unsigned port) {
  return SocketAddress::parse(fmt::format("10.{}.0.{}:{}", network, machine + 1, port)).value();
}

/// One seed's history. There are three places for a node, of which two may share a machine.
class History {
 public:
  /// With `lanes_mislead`, a name may have no lane that its node lists.
  /// With `relays_mislead`, text may have a relay beside other lanes, and relays are turned.
  History(unsigned seed, bool has_faults, bool lanes_mislead, bool is_timed, bool relays_mislead)
      : random_(seed),
        has_faults_(has_faults),
        lanes_mislead_(lanes_mislead),
        relays_mislead_(relays_mislead) {
    for (unsigned place = 0; place < running_.size(); ++place) start(place);
    for (int turn = 0; turn < 200 && program.broken.empty(); ++turn) {
      take_a_turn();
      if (has_faults) program.note_where_indices_lead();
      if (is_timed && one_in(40)) let_two_seconds_pass();
    }
    world_.down.clear();
    for (Process* process : running_) process->is_paused = false;
    program.drain();
    program.require(has_faults || !program.any_has_failed(), "a write has failed with no fault");
    start_afresh();
    world_.land_late_writes();
  }

 private:
  unsigned below(std::size_t limit) { return static_cast<unsigned>(random_() % limit); }
  bool one_in(unsigned count) { return below(count) == 0; }

  [[nodiscard]] bool is_taken(const SocketAddress& socket) const {
    return std::ranges::any_of(world_.processes, [&](const Process& process) {
      return process.is_alive &&
             (has_lane(process.address, socket) || has_lane(process.former, socket));
    });
  }

  // There are so few ports that a successor often has some of the old ones, and so has a neighbour.
  void start(unsigned place) {
    const unsigned machine = shares_a_machine_ ? std::min(place, 1U) : place;
    Process process{world_.processes.size() + 1, {}};
    process.relay = running_[place] != nullptr ? running_[place]->relay : socket_at(9, place, 1);
    process.has_the_private_lane = place == 0;
    if (has_private_lanes_ && machine == place) {
      process.address.lanes.push_back({World::private_lane()});
    }
    for (unsigned network = 0; network < 4; ++network) {
      if (network != 1 && one_in(5)) continue;
      unsigned port = 7000 + below(2);
      while (is_taken(socket_at(network, machine, port))) ++port;
      process.address.lanes.push_back({socket_at(network, machine, port)});
    }
    running_[place] = &world_.processes.emplace_back(process);
    program.note(
        fmt::format("process {} starts at {}", process.number, process.address.to_string()));
  }

  void kill(Process& process) {
    if (!std::exchange(process.is_alive, false)) return;
    process.last_seen = world_.processes.size();
    program.note(fmt::format("process {} dies", process.number));
  }

  void renumber(Process& process) {
    renumber(process, process.address.lanes.front().socket);
    if (!lanes_mislead_) return;
    for (LaneAddress& lane : process.address.lanes) renumber(process, lane.socket);
  }

  void renumber(Process& process, SocketAddress& socket) {
    // If it has the lane from another, that may be all that shows where an old address leads.
    const auto had_it = [&](const Process& each) { return has_lane(each.address, socket); };
    if (socket == World::private_lane() || process.address.lanes.size() == 1 ||
        std::ranges::count_if(world_.processes, had_it) > 1) {
      return;
    }
    const SocketAddress fresh = socket_at(8, 0, 1 + renumberings_++);
    process.former.lanes.push_back({std::exchange(socket, fresh)});
    program.note(fmt::format("process {} is now {}", process.number, process.address.to_string()));
  }

  void insert(const Process& process) {
    Address address = process.address;
    const unsigned spelling = below(7);
    if (spelling == 2) address = {{{process.relay}}};
    if (spelling > 2) {
      for (std::size_t at = address.lanes.size(); at > 1; --at) {
        std::swap(address.lanes[at - 1], address.lanes[below(at)]);
      }
    }
    if (spelling > 3) address.lanes.resize(spelling == 4 ? 1 + below(address.lanes.size()) : 1);
    if (relays_mislead_ && spelling > 4) {
      if (has_private_lanes_ && one_in(2)) address = {{process.address.lanes.front()}};
      address.lanes.insert(address.lanes.begin() + below(2), {process.relay});
    }
    const bool is_ambiguous = address == Address{{{World::private_lane()}}};
    if (is_ambiguous && !(has_faults_ && process.has_the_private_lane)) return;
    if (lanes_mislead_ && spelling != 0 && one_in(2))
      return program.insert_by_lookup(address, process);
    program.insert(address, process, spelling != 0 && (is_ambiguous || !one_in(3)));
  }

  Index* any_index() {
    std::vector<Index*> present;
    for (Index& index : program.indices) {
      if (!index.is_removed) present.push_back(&index);
    }
    return present.empty() ? nullptr : present[below(present.size())];
  }

  /// To the process that the index was made for, or to a successor or a standby that it names now.
  void write(const Index& index) {
    const Process* const named = world_.named_by(index.address, false);
    const Process* const to = named == nullptr ? index.made_for : named;
    const bool is_turned = relays_mislead_ && has_lane(index.address, to->relay);
    if (to != index.made_for && !is_turned &&
        (index.made_for->is_alive || to->number <= index.made_for->last_seen)) {
      return;
    }
    const std::uint64_t key = has_faults_ && one_in(30) ? 1000 + below(1000) : to->key(below(2));
    const bool is_fenced = one_in(3);
    if (has_faults_) program.note_where_indices_lead();
    if (program.try_write(index, *to, key, is_fenced) != -FI_EAGAIN || one_in(3)) return;
    for (int round = 0; round < 2; ++round) {
      for (World::Stream* stream : world_.busy()) {
        if (stream->work.front().kind != Work::Kind::put) world_.step(*stream, true);
      }
    }
    program.try_write(index, *to, key, is_fenced);
  }

  void take_a_turn() {
    const unsigned choice = below(100);
    Index* const index = any_index();
    const std::vector<World::Stream*> busy = world_.busy();
    if (choice < 6 || index == nullptr) {
      insert(*running_[below(running_.size())]);
    } else if (choice < 30) {
      write(*index);
    } else if (choice < 72) {
      if (!busy.empty()) world_.step(*busy[below(busy.size())], !one_in(3));
      if (!one_in(4)) program.poll();
    } else if (choice < 84) {
      while (program.read_one() && !one_in(8)) continue;
    } else if (choice < 90) {
      program.enable();
    } else if (has_faults_) {
      make_a_fault(*index);
    }
  }

  void make_a_fault(Index& index) {
    const unsigned place = below(running_.size());
    Process& process = *running_[place];
    if (relays_mislead_ && one_in(6)) {
      Process& next = *running_[(place + 1) % running_.size()];
      std::swap(process.relay, next.relay);
      return program.note(fmt::format("{} and {} swap relays", process.number, next.number));
    }
    const unsigned choice = below(20);
    if (choice < 5) {
      kill(process);
      start(place);
      if (one_in(2)) insert(*running_[place]);
    } else if (choice < 6) {
      kill(process);
    } else if (choice < 8) {
      process.is_paused = true;
      program.note(fmt::format("process {} is paused", process.number));
    } else if (choice < 10) {
      world_.down.push_back(index.address.lanes.front().socket);
      program.note(world_.down.back().to_string() + " is down");
    } else if (choice < 14) {
      if (one_in(2)) world_.land_late_writes();
      world_.down.clear();
      for (Process* each : running_) each->is_paused = false;
      program.note("all is up");
    } else if (choice < 15) {
      if (process.is_alive) renumber(process);
    } else if (choice < 19) {
      program.remove(index);
    } else if (one_in(3)) {
      program.reopen();
    }
  }

  /// Does all the work that somebody answers.
  void hear_answers() {
    for (std::size_t round = 0; round < 2 * program.posted() + 20; ++round) {
      program.poll();
      for (World::Stream* stream : world_.busy()) world_.step(*stream, true);
    }
  }

  /// Stile fails the work that it has had for so long. The program goes on meanwhile, and nothing
  /// that it had posted before to a silent node may need two seconds more.
  void let_two_seconds_pass() {
    hear_answers();
    const std::size_t posted = program.posted();
    program.note(fmt::format("two seconds begin after {} writes", posted));
    for (World::Stream* stream : world_.busy()) stream->work.front().is_overdue = true;
    for (unsigned turns = below(4); turns > 0; --turns) {
      if (one_in(2)) insert(*running_[below(running_.size())]);
      if (one_in(4)) program.enable();
      Index* const index = any_index();
      if (index != nullptr) one_in(5) ? program.remove(*index) : write(*index);
      hear_answers();
    }
    for (World::Stream* stream : world_.busy()) {
      if (!stream->work.empty() && stream->work.front().is_overdue) world_.step(*stream, false);
      program.poll();
    }
    hear_answers();
    program.require_those_for_silent_nodes_to_have_ended(posted);
  }

  /// Whatever has happened, each living node can be signalled by its name, after one more error.
  void start_afresh() {
    for (const Process* process : running_) {
      if (!process->is_alive) continue;
      program.enable();
      const Index& index = program.insert(process->address, *process, false);
      if (program.signal(index, *process)) continue;
      program.enable();
      program.require(program.signal(index, *process), "a sound node cannot be reached");
    }
  }

  std::mt19937 random_;
  const bool has_faults_;
  const bool lanes_mislead_;
  const bool relays_mislead_;
  const bool has_private_lanes_ = one_in(3);
  const bool shares_a_machine_ = one_in(2);
  unsigned renumberings_ = 0;
  World world_;
  std::array<Process*, 3> running_{};

 public:
  Program program{world_};
};

/// STILE_MODEL_SEEDS asks for more.
void try_seeds(unsigned count, bool has_faults, bool lanes_mislead = false, bool is_timed = false,
               bool relays_mislead = false) {
  const char* const wanted = std::getenv("STILE_MODEL_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  if (wanted != nullptr) count = static_cast<unsigned>(std::stoul(wanted));
  unsigned failures = 0;
  std::string shortest;
  for (unsigned seed = 0; seed < count; ++seed) {
    const History history(seed, has_faults, lanes_mislead, is_timed, relays_mislead);
    const Program& program = history.program;
    if (program.broken.empty()) continue;
    const std::string report = fmt::format("{}seed {}: {}", program.story, seed, program.broken);
    if (failures++ == 0 || report.size() < shortest.size()) shortest = report;
  }
  EXPECT_EQ(failures, 0U) << shortest;
}

TEST(Model, NoWritePassesAFenceOrLandsLateWhateverHappensToAddressesAndNodes) {
  try_seeds(3000, true);
}

TEST(Model, WithNoFaultNothingFailsHoweverTheNodesAreSpelt) {
  try_seeds(500, false);
}

TEST(Model, TheSameHoldsOfNamesThatWereTextOrWhoseLanesHaveAllBeenRenumbered) {
  try_seeds(3000, true, true);
  try_seeds(500, false, true);
}

TEST(Model, AndOfRelaysThatAreTurnedOrGivenBesideOtherLanes) {
  try_seeds(3000, true, true, false, true);
  try_seeds(500, false, true, false, true);
}

TEST(Model, NoWriteWaitsTwoSecondsTwice) {
  try_seeds(1000, true, false, true);
  try_seeds(1000, true, true, true);
}

/// The processor time that it takes to signal each of 512 nodes, of which the first answers last.
std::clock_t cost_of_first_signals(bool as_text) {
  World world;
  Program program(world);
  const std::clock_t start = std::clock();
  for (unsigned place = 0; place < 512; ++place) {
    Process& process = world.processes.emplace_back(Process{place + 1, {}});
    for (unsigned network = 0; network < 4; ++network) {
      process.address.lanes.push_back({socket_at(network, place / 8, 7000 + place % 8)});
    }
    const Index& index = program.insert(process.address, process, as_text);
    program.try_write(index, process, process.key(0), true);
  }
  const std::vector<World::Stream*> asking = world.busy();
  for (auto stream = asking.rbegin(); stream != asking.rend(); ++stream) {
    world.step(**stream, true);
    program.poll();
  }
  for (const Index& index : program.indices) {
    if (as_text) program.write(index, *index.made_for, index.made_for->key(0), true);
  }
  program.drain();
  EXPECT_EQ(program.posted(), 512U);
  EXPECT_EQ(program.broken, "");
  EXPECT_FALSE(program.any_has_failed());
  return std::clock() - start;
}

TEST(Model, FencesThatAwaitHundredsOfFirstAnswersCostLittleMoreThanThoseThatNeedNot) {
  EXPECT_LT(cost_of_first_signals(true), 20 * cost_of_first_signals(false));
}

Process& start_node(World& world, unsigned place) {
  Process& process = world.processes.emplace_back(Process{place + 1, {}});
  process.address.lanes.push_back({socket_at(0, place / 8, 7000 + place % 8)});
  return process;
}

/// A node is used by two of its lanes and by a relay, which is down from when the two are joined.
void expect_a_selection_to_outlive_a_relay(bool relay_is_first) {
  World world;
  Program program(world);
  Process& node = start_node(world, 0);
  for (const unsigned network : {1, 2}) node.address.lanes.push_back({socket_at(network, 0, 7000)});
  node.relay = socket_at(9, 0, 1);
  const Address selection{{node.address.lanes[2], node.address.lanes[0]}};
  std::array indices{&program.insert(selection, node, true),
                     &program.insert({{{node.relay}}}, node, true)};
  if (relay_is_first) std::ranges::reverse(indices);
  ASSERT_TRUE(program.signal(*indices[0], node));
  for (const Index* index : indices) program.try_write(*index, node, node.key(0), false);
  world.step(*world.busy().at(1), true);
  ASSERT_EQ(program.try_write(*indices[1], node, node.key(0), false), 0);
  world.down.push_back(node.relay);
  program.drain();
  EXPECT_FALSE(program.any_has_failed()) << relay_is_first;
}

TEST(Model, ASelectionInAnyOrderStillWorksOnceItHasBeenJoinedWithARelay) {
  expect_a_selection_to_outlive_a_relay(false);
  expect_a_selection_to_outlive_a_relay(true);
}

TEST(Model, ARelayThatIsDownFailsNoSelectionThatLacksTheFirstLane) {
  World world;
  Program program(world);
  Process& node = start_node(world, 0);
  for (const unsigned network : {1, 2}) node.address.lanes.push_back({socket_at(network, 0, 7000)});
  node.relay = socket_at(9, 0, 1);
  const std::vector<LaneAddress>& lanes = node.address.lanes;
  ASSERT_TRUE(program.signal(program.insert({{lanes[1], lanes[1]}}, node, true), node));
  ASSERT_TRUE(program.signal(program.insert({{{node.relay}}}, node, true), node));
  world.down.push_back(node.relay);
  const Index& further = program.insert({{lanes[2], lanes[2]}}, node, true);
  EXPECT_TRUE(program.signal(further, node));
}

/// Two of a node's lanes are used as one address. Its relay and its other lane join them.
void expect_a_lone_survivor_to_do(const std::array<unsigned, 4>& order, unsigned survivor) {
  World world;
  Program program(world);
  Process& node = start_node(world, 0);
  for (const unsigned network : {1, 2}) node.address.lanes.push_back({socket_at(network, 0, 7000)});
  node.relay = socket_at(9, 0, 1);
  std::vector<LaneAddress> lanes = node.address.lanes;
  lanes.push_back({node.relay});
  for (const Address& address : {Address{{lanes[order[0]], lanes[order[1]]}},
                                 Address{{lanes[order[2]]}}, Address{{lanes[order[3]]}}}) {
    ASSERT_TRUE(program.signal(program.insert(address, node, true), node));
  }
  for (const unsigned lane : order) {
    if (lane != survivor) world.down.push_back(lanes[lane].socket);
  }
  for (const Index& index : program.indices) EXPECT_TRUE(program.signal(index, node));
  EXPECT_EQ(program.broken, "");
}

TEST(Model, AnyOneLaneServesEveryIndexInWhateverOrderTheLanesWereJoined) {
  std::array<unsigned, 4> order{0, 1, 2, 3};
  do {
    for (const unsigned survivor : order) expect_a_lone_survivor_to_do(order, survivor);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Model, AnIndexDoesNotMoveOnWhileItsOldProcessHasWorkOutstanding) {
  World world;
  Program program(world);
  Process& old = start_node(world, 0);
  Process& next = start_node(world, 1);
  old.relay = socket_at(9, 0, 1);
  const Index& relayed = program.insert({{{old.relay}}}, old, true);
  const Index& direct = program.insert(old.address, old, false);
  ASSERT_TRUE(program.signal(relayed, old) && program.signal(direct, old));
  std::swap(old.relay, next.relay);
  world.down.push_back(old.address.lanes[0].socket);
  program.note_where_indices_lead();
  ASSERT_FALSE(program.signal(direct, old));
  program.enable();

  // The probe finds the old process lost, but it is back in time for the last question.
  ASSERT_EQ(program.try_write(relayed, next, next.key(0), true), -FI_EAGAIN);
  ASSERT_EQ(program.try_write(direct, old, old.key(0), false), -FI_EAGAIN);
  while (world.busy().size() > 1) world.step(*world.busy().front(), false);
  world.down.clear();
  program.drain();
  ASSERT_EQ(program.try_write(direct, old, old.key(0), false), 0);
  EXPECT_EQ(program.try_write(relayed, next, next.key(0), true), -FI_EAGAIN);
  program.drain();
  EXPECT_TRUE(program.signal(relayed, next));
  EXPECT_EQ(program.broken, "");
}

TEST(Model, AStrayBlockStopsItsOwnersFencesAloneHoweverManyKeysFollowIt) {
  World world;
  Program program(world);
  Process& dead = start_node(world, 0);
  const Process& owner = start_node(world, 1);
  const Process& third = start_node(world, 2);
  const Index& to_owner = program.insert(owner.address, owner, false);
  const Index& to_third = program.insert(third.address, third, false);
  dead.is_alive = false;
  ASSERT_TRUE(program.signal(to_owner, owner));
  program.write(program.insert(dead.address, dead, false), owner, owner.key(0), false);
  program.drain();
  for (std::uint64_t region = 0; region <= 2 * fabric::KeyTrials::kMostSentKeys; ++region) {
    program.write(program.indices.back(), dead, dead.key(0) + (region << 32U), false);
    ASSERT_TRUE(program.read_one());
  }
  EXPECT_TRUE(program.signal(to_third, third));
  EXPECT_FALSE(program.signal(to_owner, owner));
  program.enable();
  EXPECT_TRUE(program.signal(to_owner, owner));
  EXPECT_EQ(program.broken, "");
}

TEST(Model, AStrayBlockStopsAnEarlierPostedSignalThoughItsErrorIsClearedBeforeTheOwnerAnswers) {
  World world;
  Program program(world);
  const Process& other = start_node(world, 0);
  const Process& owner = start_node(world, 1);
  program.write(program.insert(other.address, other, false), owner, owner.key(1), false);
  program.write(program.insert(owner.address, owner, false), owner, owner.key(0), true);
  world.step(*world.busy().front(), false);
  ASSERT_TRUE(program.read_one());
  program.enable();
  program.drain();
  EXPECT_EQ(program.succeeded(), 0U);
  EXPECT_EQ(program.broken, "");
}

TEST(Model, AProcessThatCanDisownNoKeyHasItsFenceWaitAndFailOnlyWithAFirstUse) {
  World world;
  Program program(world);
  Process& other = start_node(world, 0);
  Process& worn = start_node(world, 1);
  worn.claims_every_key = true;
  const Index& to_other = program.insert(other.address, other, false);
  const Index& to_worn = program.insert(worn.address, worn, false);
  program.write(to_other, other, other.key(0), false);
  program.write(to_worn, worn, worn.key(0), true);
  world.step(*world.busy().back(), false);
  program.poll();
  EXPECT_EQ(world.busy().size(), 1U);
  program.drain();
  EXPECT_FALSE(program.any_has_failed());

  other.is_alive = false;
  program.write(to_other, other, other.key(0), false);
  EXPECT_TRUE(program.signal(to_worn, worn));
  program.write(to_other, other, other.key(1), false);
  EXPECT_FALSE(program.signal(to_worn, worn));
  EXPECT_EQ(program.broken, "");
}

TEST(Model, NoneOfAThousandPeersWaitsForTextThatIsNeverAnsweredOrFailsWithIt) {
  constexpr unsigned kPeers = 1024;
  World world;
  Program program(world);
  for (unsigned place = 0; place < kPeers; ++place) {
    const Process& node = start_node(world, place);
    program.write(program.insert(node.address, node, false), node, node.key(0), false);
  }
  program.drain();
  Process& dead = start_node(world, kPeers);
  dead.is_alive = false;
  const Index& text = program.insert(dead.address, dead, true);
  for (const int refusal : {FI_EAGAIN, FI_EHOSTUNREACH}) {
    ASSERT_EQ(program.try_write(text, dead, dead.key(0), false), -refusal);
    const std::size_t asking = world.busy().size();
    for (const Index& index : program.indices) {
      if (&index != &text) program.write(index, *index.made_for, index.made_for->key(0), true);
    }
    EXPECT_EQ(world.busy().size(), kPeers + asking);
    program.drain();
  }
  EXPECT_EQ(program.succeeded(), 3 * kPeers);
}

/// The processor time of 100 handoffs to each of 64 nodes, each in a new region.
std::clock_t cost_of_handoffs(bool by_two_indices) {
  World world;
  Program program(world);
  std::vector<std::pair<const Index*, const Index*>> indices;
  for (unsigned place = 0; place < 64; ++place) {
    const Process& node = start_node(world, place);
    const Index* const first = &program.insert(node.address, node, false);
    indices.emplace_back(first,
                         by_two_indices ? &program.insert(node.address, node, false) : first);
  }
  for (std::uint64_t region = 0; region < 100; ++region) {
    for (const auto& [writer, signaller] : indices) {
      const Process& node = *writer->made_for;
      program.write(*writer, node, node.key(0) + (region << 32U), false);
      program.write(*signaller, node, node.key(0) + (region << 32U), true);
    }
    program.drain();
  }
  EXPECT_FALSE(program.any_has_failed());
  return program.posting_time;
}

TEST(Model, RegionsThatTwoIndicesShareCostLittleMoreThanThoseOfOne) {
  EXPECT_LT(cost_of_handoffs(true), 12 * cost_of_handoffs(false));
}

/// The memory that 1,000 indices of one node take, once each has been written by.
std::int64_t memory_of_indices(bool in_one_region) {
  World world;
  Program program(world);
  const Process& node = start_node(world, 0);
  const std::int64_t before = heap_bytes();
  for (std::uint64_t count = 0; count < 1000; ++count) {
    const std::uint64_t key = node.key(0) + (in_one_region ? 0 : count << 32U);
    program.write(program.insert(node.address, node, false), node, key, false);
    program.drain();
  }
  EXPECT_FALSE(program.any_has_failed());
  return heap_bytes() - before;
}

TEST(Model, IndicesThatShareARegionTakeLittleMoreMemoryThanThoseThatDoNot) {
  EXPECT_LT(memory_of_indices(true), 3 * memory_of_indices(false) / 2);
}

TEST(Model, RemovingThousandsOfRelaysCostsLittleMoreThanMeetingThem) {
  World world;
  Program program(world);
  const std::clock_t start = std::clock();
  for (unsigned place = 0; place < 2000; ++place) {
    Process& node = start_node(world, place);
    node.relay = socket_at(9, 0, 1 + place);
    program.write(program.insert({{{node.relay}}}, node, true), node, node.key(0), false);
  }
  program.drain();
  const std::clock_t met = std::clock();
  for (Index& index : program.indices) program.remove(index);
  EXPECT_LT(std::clock() - met, 2 * (met - start));
  EXPECT_EQ(program.broken, "");
}

}  // namespace
}  // namespace stile::test
