#include "control/inbox/boot.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <chrono>

#include "os/boot_time.hpp"
#include "os/file.hpp"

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
    const nanoseconds before = os::boot_time();
    const nanoseconds start = std::chrono::system_clock::now().time_since_epoch() - before;
    if (os::boot_time() - before >= kPrecision) continue;
    return start > std::chrono::years(1) ? start : 0ns;
  }
  return 0ns;
}

// All eventfds share an inode that the kernel makes as it starts. A write to a mapping of that
// inode can change its other two times. Zero unless the kernel knew the date by then, since a clock
// that begins anew may show the same at every boot.
nanoseconds kernels_stamp(nanoseconds start) {
  const os::File any(::eventfd(0, EFD_CLOEXEC));
  struct stat inode {};
  if (start == 0ns || !any || ::fstat(any.get(), &inode) != 0) return 0ns;
  const auto stamp =
      std::chrono::seconds(inode.st_atim.tv_sec) + nanoseconds(inode.st_atim.tv_nsec);
  return std::chrono::abs(stamp - start) < std::chrono::years(1) ? stamp : 0ns;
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
  const os::File file(::open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC));
  if (!file || ::read(file.get(), boot.id.data(), sizeof boot.id) != sizeof boot.id) return {};
  const nanoseconds start = kernels_start();
  boot.stamp_ns = kernels_stamp(start).count();
  struct statfs system {};
  if (::fstatfs(file.get(), &system) == 0 && system.f_type != PROC_SUPER_MAGIC) {
    boot.began_at_ns = start.count();
  }
  return boot;
}

bool Boot::vouches_for(const std::filesystem::path& file) const {
  const Boot now = current();
  if (id == now.id || id == Id{} || now.id == Id{} || ends_with_its_boot(file)) return true;
  const bool is_either_id_made_up = began_at_ns != 0 || now.began_at_ns != 0;
  if (is_either_id_made_up && stamp_ns != 0 && stamp_ns == now.stamp_ns) return true;
  return now.began_at_ns != 0 && began_at_ns > now.began_at_ns - kPrecision.count() &&
         began_at_ns < now.began_at_ns + kPrecision.count();
}

}  // namespace stile::control
