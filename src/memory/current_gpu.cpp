#include "memory/current_gpu.hpp"

#include <cstdlib>
#include <string_view>

#include "memory/driver.hpp"
#include "values/text.hpp"

namespace stile::memory {

std::optional<std::size_t> current_gpu() {
  const Driver* const driver = Driver::of_process();
  int device = 0;
  if (driver == nullptr || driver->context_device(&device) != cuda::Code::ok) return std::nullopt;
  const char* const visible = ::secure_getenv("CUDA_VISIBLE_DEVICES");
  if (visible == nullptr) return device;
  std::string_view rest = visible;
  for (; device > 0; --device) {
    const std::size_t comma = rest.find(',');
    if (comma == std::string_view::npos) return std::nullopt;
    rest.remove_prefix(comma + 1);
  }
  return values::parse_digits<std::size_t>(rest.substr(0, rest.find(',')));
}

}  // namespace stile::memory
