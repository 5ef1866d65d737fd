// Matchers for Result and Status that show the error's message when they fail.
#pragma once

#include <gmock/gmock.h>

#include <string_view>

#include "stile/error.hpp"

namespace stile::test {

MATCHER(Succeeds, negation ? "fails" : "succeeds") {
  if (!arg) *result_listener << "it failed: " << arg.error().message();
  return arg.has_value();
}

MATCHER_P2(FailsWith, code, words,
           "fails with " + std::string(name(code)) + ", saying \"" + std::string(words) + "\"") {
  if (arg) return false;
  *result_listener << "it failed with " << name(arg.error().code()) << ": "
                   << arg.error().message();
  return arg.error().code() == code && arg.error().message().find(words) != std::string_view::npos;
}

}  // namespace stile::test
