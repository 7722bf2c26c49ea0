#include "config/replace_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

namespace tenure {
namespace {

namespace fs = std::filesystem;

bool sync(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = file >= 0 && fsync(file) == 0;
  if (file >= 0) close(file);
  return synced;
}

}  // namespace

Result<> replace_file(const fs::path& path, std::string_view text, Outlasts outlasts) {
  const bool durable = outlasts == Outlasts::kAPowerLoss;
  const fs::path draft = fs::path(path) += ".new";
  std::ofstream file(draft);
  file << text;
  std::error_code ignored;
  permissions(draft, fs::perms::others_read, fs::perm_options::add, ignored);
  if (file.flush() && (!durable || sync(draft)) && std::rename(draft.c_str(), path.c_str()) == 0 &&
      (!durable || sync(path.parent_path())))
    return {};
  return failure("cannot write {}: {}", path.string(), std::strerror(errno));
}

}  // namespace tenure
