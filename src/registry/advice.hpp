// Set-ups of etcd that etcdctl can use and its JSON gateway cannot, and what mends each.
#pragma once

#include <string_view>

namespace stile::registry {

/// What to add to the message of a failed request, if anything.
[[nodiscard]] constexpr std::string_view advice_for(long http_status, std::string_view reply,
                                                    bool sent_certificate) {
  const auto says = [&](std::string_view words) {
    return reply.find(words) != std::string_view::npos;
  };
  if (says("etcdserver:")) return {};  // The gateway has reached etcd.
  if (http_status == 404)
    return "; an etcd that is started with --config-file needs `enable-grpc-gateway: true` there";
  if (http_status == 400 && says("CommonName"))
    return "; etcd's users and roles (`auth enable`) are not supported";
  if (http_status >= 500 && sent_certificate)
    return "; its gateway dials it with etcd's own certificate, which must allow clientAuth too";
  return {};
}

}  // namespace stile::registry
