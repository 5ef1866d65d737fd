// The steps by which a channel that seems late loses its work.
#pragma once

#include <algorithm>
#include <cstdint>

namespace stile::protocol {

/// The target may say that our bytes are not arriving while the fault is our own, or while
/// word to the contrary waits in our socket. So the channel gets to write, and then to read.
class Suspicion {
 public:
  [[nodiscard]] bool is_suspect() const { return step_ != Step::sound && !is_silent(); }
  /// If the read that is under way finds nothing, the work is to be hedged.
  [[nodiscard]] bool hangs_on_this_read() const { return step_ == Step::reread; }
  /// It has lost its work, and gets none until it answers a probe.
  [[nodiscard]] bool is_silent() const { return step_ == Step::silent; }

  void raise() { step_ = std::max(step_, Step::suspect); }
  void begin_write() {
    if (is_suspect()) step_ = Step::rewritten;
  }
  /// A socket that was full may have had room for some time. Only a write can tell.
  void begin_read(bool was_full) {
    if (step_ == Step::rewritten || (is_suspect() && !was_full)) step_ = Step::reread;
  }
  void clear() {
    if (is_suspect()) step_ = Step::sound;
  }
  void confirm() { step_ = Step::silent; }
  void note_answer() { step_ = Step::sound; }

 private:
  enum class Step : std::uint8_t { sound, suspect, rewritten, reread, silent };

  Step step_ = Step::sound;
};

}  // namespace stile::protocol
