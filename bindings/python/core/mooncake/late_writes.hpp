// Where the bytes of writes that have failed may yet land.
//
// Only a reset of the endpoint that sent them shuts them out, and that goes with its engine. What
// is in doubt then passes to the whole process, and no engine writes there again. The doubt is
// about keys, so it does not cover a peer that has registered anew or restarted.
#pragma once

#include <list>
#include <map>
#include <span>

#include "ranges.hpp"
#include "stile/endpoint.hpp"

namespace stile::python {

/// Those of one endpoint, to the process whose table has that key.
class LateWrites {
 public:
  explicit LateWrites(RegionKey table) : own_{{.table = table}} {}

  void add(std::span<const Put> pieces) noexcept;
  void clear() noexcept;
  /// It is of no further use. Only with the interpreter's lock.
  void leave_to_process() noexcept;

  /// Whether any that were so left may land on these pieces. Only with the interpreter's lock.
  [[nodiscard]] static bool threaten(RegionKey table, std::span<const Put> pieces);

 private:
  struct Places {
    RegionKey table;
    std::map<RegionKey, Ranges> offsets;
    bool anywhere = false;  ///< There was no memory to list them.
  };

  static std::list<Places>& left();

  std::list<Places> own_;  // Of one, so that handing it on takes no memory.
};

}  // namespace stile::python
