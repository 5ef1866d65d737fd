#include "doctor.hpp"

#include <fmt/core.h>

#include <array>

namespace stile::tools {

Status run_doctor(const Config& config, ClusterSize cluster) {
  constexpr std::array kLevels = {"ok", "advice", "FAULT"};
  unsigned faults = 0;
  Finding last;
  for (const Finding& finding : Checkup::of(config, cluster)) {
    const bool repeats = !finding.remedy.empty() && finding.text == last.text;
    fmt::print("{:8}{:13}{}\n", kLevels[static_cast<std::size_t>(finding.level)], finding.subject,
               repeats ? "as for " + last.subject : finding.text);
    faults += finding.level == Finding::Level::fault ? 1 : 0;
    if (repeats) continue;
    if (!finding.remedy.empty()) fmt::print("{:21}to mend: {}\n", "", finding.remedy);
    last = finding;
  }
  if (faults == 0) return {};
  return fail(Errc::system, fmt::format("found {} fault{}", faults, faults == 1 ? "" : "s"));
}

}  // namespace stile::tools
