// Lends the calling thread a device's primary context, and gives it back the one that it had.
#pragma once

#include "memory/driver.hpp"

namespace stile::memory {

/// Calls that are made meanwhile spoil no graph that another thread is capturing.
class ContextScope {
 public:
  ContextScope(const Driver& driver, int ordinal) : driver_(driver) {
    driver_.exchange_capture_mode(&mode_);
    code_ = driver_.get_context(&before_);
    if (code_ == cuda::Code::ok) code_ = driver_.get_device(&device_, ordinal);
    if (code_ == cuda::Code::ok) code_ = driver_.retain_context(&context_, device_);
    if (code_ == cuda::Code::ok) code_ = driver_.set_context(context_);
  }
  ContextScope(const ContextScope&) = delete;
  ContextScope& operator=(const ContextScope&) = delete;
  ~ContextScope() {
    if (context_ != nullptr) {
      driver_.set_context(before_);
      driver_.release_context(device_);
    }
    driver_.exchange_capture_mode(&mode_);
  }

  [[nodiscard]] cuda::Code code() const { return code_; }

 private:
  const Driver& driver_;
  int mode_ = cuda::kRelaxedCapture;
  int device_ = 0;
  cuda::Context before_ = nullptr;
  cuda::Context context_ = nullptr;
  cuda::Code code_{};
};

}  // namespace stile::memory
