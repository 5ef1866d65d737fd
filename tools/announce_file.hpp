// The file in which an agent says that it is ready, and where.
#pragma once

#include <filesystem>
#include <string>

#include "stile/error.hpp"

namespace stile::tools {

/// It appears whole or not at all, and only its owner may read it, since a handle is a secret.
/// A later agent may take the path over. This one then neither writes nor removes it.
class AnnounceFile {
 public:
  /// With an empty path it does nothing.
  explicit AnnounceFile(std::filesystem::path path) : path_(std::move(path)) {}
  AnnounceFile(const AnnounceFile&) = delete;
  AnnounceFile& operator=(const AnnounceFile&) = delete;
  ~AnnounceFile();

  /// Writes it, if the text is not what it wrote last.
  [[nodiscard]] Status update(const std::string& text);

 private:
  [[nodiscard]] bool is_ours() const;
  [[nodiscard]] Status replace(const std::string& text);

  const std::filesystem::path path_;
  std::string text_;
  int descriptor_ = -1;  // Kept open, so that no other file can get its inode's number.
};

}  // namespace stile::tools
