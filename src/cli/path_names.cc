#include "cli/path_names.h"

#include <CLI/Error.hpp>

#include "base/in_quotes.h"
#include "client/locations.h"
#include "images/image_question.h"
#include "images/location.h"
#include "images/renames.h"

namespace tenure::cli {

std::vector<Storage> storage_of_names(const std::vector<std::string>& names, const Config& config) {
  ImageNames in_use = config.image_disks.names;
  std::ignore = undo_renames(config.socket, in_use, system_root());
  std::vector<Storage> found(names.size());
  for (const auto& [index, location] : locate_names(names)) {
    if (location.error != 0)
      throw CLI::ValidationError(in_quotes(names[index]), explain_unseen(location));
    found[index] = storage_at(location, system_root(), in_use);
  }
  return found;
}

}  // namespace tenure::cli
