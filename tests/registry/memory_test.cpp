// A shortage of memory inside the TLS library, which takes a new process and the real malloc.
#include <gtest/gtest.h>

#include "registry/etcd_server.hpp"

namespace stile::test {
namespace {

TEST(RegistryOverTls, WorksAgainAfterItsFirstRequestWasShortOfMemory) {
#ifdef STILE_SHORT_OF_MEMORY
  const EtcdServer etcd({.tls = true});
  const RegistryConfig config = etcd.config();
  for (unsigned kib = 16; kib < 8192; kib += kib / 16) {
    const Arguments arguments = {std::to_string(kib), config.endpoints.front(), config.ca_file,
                                 config.cert_file, config.key_file};
    const Outcome outcome = Program(STILE_SHORT_OF_MEMORY, arguments).finish();
    EXPECT_EQ(outcome.exit_code, 0) << kib << " KiB: " << outcome;
  }
#else
  GTEST_SKIP() << "a sanitizer ends a process that reaches RLIMIT_DATA";
#endif
}

}  // namespace
}  // namespace stile::test
