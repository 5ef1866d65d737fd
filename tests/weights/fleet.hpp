// Members on a virtual clock. A node's link out is shared equally by those who read from it.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "weights/member.hpp"

namespace stile::weights {

class Fleet {
 public:
  static constexpr std::uint64_t kBytes = 1ULL << 30U;
  static constexpr Duration kTick = 1ms;
  static constexpr Duration kAlone = 8s;  ///< What one receiver takes at the usual rate.
  static constexpr std::uint64_t kRate = kBytes / (kAlone / kTick);  ///< In a tick.

  struct Read {
    ByteRange range;
    std::uint64_t left_bytes = 0;
  };
  struct Card {
    std::uint64_t in_rate = kRate;
    std::uint64_t out_rate = kRate;
  };
  struct Host {
    std::optional<Member> member;  ///< None once it is dead.
    std::size_t machine = 0;  ///< Each has its own, but for the ranks of fetch_on_one_machine().
    OfferId offer;
    bool fails_reads = false;  ///< Of its memory, though it answers.
    std::uint64_t in_rate = kRate;
    std::uint64_t out_rate = kRate;
    Instant paused_until{};
    std::optional<Instant> finished_at;
    std::deque<std::pair<std::size_t, Message>> inbox;
    std::optional<Source> source;
    std::deque<Read> reads;
    std::uint64_t sent_bytes = 0;
  };

  explicit Fleet(std::uint64_t seed = 1) : random(seed) {}

  std::size_t offer(std::uint64_t number = 1) {
    Stock stock = add_host(hosts.size(), {number});
    stock.have_bytes = kBytes;
    hosts.back().member.emplace(std::move(stock));
    return hosts.size() - 1;
  }

  /// Gives the last of them. Each takes the offer of one of its seeds.
  std::size_t fetch(std::size_t count, const std::vector<std::size_t>& seeds = {0},
                    std::optional<std::size_t> machine = {}) {
    for (std::size_t n = 0; n < count; ++n) {
      const OfferId offer = hosts[seeds[n % seeds.size()]].offer;
      Stock stock = add_host(machine.value_or(hosts.size()), offer);
      Member& member =
          hosts.back().member.emplace(std::move(stock), Member::Fetching{30s, now, random()}, now);
      for (const std::size_t seed : seeds)
        if (hosts[seed].offer == offer) member.add_seed(address_of(seed));
    }
    return hosts.size() - 1;
  }

  /// Gives the machine, whose card they share.
  std::size_t fetch_on_one_machine(std::size_t ranks) {
    const std::size_t machine = hosts.size();
    fetch(ranks, {0}, machine);
    cards[machine] = {};
    return machine;
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) tick();
  }

