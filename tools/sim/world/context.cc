#include "sim/world/context.h"

#include <ostream>

namespace tenure::sim {

DiskNumber Context::image_disk(std::string_view lease) const {
  return image_arrays[judge::image_disk(lease, image_arrays.size())];
}

void Context::reach(std::string_view branch) {
  if (!reached.contains(branch)) reached.emplace(branch);
}

void Context::print(std::string_view line) const {
  *tracing.out << fmt::format("{:11.6f}  {}\n", to_seconds(now()), line);
}

void Context::add_failure(std::string_view what) {
  trace("FAILED: {}", what);
  failures.push_back(fmt::format("at {:.6f} s: {}", to_seconds(now()), what));
}

}  // namespace tenure::sim
