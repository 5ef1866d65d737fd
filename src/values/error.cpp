#include "stile/error.hpp"

namespace stile {
namespace {

struct Words {
  std::string_view name;
  std::string_view description;
};

Words words(Errc code) {
  switch (code) {
    case Errc::ok:
      return {"ok", "success"};
    case Errc::try_again:
      return {"try_again", "a queue is full; take some completions and call again"};
    case Errc::invalid_argument:
      return {"invalid_argument", "an argument is not valid"};
    case Errc::closed:
      return {"closed", "the endpoint or its node has been closed"};
    case Errc::not_found:
      return {"not_found", "the peer publishes nothing under that name"};
    case Errc::system:
      return {"system", "the operating system refused a request"};
    case Errc::bad_key:
      return {"bad_key", "the target has no such region; get a fresh handle, then reset()"};
    case Errc::out_of_bounds:
      return {"out_of_bounds",
              "the range is not inside the region or grant; correct it, then reset()"};
    case Errc::misaligned:
      return {"misaligned", "an atomic's word must be aligned to its size; move it, then reset()"};
    case Errc::access_denied:
      return {"access_denied", "the region's rights do not allow that; reset() to go on"};
    case Errc::cancelled:
      return {
          "cancelled",
          "an earlier operation or a part of this one failed, or the endpoint was reset or closed"};
    case Errc::peer_failed:
      return {"peer_failed",
              "no lane has worked for two seconds, and what was outstanding may or may not have "
              "been applied; reset(), and read a counter before repeating an add to it"};
    case Errc::peer_restarted:
      return {"peer_restarted", "the peer no longer knows us; get fresh handles, then reset()"};
    case Errc::origin_failed:
      return {"origin_failed",
              "this node ran out of memory, and what was outstanding may or may not have been "
              "applied; reset() to go on"};
    case Errc::device_failed:
      return {"device_failed",
              "a GPU has failed or hung, and its memory may have been written in part; do not use "
              "that memory again"};
  }
  return {"unknown", "an unknown error"};
}

}  // namespace

std::string_view name(Errc code) {
  return words(code).name;
}

std::string_view describe(Errc code) {
  return words(code).description;
}

}  // namespace stile
