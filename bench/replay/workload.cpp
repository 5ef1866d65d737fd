#include "bench/replay/workload.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <stdexcept>
#include <string>

#include "bench/replay/files.hpp"

namespace stile::bench::replay {
namespace {

constexpr std::string_view kTraceHeader = "at_us,src,dst,blocks,block_bytes,piece_bytes";
constexpr std::string_view kFaultsHeader = "at_us,action,node,peer,lane,duration_us";
constexpr std::array<std::string_view, 5> kActions = {"stall", "drop", "kill", "pause", "crash"};

// Far beyond any real run, and low enough that no sum or product of them overflows.
constexpr std::uint64_t kMaxMicroseconds = 1'000'000'000'000'000;
constexpr std::uint64_t kMaxBlocks = 1'000'000'000;
constexpr std::uint64_t kMaxBlockBytes = std::uint64_t{1} << 40;

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlank = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kBlank), text.size()));
  return text.substr(0, text.find_last_not_of(kBlank) + 1);
}

std::vector<std::string_view> split(std::string_view line) {
  std::vector<std::string_view> fields;
  for (;;) {
    const std::size_t comma = line.find(',');
    fields.push_back(trimmed(line.substr(0, comma)));
    if (comma == std::string_view::npos) return fields;
    line.remove_prefix(comma + 1);
  }
}

// Reads one row at a time, and knows where it is for the sake of error messages.
class Table {
 public:
  Table(std::istream& in, std::string_view name, std::string_view header)
      : in_(in), name_(name), header_(header), columns_(split(header)) {
    if (!read_line() || fields_ != columns_) reject(fmt::format("expected the header {}", header));
  }

  bool next_row() {
    if (!read_line()) return false;
    if (fields_.size() == columns_.size()) return true;
    reject(
        fmt::format("expected {} fields ({}), found {}", columns_.size(), header_, fields_.size()));
  }

  [[nodiscard]] std::string_view text(std::string_view column) const {
    return fields_.at(std::ranges::find(columns_, column) - columns_.begin());
  }

  template <typename Number>
  [[nodiscard]] Number number(std::string_view column, Number lowest, Number highest) const {
    const std::string_view field = text(column);
    Number value = 0;
    const auto [end, error] = std::from_chars(field.begin(), field.end(), value);
    if (error == std::errc() && end == field.end() && value >= lowest && value <= highest) {
      return value;
    }
    reject(fmt::format("{} must be a whole number from {} to {}, not \"{:.40}\"", column, lowest,
                       highest, field));
  }

  [[nodiscard]] Time microseconds(std::string_view column) const {
    return std::chrono::microseconds(number<std::uint64_t>(column, 0, kMaxMicroseconds));
  }

  [[noreturn]] void reject(std::string_view why) const {
    throw std::runtime_error(fmt::format("{}:{}: {}", name_, std::max(line_number_, 1UL), why));
  }

 private:
  bool read_line() {
    while (std::getline(in_, line_)) {
      ++line_number_;
      if (trimmed(line_).empty()) continue;
      fields_ = split(line_);
      return true;
    }
    return false;
  }

  std::istream& in_;
  std::string_view name_;
  std::string_view header_;
  std::vector<std::string_view> columns_;
  std::string line_;
  std::vector<std::string_view> fields_;
  unsigned long line_number_ = 0;
};

