// The libfabric provider, with each of its allocations failing in turn.
#include <gtest/gtest.h>

#include <atomic>

#include "libfabric/support/port.hpp"
#include "starvation/shortage.hpp"

namespace stile::test {
namespace {

/// Runs `call` with ever more allocations allowed, until none fails. `check` gets each result.
template <typename Call, typename Check>
void starve(Call call, Check check) {
  for (std::int64_t successes = 0;; ++successes) {
    const Shortage shortage({}, successes, Shortage::kEndless);
    const auto result = Shortage::exposed(call);
    Shortage::end();
    check(result);
    if (Shortage::failures() == 0) return;
  }
}

template <typename T, typename Open>
void expect_opened_or_refused(Open open) {
  T* object = nullptr;
  starve([&] { return open(&object); },
         [&](int status) {
           if (status == 0) return Close()(object);
           EXPECT_EQ(status, -FI_ENOMEM);
         });
}

TEST(Provider, OpeningAnObjectWithoutMemorySaysSo) {
  const Port port;
  fid_domain* const domain = port.domain.get();
  fi_av_attr table{};
  fi_cq_attr queue{};
  fi_cntr_attr counter{};
  std::uint64_t word = 0;
  expect_opened_or_refused<fid_fabric>(
      [&](auto out) { return fi_fabric(port.info->fabric_attr, out, nullptr); });
  expect_opened_or_refused<fid_av>(
      [&](auto out) { return fi_av_open(domain, &table, out, nullptr); });
  expect_opened_or_refused<fid_cq>(
      [&](auto out) { return fi_cq_open(domain, &queue, out, nullptr); });
  expect_opened_or_refused<fid_cntr>(
      [&](auto out) { return fi_cntr_open(domain, &counter, out, nullptr); });
  expect_opened_or_refused<fid_ep>(
      [&](auto out) { return fi_endpoint(domain, port.info.get(), out, nullptr); });
  expect_opened_or_refused<fid_mr>([&](auto out) {
    return fi_mr_reg(domain, &word, 8, FI_REMOTE_WRITE, 0, 0, 0, out, nullptr);
  });
  expect_opened_or_refused<fid_domain>(
      [&](auto out) { return fi_domain(port.fabric.get(), port.info.get(), out, nullptr); });
}

TEST(Provider, WithoutMemoryAnOperationIsRefusedWholeOrHasItsEntry) {
  std::array<std::uint64_t, 4> words{};
  const std::array<std::uint64_t, 4> ones = {1, 1, 1, 1};
  const Port port;
  const Owned<fid_mr> region =
      port.expose(std::as_writable_bytes(std::span(words)), FI_REMOTE_WRITE);
  const Name name = port.name();
  const auto last_word = [&] { return std::atomic_ref(words.back()).load(); };
  std::uint64_t before = 0;
  fi_cq_err_entry failure{};

  // The result is 0, a call's refusal (negative), or an entry's error (positive).
  const auto insert_add_and_remove = [&]() -> ssize_t {
    fi_addr_t self = 0;
    if (fi_av_insert(port.addresses.get(), name.data(), 1, &self, 0, nullptr) != 1)
      return -FI_ENOMEM;
    ssize_t result = fi_atomic(port.ep(), ones.data(), ones.size(), nullptr, self, 0,
                               fi_mr_key(region.get()), FI_UINT64, FI_SUM, nullptr);
    fi_cq_msg_entry entry{};
    if (result == 0 && fi_cq_sread(port.queue.get(), &entry, 1, nullptr, kPatienceMs) != 1) {
      result = fi_cq_readerr(port.queue.get(), &failure, 0) == 1 ? failure.err : FI_ETIMEDOUT;
    }
    if (fi_av_remove(port.addresses.get(), &self, 1, 0) == -FI_ENOMEM) {
      Shortage::end();
      ok(fi_av_remove(port.addresses.get(), &self, 1, 0));
    }
    return result;
  };
  starve(insert_add_and_remove, [&](ssize_t result) {
    EXPECT_TRUE(result == 0 || result == -FI_ENOMEM || result == FI_ENOMEM) << result;
    EXPECT_TRUE(port.queue_is_empty());
    fi_addr_t self = port.insert(name);
    ok(fi_enable(port.ep()));
    ASSERT_EQ(port.outcome(fi_read(port.ep(), nullptr, 0, nullptr, self, 0, 0, nullptr)), 0);
    ok(fi_av_remove(port.addresses.get(), &self, 1, 0));
    if (result <= 0) {
      EXPECT_EQ(last_word(), before + (result == 0 ? 1 : 0));
    }
    before = last_word();
  });
}

}  // namespace
}  // namespace stile::test
