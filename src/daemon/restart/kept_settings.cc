#include "daemon/restart/kept_settings.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "config/config.h"
#include "platform/file_descriptor.h"

namespace tenure {
namespace {

std::optional<std::string> path_of_copy() {
  const char* const folder = std::getenv("RUNTIME_DIRECTORY");
  if (folder == nullptr || *folder == '\0') return std::nullopt;
  return std::string(folder) + "/settings-in-use.toml";
}

bool replace(const std::string& path, const std::string& text) {
  const std::string draft = path + ".new";
  const FileDescriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  return file && write(file.get(), text.data(), text.size()) == std::ssize(text) &&
         rename(draft.c_str(), path.c_str()) == 0;
}

}  // namespace

std::optional<std::string> kept_settings() {
  const std::optional<std::string> copy = path_of_copy();
  return copy && access(copy->c_str(), F_OK) == 0 ? copy : std::nullopt;
}

Result<> keep_settings(const std::string& text) {
  const std::optional<std::string> copy = path_of_copy();
  if (!copy || replace(*copy, text)) return {};
  const int error = errno;
  unlink(copy->c_str());
  return failure("cannot copy the settings to {}: {}", *copy, std::strerror(error));
}

void drop_mistyped(ImageNames& names) {
  std::erase_if(names, [](const auto& line) {
    return !check_image_name(line.first, line.second) && access(line.first.c_str(), F_OK) != 0;
  });
}

}  // namespace tenure