  /// Until every living fetch has ended. Gives the time since the start, in units of kAlone, at
  /// which the last of them did, apart from `excused`. All must succeed.
  double finish(const std::set<std::size_t>& excused = {}) {
    const auto is_fetching = [](const Host& host) {
      return host.member && host.member->state() < Member::State::whole;
    };
    while (std::ranges::any_of(hosts, is_fetching) && now < kStart + 100 * kAlone) tick();
    Instant last = kStart;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (!hosts[index].member) continue;
      EXPECT_EQ(hosts[index].member->state(), Member::State::whole) << "host " << index;
      if (!excused.contains(index)) last = std::max(last, hosts[index].finished_at.value_or(now));
    }
    return std::chrono::duration<double>(last - kStart) / kAlone;
  }

  [[nodiscard]] std::uint64_t have(std::size_t index) const {
    return hosts[index].member->stock().have_bytes;
  }

  static constexpr Instant kStart{1h};
  Instant now = kStart;
  std::mt19937_64 random;
  std::deque<Host> hosts;
  std::map<std::size_t, Card> cards;                   ///< Of machines with several ranks.
  bool are_pods = false;                               ///< Each rank has an IP address of its own.
  std::set<std::pair<std::size_t, std::size_t>> cuts;  ///< Nothing passes between these.
  std::uint64_t lost_percent = 0;                      ///< Of messages.

 private:
  [[nodiscard]] Address address_of(std::size_t index) const {
    const SocketAddress socket{{static_cast<std::uint8_t>(are_pods ? index : hosts[index].machine)},
                               static_cast<std::uint16_t>(index + 1)};
    return {{{socket}}, index + 1};
  }
  static std::size_t index_of(const Address& address) { return address.lanes[0].socket.port - 1U; }
  Stock add_host(std::size_t machine, const OfferId& offer) {
    const std::size_t index = hosts.size();
    hosts.emplace_back().machine = machine;
    hosts.back().offer = offer;
    return {.self = index + 1,
            .lanes = address_of(index).lanes,
            .total_bytes = kBytes,
            .catalogue = RegionKey{index + 1},
            .offer = offer};
  }

  [[nodiscard]] bool runs(const Host& host) const {
    return host.member && now >= host.paused_until;
  }
  [[nodiscard]] bool is_cut(std::size_t a, std::size_t b) const {
    return cuts.contains({a, b}) || cuts.contains({b, a});
  }

  void tick() {
    now += kTick;
    move_bytes();
    std::vector<std::pair<std::size_t, Letter>> letters;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (!runs(hosts[index])) continue;
      step(hosts[index]);
      for (Letter& letter : hosts[index].member->take_letters())
        letters.emplace_back(index, std::move(letter));
    }
    for (auto& [from, letter] : letters) {
      const std::size_t to = index_of(letter.to);
      if (to >= hosts.size() || !hosts[to].member || is_cut(from, to)) continue;
      if (random() % 100 >= lost_percent)
        hosts[to].inbox.emplace_back(from, std::move(letter.message));
    }
  }

  void move_bytes() {
    std::map<std::size_t, std::vector<Host*>> readers;
    std::map<std::size_t, std::uint64_t> flows_in;
    std::map<std::size_t, std::uint64_t> flows_out;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      Host& host = hosts[index];
      if (!runs(host) || host.reads.empty()) continue;
      const std::size_t from = index_of(host.source->address);
      if (!runs(hosts[from]) || is_cut(from, index) || hosts[from].fails_reads) continue;
      readers[from].push_back(&host);
      if (hosts[from].machine == host.machine) continue;
      ++flows_in[host.machine];
      ++flows_out[hosts[from].machine];
    }
    const auto share_of_cards = [&](std::size_t from, std::size_t to) {
      std::uint64_t rate = kRate;
      if (from == to) return rate;
      if (cards.contains(from)) rate = cards[from].out_rate / flows_out[from];
      return cards.contains(to) ? std::min(rate, cards[to].in_rate / flows_in[to]) : rate;
    };
    for (auto& [from, each] : readers) {
      std::ranges::stable_sort(each, {}, &Host::in_rate);
      std::uint64_t spare = hosts[from].out_rate;
      for (std::size_t sharing = each.size(); Host* const host : each) {
        const std::uint64_t rate =
            std::min(host->in_rate, share_of_cards(hosts[from].machine, host->machine));
        spare -= carry(hosts[from], *host, std::min(rate, spare / sharing--));
      }
    }
  }

  static std::uint64_t carry(Host& from, Host& to, std::uint64_t most_bytes) {
    std::uint64_t carried = 0;
    for (Read& read : to.reads) {
      const Stock& theirs = from.member->stock();
      EXPECT_EQ(theirs.offer, to.member->stock().offer);
      EXPECT_LE(read.range.offset + read.range.size_bytes, theirs.have_bytes);
      const std::uint64_t bytes = std::min(read.left_bytes, most_bytes - carried);
      read.left_bytes -= bytes;
      carried += bytes;
      if (carried == most_bytes) break;
    }
    from.sent_bytes += carried;
    return carried;
  }

  // As a Holding does, and only when that would be woken.
  void step(Host& host) const {
    Member& member = *host.member;
    const auto has_landed = [&] { return !host.reads.empty() && host.reads[0].left_bytes == 0; };
    const auto has_failed = [&] {
      return !host.reads.empty() && hosts[index_of(host.source->address)].fails_reads;
    };
    if (host.inbox.empty() && !has_landed() && !has_failed() && now < member.deadline()) return;
    for (const auto& [from, message] : std::exchange(host.inbox, {}))
      member.handle(address_of(from), message, now);
    const auto follow_source = [&] {
      std::optional<Source> source = member.source();
      if (!source || !host.source || source->era != host.source->era) host.reads.clear();
      host.source = std::move(source);
    };
    for (follow_source(); has_landed(); host.reads.pop_front()) {
      EXPECT_EQ(host.reads[0].range.offset, member.stock().have_bytes);
      member.handle_landed(now);
    }
    if (has_failed()) member.handle_failed_read();
    member.advance(now);
    follow_source();
    while (const auto range = member.next_read(now))
      host.reads.push_back({*range, range->size_bytes});
    if (member.state() == Member::State::whole && !host.finished_at) host.finished_at = now;
  }
};

}  // namespace stile::weights
