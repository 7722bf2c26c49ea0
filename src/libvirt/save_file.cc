#include "libvirt/save_file.h"

#include <vector>

#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// The guest's XML follows a short header.
bool is_save_of(const fs::path& file, const std::string& uuid) {
  std::error_code closed;
  if (!is_regular_file(file, closed) || file_size(file, closed) == 0) return false;
  std::string start(4096, '\0');
  std::ifstream(file).read(start.data(), std::ssize(start));
  return start.starts_with("LibvirtQemudSave") &&
         start.find("<uuid>" + uuid + "</uuid>") != std::string::npos;
}

}  // namespace

std::optional<fs::path> find_save_file(pid_t libvirtd, const std::string& uuid) {
  std::vector<fs::path> processes{fs::path("/proc") / std::to_string(libvirtd)};
  for (const fs::path& thread : entries_of(processes.front() / "task")) {
    std::ifstream children(thread / "children");
    for (std::string child; children >> child;) {
      if (first_line("/proc/" + child + "/comm").starts_with("libvirt_iohelpe"))
        processes.emplace_back("/proc/" + child);
    }
  }
  for (const fs::path& process : processes) {
    for (const fs::path& descriptor : entries_of(process / "fd")) {
      if (is_save_of(descriptor, uuid)) return descriptor;
    }
  }
  return std::nullopt;
}

}  // namespace tenure::libvirt
