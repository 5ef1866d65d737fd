// Why a fetch has failed, in words.
#include <fmt/core.h>

#include <algorithm>

#include "weights/holding.hpp"

namespace stile::weights {

std::string Holding::name_version() const {
  return fmt::format("version {} of weights '{}'", request_.version, request_.name);
}

std::string Holding::name_tensors_of(std::size_t chunk) const {
  const Layout& layout = request_.layout;
  const std::uint64_t end = std::min((chunk + 1) * kChunkBytes, layout.total_bytes());
  const std::string& first = layout.tensors()[layout.index_at(chunk * kChunkBytes)].name;
  const std::string& last = layout.tensors()[layout.index_at(end - 1)].name;
  if (first == last) return fmt::format("tensor '{}'", first);
  return fmt::format("a tensor from '{}' to '{}'", first, last);
}

std::string Holding::name_difference(Bytes manifest) const {
  if (!misfit_->tensor) {
    const std::string difference = request_.layout.difference_from(manifest);
    return difference.empty() ? "the names or sizes differ" : difference;
  }
  const Layout::Tensor& ours = request_.layout.tensors()[*misfit_->tensor];
  const std::string_view theirs = find_type(manifest, misfit_->type);
  return fmt::format("its tensor '{}' is {}, not {}", ours.name,
                     theirs.empty() ? "of another type or shape" : theirs, ours.type);
}

std::string_view Holding::name_damage() const {
  return has_written_ ? "the tensors may hold old and new bytes" : "nothing was written";
}

Error Holding::refusal(std::string_view difference) const {
  return {Errc::invalid_argument,
          fmt::format("{} at {} does not fit these tensors: {}; {}", name_version(),
                      poll_->choice()->address.to_string(), difference, name_damage())};
}

Error Holding::disagreement() const {
  const Holder& first = *poll_->choice();
  const Holder& second = *poll_->dissenter();
  std::string_view what = "types or shapes";
  if (first.report.offer.content != second.report.offer.content) what = "bytes";
  if (first.report.layout != second.report.layout) what = "names or sizes";
  return {Errc::invalid_argument,
          fmt::format("seeds {} and {} disagree on the {} of {}; {}; close one of them, or offer "
                      "the weights under a new version",
                      first.address.to_string(), second.address.to_string(), what, name_version(),
                      name_damage())};
}

Error Holding::release_error() const {
  return {Errc::invalid_argument,
          fmt::format("{} cannot be fetched{}; nothing was written; upgrade the seeds and their "
                      "receivers to one release",
                      name_version(), poll_->describe(advanced_at_))};
}

Error Holding::timeout_error() const {
  const double seconds = std::chrono::duration<double>(request_.timeout).count();
  if (!poll_->choice()) {
    return {Errc::not_found, fmt::format("no seed offered {} within {} s{}", name_version(),
                                         seconds, poll_->describe(advanced_at_))};
  }
  const Address* const holder = poll_->find_holder();
  if (holder != nullptr && member_ && !member_->has_been_answered() && !has_written_) {
    const Address& ours = shared_.node.address();
    const bool is_local = std::ranges::all_of(
        ours.lanes, [](const LaneAddress& lane) { return lane.socket.is_loopback(); });
    return {
        Errc::peer_failed,
        fmt::format("seed {} has {}, but for {} s it has not dialled this node at {}; {}; {}",
                    holder->to_string(), name_version(), seconds, ours.to_string(), name_damage(),
                    is_local ? "this node listens only on loopback, so give it an address of "
                               "its host"
                             : "every node of a fleet must be able to dial the others")};
  }
  const bool is_of_device = last_failure_ && last_failure_->code() == Errc::device_failed;
  return {
      is_of_device ? Errc::device_failed : Errc::peer_failed,
      fmt::format("{} stopped at {} of {} bytes: for {} s no node gave the rest{}{}{}",
                  name_version(), record_->landed_bytes.load(), record_->total_bytes, seconds,
                  last_failure_ ? "; the last read failed: " : "",
                  last_failure_ ? last_failure_->message() : "", poll_->describe(advanced_at_))};
}

}  // namespace stile::weights