ScheduledFault read_fault(const Table& row, NodeId nodes) {
  ScheduledFault fault{.from = row.microseconds("at_us")};
  const auto action = std::ranges::find(kActions, row.text("action"));
  if (action == kActions.end()) {
    row.reject(fmt::format("action must be stall, drop, kill, pause or crash, not \"{:.40}\"",
                           row.text("action")));
  }
  fault.action = static_cast<Action>(action - kActions.begin());
  fault.node = row.number<NodeId>("node", 0, nodes - 1);

  const auto one_or_all = [&](std::string_view column, unsigned count) -> std::optional<unsigned> {
    if (row.text(column) == "*" || (row.text(column).empty() && !fault.hits_lanes())) return {};
    return row.number(column, 0U, count - 1);
  };
  const std::optional<NodeId> peer = one_or_all("peer", nodes);
  const std::optional<unsigned> lane = one_or_all("lane", kLanes);
  if (fault.hits_lanes()) {
    fault.peer = peer;
    fault.lane = lane;
  }

  if (!row.text("duration_us").empty() || fault.action == Action::pause) {
    fault.until = fault.from + row.microseconds("duration_us");
  }
  return fault;
}

std::string or_star(std::optional<unsigned> number) {
  return number ? std::to_string(*number) : "*";
}

}  // namespace

bool ScheduledFault::hits_pair(NodeId src, NodeId dst) const {
  return (node == src && peer.value_or(dst) == dst) || (node == dst && peer.value_or(src) == src);
}

Workload Workload::load(const std::filesystem::path& trace_file,
                        const std::filesystem::path& faults_file) {
  Workload workload;
  std::ifstream trace = open_input(trace_file);
  workload.trains = read_trace(trace, trace_file.native());
  if (faults_file.empty()) return workload;
  std::ifstream faults = open_input(faults_file);
  workload.faults = read_faults(faults, faults_file.native(), count_nodes(workload.trains));
  return workload;
}

NodeId count_nodes(const std::vector<Train>& trains) {
  NodeId nodes = 0;
  for (const Train& train : trains) nodes = std::max({nodes, train.src + 1, train.dst + 1});
  return nodes;
}

std::vector<Train> read_trace(std::istream& in, std::string_view name) {
  Table table(in, name, kTraceHeader);
  std::vector<Train> trains;
  while (table.next_row()) {
    const Train train{
        .due = table.microseconds("at_us"),
        .src = table.number<NodeId>("src", 0, kMaxNodes - 1),
        .dst = table.number<NodeId>("dst", 0, kMaxNodes - 1),
        .blocks = table.number<std::uint64_t>("blocks", 1, kMaxBlocks),
        .block_bytes = table.number<std::uint64_t>("block_bytes", 1, kMaxBlockBytes),
        .piece_bytes = table.number<std::uint64_t>("piece_bytes", 1, kMaxBlockBytes),
    };
    if (!trains.empty() && train.due < trains.back().due) {
      table.reject(fmt::format("rows must be sorted by at_us, but {} follows {}", to_us(train.due),
                               to_us(trains.back().due)));
    }
    trains.push_back(train);
  }
  if (trains.empty()) table.reject("the trace has no rows");
  return trains;
}

std::vector<ScheduledFault> read_faults(std::istream& in, std::string_view name, NodeId nodes) {
  Table table(in, name, kFaultsHeader);
  std::vector<ScheduledFault> faults;
  while (table.next_row()) faults.push_back(read_fault(table, nodes));
  std::ranges::stable_sort(faults, {}, &ScheduledFault::from);
  return faults;
}

void write_trace(std::ostream& out, const std::vector<Train>& trains) {
  out << kTraceHeader << '\n';
  for (const Train& train : trains) {
    out << fmt::format("{},{},{},{},{},{}\n", to_us(train.due), train.src, train.dst, train.blocks,
                       train.block_bytes, train.piece_bytes);
  }
  out.flush();
}

void write_faults(std::ostream& out, const std::vector<ScheduledFault>& faults) {
  out << kFaultsHeader << '\n';
  for (const ScheduledFault& fault : faults) {
    out << fmt::format(
        "{},{},{},{},{},{}\n", to_us(fault.from), kActions[static_cast<std::size_t>(fault.action)],
        fault.node, or_star(fault.peer), or_star(fault.lane),
        fault.until == kNever ? "" : std::to_string(to_us(fault.until - fault.from)));
  }
  out.flush();
}

}  // namespace stile::bench::replay
