// Between libfabric's tables of C functions and the classes behind them.
#pragma once

#include <pthread.h>
#include <rdma/fabric.h>
#include <rdma/fi_errno.h>

#include <atomic>
#include <cstddef>
#include <exception>
#include <memory>
#include <utility>

#include "stile/process_local.hpp"

namespace stile::fabric {

/// Fits any slot of any table, and says -FI_ENOSYS. libfabric calls through a slot unchecked.
struct Unsupported {
  template <typename Return, typename... Arguments>
  using Slot = Return (*)(Arguments...);

  template <typename Return, typename... Arguments>
  constexpr operator Slot<Return, Arguments...>() const {  // NOLINT(google-explicit-constructor)
    return [](Arguments...) -> Return { return -FI_ENOSYS; };
  }
};
inline constexpr Unsupported kUnsupported;

/// No exception may reach C. Only a want of memory, or of a thread, raises one here. Nor may the
/// caller's thread be cancelled on the way, which would end the process.
template <typename Body>
auto guard(Body body) noexcept -> decltype(body()) {
  const struct Uncancellable {
    Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before); }
    ~Uncancellable() { ::pthread_setcancelstate(before, nullptr); }
    int before = PTHREAD_CANCEL_ENABLE;
  } uncancellable;
  try {
    return body();
  } catch (const std::exception&) {
    return -FI_ENOMEM;
  }
}

/// Fits the slot whose arguments are an object and then those of `Member`.
template <auto Member>
struct Call;

template <typename Self, typename Return, typename... Arguments,
          Return (Self::*Member)(Arguments...)>
struct Call<Member> {
  template <typename Fid>
  using Slot = Return (*)(Fid*, Arguments...);

  template <typename Fid>
  constexpr operator Slot<Fid>() const {  // NOLINT(google-explicit-constructor)
    return [](Fid* object, Arguments... arguments) noexcept {
      return guard([&] { return (Self::from(object).*Member)(arguments...); });
    };
  }
};
template <auto Member>
inline constexpr Call<Member> kCall;

/// What the application holds is the `Fid` part of a `Self`, which lives until fi_close().
template <typename Self, typename Fid, std::size_t Class>
class Object : public Fid {
 public:
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  [[nodiscard]] static Self& from(Fid* object) { return *static_cast<Self*>(object); }
  [[nodiscard]] static Self& from(fid_t object) { return from(reinterpret_cast<Fid*>(object)); }

  template <typename... Arguments>
  static int create(Fid** out, void* context, Arguments&&... arguments) {
    *out = new Self(std::forward<Arguments>(arguments)...);
    (*out)->fid.context = context;
    return FI_SUCCESS;
  }

  // `Self` hides those that it has.
  int bind(fid_t /*other*/, std::uint64_t /*flags*/) { return -FI_ENOSYS; }
  int control(int /*command*/, void* /*argument*/) { return -FI_ENOSYS; }
  /// The part of closing that may throw. The object then stays open.
  void wind_up() {}

 protected:
  Object() : Fid{} {
    static fi_ops table{sizeof table, close,        kCall<&Self::bind>, kCall<&Self::control>,
                        kUnsupported, kUnsupported, kUnsupported};
    this->fid = {.fclass = Class, .ops = &table};
  }
  ~Object() = default;

 private:
  template <typename>
  friend class Use;

  static int close(fid_t object) noexcept {
    Self* const self = &from(object);
    // In a forked child its locks may be held by threads that are not there.
    if (self->birth_.inherited()) return FI_SUCCESS;
    if (self->users_ > 0) return -FI_EBUSY;
    return guard([self]() -> int {
      self->wind_up();
      delete self;
      return FI_SUCCESS;
    });
  }

  const Birth birth_;
  std::atomic<std::size_t> users_{0};
};

/// A pointer that makes fi_close() of its object say -FI_EBUSY.
template <typename T>
class Use {
 public:
  Use() = default;
  explicit Use(T& object) : object_(&object) { ++object.users_; }

  explicit operator bool() const { return object_ != nullptr; }
  T* operator->() const { return object_.get(); }
  T& operator*() const { return *object_; }

 private:
  struct Release {
    void operator()(T* object) const { --object->users_; }
  };
  std::unique_ptr<T, Release> object_;
};

}  // namespace stile::fabric
