#include "platform/ordinary_pages.h"

#include <fmt/format.h>

#include <fstream>

#include "platform/small_files.h"

namespace tenure {

bool has_only_ordinary_pages(uint32_t pid, uint64_t bytes) {
  bool has_mapped = false;
  for (std::vector<uint32_t> rest{pid}; !rest.empty();) {
    const std::filesystem::path process = fmt::format("/proc/{}", rest.back());
    rest.pop_back();
    std::ifstream status(process / "status");
    for (std::string word; status >> word;) {
      uint64_t kib = 0;
      if (word == "VmSize:" && status >> kib) has_mapped |= kib << 10 >= bytes;
      if (word == "HugetlbPages:" && status >> kib && kib > 0) return false;
    }
    for (const std::filesystem::path& thread : entries_of(process / "task")) {
      std::ifstream children(thread / "children");
      for (uint32_t child = 0; children >> child;) rest.push_back(child);
    }
  }
  return has_mapped;
}

}  // namespace tenure
