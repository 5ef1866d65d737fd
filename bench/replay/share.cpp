#include "bench/replay/share.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace stile::bench::replay {
namespace {

using Json = nlohmann::ordered_json;

Json export_process(const ProcessEntry& entry) {
  const Wrong& wrong = entry.wrong;
  Json json = {{"stage", entry.stage.load()},
               {"wrong", {wrong.blocks, wrong.late_writes, wrong.counters, wrong.fetches}},
               {"shared_counter", entry.shared_counter},
               {"cpu_ns", entry.cpu.count()},
               {"peak_rss_kib", entry.peak_rss_kib},
               {"call_ns", entry.call_ns.buckets()}};
  for (const CounterField& field : kCounterFields) {
    json["counters"][std::string(field.name)] = entry.counters.*field.member;
  }
  std::vector<std::uint64_t> delivered(entry.delivered_bytes.begin(), entry.delivered_bytes.end());
  while (!delivered.empty() && delivered.back() == 0) delivered.pop_back();
  json["delivered_bytes"] = delivered;
  json["rdma_bytes"] = std::span(entry.rdma_bytes).first(entry.rdma_lanes);
  return json;
}

void import_process(const Json& json, ProcessEntry& entry) {
  entry.stage = json.at("stage").get<Stage>();
  const Json& wrong = json.at("wrong");
  entry.wrong = {wrong.at(0), wrong.at(1), wrong.at(2), wrong.at(3)};
  entry.shared_counter = json.at("shared_counter");
  entry.cpu = Time(json.at("cpu_ns").get<Time::rep>());
  entry.peak_rss_kib = json.at("peak_rss_kib");
  std::size_t second = 0;
  for (const Json& bytes : json.at("delivered_bytes")) entry.delivered_bytes.at(second++) = bytes;
  for (const Json& bytes : json.at("rdma_bytes")) entry.add_rdma_lane(bytes);
  for (const Json& bucket : json.at("call_ns")) entry.call_ns.add(bucket.at(0), bucket.at(1));
  for (const CounterField& field : kCounterFields) {
    entry.counters.*field.member = json.at("counters").at(std::string(field.name));
  }
}

// Both sides walk a node's rows in the same order, so a share need not number them.
template <typename Visit>
void for_each_row(const Plan& plan, const std::vector<std::size_t>& pairs, Visit visit) {
  for (const std::size_t pair : pairs) {
    for (const PairRow& row : plan.pairs[pair].rows) visit(row);
  }
}

std::span<std::uint64_t> shared_fetches_of(const Ledger& ledger, const PairRow& row) {
  if (ledger.shared_fetches.empty()) return {};
  return ledger.shared_fetches.subspan(row.first_handoff, row.train.blocks);
}

}  // namespace

Json export_share(const Plan& plan, const Ledger& ledger, NodeId node) {
  const NodePlan& own = plan.nodes[node];
  Json share = {{"node", node},
                {"digest", std::to_string(plan.digest)},
                {"ring_mib", plan.options.ring_mib},
                {"shared_counter", plan.options.shared_counter},
                {"check", plan.options.check},
                {"fence", plan.options.fence}};
  for (const ProcessId process : own.processes) {
    share["processes"].push_back(export_process(ledger.processes[process]));
  }
  for (const std::size_t fault : own.faults) {
    share["faults_applied"].push_back(ledger.faults_applied[fault]);
  }
  for_each_row(plan, own.outbound, [&](const PairRow& row) {
    const Sent& sent = ledger.sent[row.row];
    share["sent"].push_back({sent.issued, sent.done, sent.failed, sent.ended.count()});
    for (const std::uint64_t value : shared_fetches_of(ledger, row)) {
      share["shared_fetches"].push_back(value);
    }
  });
  for_each_row(plan, own.inbound, [&](const PairRow& row) {
    share["announced"].push_back(ledger.received[row.row].announced);
  });
  return share;
}

Options options_of_share(const Json& share) {
  return {share.at("ring_mib"), share.at("shared_counter"), share.at("check"), share.at("fence")};
}

void import_share(const Json& share, const Plan& plan, Ledger& ledger) {
  if (share.at("digest") != std::to_string(plan.digest)) {
    throw std::runtime_error("it comes from another trace, other faults or other flags");
  }
  const NodeId node = share.at("node");
  const NodePlan& own = plan.nodes.at(node);
  if (ledger.processes[own.processes.front()].stage != Stage::absent) {
    throw std::runtime_error(fmt::format("node {} is given twice", node));
  }

  for (std::size_t i = 0; i < own.processes.size(); ++i) {
    import_process(share.at("processes").at(i), ledger.processes[own.processes[i]]);
  }
  for (std::size_t i = 0; i < own.faults.size(); ++i) {
    ledger.faults_applied[own.faults[i]] = share.at("faults_applied").at(i);
  }
  std::size_t rows_sent = 0;
  std::size_t fetches = 0;
  for_each_row(plan, own.outbound, [&](const PairRow& row) {
    const Json& sent = share.at("sent").at(rows_sent++);
    ledger.sent[row.row] = {sent.at(0), sent.at(1), sent.at(2), Time(sent.at(3).get<Time::rep>())};
    for (std::uint64_t& value : shared_fetches_of(ledger, row)) {
      value = share.at("shared_fetches").at(fetches++);
    }
  });
  std::size_t rows_received = 0;
  for_each_row(plan, own.inbound, [&](const PairRow& row) {
    ledger.received[row.row].announced = share.at("announced").at(rows_received++);
  });
}

}  // namespace stile::bench::replay
