// An inbox's file that SlotsFile::open() refuses: its label, its header or its length is wrong.
#pragma once

#include <sys/stat.h>

#include <array>
#include <optional>

#include "control/inbox/slots_file.hpp"
#include "os/file.hpp"
#include "os/region_label.hpp"

namespace stile::control {

class SlotsRemains {
 public:
  /// None unless the file begins as an inbox's does, or with nothing at all.
  [[nodiscard]] static std::optional<SlotsRemains> at(const std::filesystem::path& path);

  [[nodiscard]] bool is_in_use() const;
  [[nodiscard]] bool is_of_a_later_version() const;
  [[nodiscard]] bool has_no_record() const;
  /// A copy, with zeros for what is missing. The file stays as it is, so that it is still refused
  /// if this start fails. The `guess` serves if the header has lost its sizes.
  [[nodiscard]] Result<SlotsFile> rebuild(const InboxOptions& guess) const;
  [[nodiscard]] Status remove() const;

 private:
  [[nodiscard]] const SlotsFile::Header& header() const;

  std::filesystem::path path_;
  os::File file_;
  struct stat status_ {};
  /// The pages of the label and of the header.
  alignas(std::uint64_t) std::array<std::byte, 2 * os::RegionLabel::kHeaderBytes> head_{};
};

}  // namespace stile::control
