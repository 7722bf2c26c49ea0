#pragma once

#include "config/config.h"
#include "images/storage.h"

namespace tenure::cli {

// What each lease's name stands for. It has no identity unless the name is an image's path.
std::vector<Storage> storage_of_names(const std::vector<std::string>& names, const Config& config);

}  // namespace tenure::cli
