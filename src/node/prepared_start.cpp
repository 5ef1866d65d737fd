#include "stile/prepared_start.hpp"

#include "node/agent.hpp"
#include "values/file.hpp"
#include "values/uncancellable.hpp"

namespace stile {

Result<Node> start_prepared(const Config& config, const std::function<Status(Node&)>& prepare) {
  const values::Uncancellable uncancellable;
  values::plug_standard_descriptors();
  return node::Agent::start_prepared(config, prepare);
}

}  // namespace stile
