#include "bench/star/tally.hpp"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <numeric>

namespace stile::bench::star {
namespace {

constexpr std::array kHistograms = {&Tally::affected_ns, &Tally::bystander_ns, &Tally::call_ns};

void add(Tally::Totals& to, const Tally::Totals& more) {
  to.handoffs += more.handoffs;
  to.faults += more.faults;
  to.wrong += more.wrong;
  to.counters += more.counters;
  to.cpu += more.cpu;
  to.elapsed += more.elapsed;
}

void add(Tally& to, const decltype(Tally::notes)& notes) {
  for (const auto& [name, samples] : notes) {
    std::ranges::copy(samples, std::back_inserter(to.notes[name]));
  }
}

}  // namespace

double Tally::sum(const std::string& name) const {
  return std::reduce(notes.at(name).begin(), notes.at(name).end());
}

double Tally::least(const std::string& name) const {
  return std::ranges::min(notes.at(name));
}

Tally& Tally::operator+=(const Tally& other) {
  add(totals, other.totals);
  add(*this, other.notes);
  for (const auto histogram : kHistograms) this->*histogram += other.*histogram;
  return *this;
}

// A handoff that fails or never ends voids the run, so all that were due are done.
replay::Report Tally::report() const {
  Histogram all_ns = affected_ns;
  all_ns += bystander_ns;
  return {.handoffs = {.due = totals.handoffs, .done = totals.handoffs},
          .wrong = totals.wrong,
          .all_us = all_ns.quantiles().scaled(1e-3),
          .affected_us = affected_ns.quantiles().scaled(1e-3),
          .bystander_us = bystander_ns.quantiles().scaled(1e-3),
          .call_us = call_ns.quantiles().scaled(1e-3),
          .faults_applied = totals.faults,
          .per_s = static_cast<double>(totals.handoffs) / in_s(totals.elapsed),
          .cpu_s = in_s(totals.cpu),
          .peak_rss_mib = sum("peak_rss_mib"),
          .peak_node_rss_mib = quantiles("peak_rss_mib").max,
          .counters = totals.counters};
}

void Tally::send(const Socket& socket) const {
  socket.send_value(totals);
  socket.send_string(nlohmann::json(notes).dump());
  for (const auto histogram : kHistograms) {
    socket.send_string(nlohmann::json((this->*histogram).buckets()).dump());
  }
}

void Tally::receive_and_add(const Socket& socket) {
  const auto receive = [&] { return nlohmann::json::parse(socket.receive_string()); };
  add(totals, socket.receive_value<Totals>());
  add(*this, receive().get<decltype(notes)>());
  for (const auto histogram : kHistograms) {
    for (const auto& bucket : receive()) (this->*histogram).add(bucket[0], bucket[1]);
  }
}

}  // namespace stile::bench::star
