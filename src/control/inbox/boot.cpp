#include "control/inbox/boot.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <chrono>

#include "values/boot_time.hpp"
#include "values/file.hpp"

namespace stile::control {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr nanoseconds kPrecision = 1ms;
constexpr int kMostReadings = 100;

// NTP slews both clocks alike, so only a step changes their difference. Zero if it is not known, as
// on a machine whose wall clock begins in 1970 at every boot.
nanoseconds kernels_start() {
  for (int reading = 0; reading < kMostReadings; ++reading) {
    const nanoseconds before = values::boot_time();
    const nanoseconds start = std::chrono::system_clock::now().time_since_epoch() - before;
    if (values::boot_time() - before >= kPrecision) continue;
    return start > std::chrono::years(1) ? start : 0ns;
  }
  return 0ns;
}

bool ends_with_its_boot(const std::filesystem::path& file) {
  struct statfs system {};
  if (::statfs(file.c_str(), &system) != 0) return false;
  const auto type = static_cast<std::uint32_t>(system.f_type);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
}

}  // namespace

Boot Boot::current() {
  Boot boot;
  const values::File file(::open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC));
  if (!file || ::read(file.get(), boot.id.data(), sizeof boot.id) != sizeof boot.id) return {};
  struct statfs system {};
  if (::fstatfs(file.get(), &system) == 0 && system.f_type != PROC_SUPER_MAGIC) {
    boot.began_at_ns = kernels_start().count();
  }
  return boot;
}

bool Boot::vouches_for(const std::filesystem::path& file) const {
  const Boot now = current();
  if (id == now.id || id == Id{} || now.id == Id{} || ends_with_its_boot(file)) return true;
  return now.began_at_ns != 0 && began_at_ns > now.began_at_ns - kPrecision.count() &&
         began_at_ns < now.began_at_ns + kPrecision.count();
}

}  // namespace stile::control
