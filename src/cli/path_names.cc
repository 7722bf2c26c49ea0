#include "cli/path_names.h"

#include "client/locations.h"
#include "images/location.h"

namespace tenure::cli {

std::vector<Storage> storage_of_names(const std::vector<std::string>& names, const Config& config) {
  std::vector<Storage> found(names.size());
  for (const auto& [index, location] : locate_names(names))
    found[index] = storage_at(location, system_root(), config.image_disks.names);
  return found;
}

}  // namespace tenure::cli
