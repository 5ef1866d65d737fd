// The replies are those of etcd 3.4.
#include "registry/advice.hpp"

#include <gmock/gmock.h>

namespace stile::registry {
namespace {

using testing::HasSubstr;

TEST(EtcdAdvice, NamesTheSettingThatKeepsTheGatewayFromWorking) {
  const std::string_view closed = R"({"message":"connection closed","code":14})";
  EXPECT_THAT(advice_for(503, closed, true), HasSubstr("clientAuth"));
  EXPECT_EQ(advice_for(503, closed, false), "");
  EXPECT_THAT(advice_for(404, "404 page not found", false), HasSubstr("enable-grpc-gateway"));
  EXPECT_THAT(advice_for(400, "CommonName of client", true), HasSubstr("auth enable"));
}

TEST(EtcdAdvice, BlamesNoSettingForAnErrorOfEtcdItself) {
  EXPECT_EQ(advice_for(503, R"({"message":"etcdserver: no leader"})", true), "");
  EXPECT_EQ(advice_for(404, R"({"message":"etcdserver: requested lease not found"})", true), "");
}

}  // namespace
}  // namespace stile::registry
