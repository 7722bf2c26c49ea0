#include <cstdlib>

#include "libvirt/resource.h"
#include "libvirt/state.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure::libvirt;
  const auto state = parse_state("tenure1 " + std::string(data, data + size));
  if (!state) return 0;
  if (parse_state(format_state(*state)) != state) std::abort();
  for (const auto& [name, generation] : *state) {
    sanlk_resource resource{};
    if (set_lease_name(resource, name) && lease_name(resource) != name) std::abort();
  }
  return 0;
}
