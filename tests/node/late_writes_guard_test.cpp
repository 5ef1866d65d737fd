// A node starts only where a write that was paused past its deadline can be stopped.
#include <gtest/gtest.h>

#include "os/sequences.hpp"

#ifdef STILE_HAS_SEQUENCES

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>

#include "stile/node.hpp"

namespace stile::test {
namespace {

void refuse(std::uint32_t call) {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) ::_exit(2);
}

[[noreturn]] void start_without_rseq(bool has_timers) {
  void* const libcs = static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset;
  ::syscall(SYS_rseq, libcs, 32, RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
  refuse(SYS_rseq);
  if (!has_timers) refuse(SYS_timer_create);
  const Result<Node> node = Node::start({});
  ::_exit(node ? 0 : 1);
}

TEST(LateWritesGuard, NeedsRseqOrATimer) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(start_without_rseq(true), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(start_without_rseq(false), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace stile::test

#endif
