#include "bench/pair/report.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace stile::bench::pair {
namespace {

std::string_view op_name(Op op) {
  return op == Op::handoff ? "handoff" : op == Op::small ? "small" : "fetch-add";
}

std::string_view check_name(const Workload& workload) {
  if (!workload.checked) return "off";
  return workload.check == Check::stamps && workload.op == Op::handoff ? "stamps" : "full";
}

double per_s(const Phase& phase) {
  return static_cast<double>(phase.operations) / phase.elapsed.count();
}

double ms_per_op(Seconds cpu, const Phase& phase) {
  return cpu.count() * 1e3 / static_cast<double>(phase.operations);
}

std::string heading(std::string_view via, const Workload& workload, unsigned threads) {
  std::string text =
      fmt::format("{} via {}: depth {}, {} I/O thread{} a side, {}, check {}", op_name(workload.op),
                  via, workload.depth, threads, threads == 1 ? "" : "s",
                  workload.busy_poll ? "busy polling" : "sleeping", check_name(workload));
  if (workload.round_trip.count() > 0) {
    text += fmt::format(", {} µs round trip (the relay's CPU is not counted)",
                        workload.round_trip.count());
  }
  if (workload.page_bytes > 0) {
    text += fmt::format(", {} scattered pages of {} bytes, {}", workload.pages, workload.page_bytes,
                        workload.pull ? "pulled" : "pushed");
  }
  if (workload.on_device) text += ", in CUDA memory";
  if (workload.on_device && workload.check != Check::full)
    text += fmt::format(" (one block in {} is renewed and checked)", Workload::kSampled);
  if (workload.blocking_flush) text += ", blocking at each fence";
  if (workload.release) {
    text += "\nRELEASE IN PLACE OF THE FENCE: each add waits for its block; later blocks do not.";
  }
  if (!workload.fence) text += "\nNO FENCES: the same bytes, unordered. These are not handoffs.";
  return text;
}

}  // namespace

std::string as_table(std::string_view via, const Workload& workload, const Outcome& outcome) {
  const Phase& phase = outcome.measured;
  const Seconds cpu = phase.sender_cpu + phase.receiver_cpu;
  const auto row = [](const auto&... cells) {
    return fmt::format("{:>10} {:>7} {:>8} {:>8} {:>10} {:>6} {:>6}\n", cells...);
  };
  std::string text = heading(via, workload, outcome.threads) + "\n";
  text += row("per s", "GB/s", "p50 µs", "p99 µs", "CPU ms/op", "cores", "wrong");
  text +=
      row(fmt::format("{:.0f}", per_s(phase)),
          fmt::format("{:.2f}", per_s(phase) * static_cast<double>(workload.block_bytes()) / 1e9),
          format_sample(phase.latency_us.p50), format_sample(phase.latency_us.p99),
          fmt::format("{:.3g}", ms_per_op(cpu, phase)), fmt::format("{:.1f}", cpu / phase.elapsed),
          outcome.wrong());
  if (workload.cold) {
    text += fmt::format("first ever: {} µs; first after {} s idle: {} µs\n",
                        format_sample(outcome.first.latency_us.max), workload.idle.count(),
                        format_sample(outcome.after_idle.latency_us.max));
  }
  if (outcome.wrong() > 0) {
    text += fmt::format("WRONG: {} blocks, {} fetched values, counter off by {}\n",
                        outcome.wrong_blocks, outcome.wrong_fetches, outcome.wrong_counts);
  }
  return text;
}

std::string as_json(std::string_view via, const Workload& workload, const Outcome& outcome) {
  const Phase& phase = outcome.measured;
  nlohmann::ordered_json json = {
      {"op", op_name(workload.op)},
      {"via", via},
      {"memory", workload.on_device ? "cuda" : "host"},
      {"depth", workload.depth},
      {"threads", outcome.threads},
      {"busy_poll", workload.busy_poll},
      {"check", check_name(workload)},
      {"blocking_flush", workload.blocking_flush},
      {"fence", workload.fence && !workload.release && !workload.pull},
      {"release", workload.release},
      {"rtt_us", workload.round_trip.count()},
      {"operations", phase.operations},
      {"seconds", phase.elapsed.count()},
      {"per_s", per_s(phase)},
      {"p50_us", phase.latency_us.p50},
      {"p99_us", phase.latency_us.p99},
      {"latency_us", phase.latency_us},
      {"cpu_ms_per_op", ms_per_op(phase.sender_cpu + phase.receiver_cpu, phase)},
      {"sender_cpu_ms_per_op", ms_per_op(phase.sender_cpu, phase)},
      {"receiver_cpu_ms_per_op", ms_per_op(phase.receiver_cpu, phase)},
      {"wrong", outcome.wrong()},
  };
  if (workload.page_bytes > 0) {
    json["page_bytes"] = workload.page_bytes;
    json["pages"] = workload.pages;
    json["pull"] = workload.pull;
  }
  if (workload.cold) {
    json["first_us"] = outcome.first.latency_us.max;
    json["after_idle_us"] = outcome.after_idle.latency_us.max;
  }
  if (!outcome.totals.empty()) json["wire"] = outcome.totals;
  return json.dump(2) + "\n";
}

}  // namespace stile::bench::pair
