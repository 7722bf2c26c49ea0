#include "libvirt/save_file.h"

#include <dlfcn.h>

#include <map>

#include "libvirt/headers.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// The guest's XML follows a short header.
bool is_save_of(const fs::path& file, const std::string& uuid) {
  std::error_code closed;
  if (!is_regular_file(file, closed) || file_size(file, closed) == 0) return false;
  const std::string start = header_of_file(file).value_or("").substr(0, 4096);
  return start.starts_with(kSaveMagic) &&
         start.find("<uuid>" + uuid + "</uuid>") != std::string::npos;
}

std::string target_of(const fs::path& descriptor) {
  std::error_code closed;
  return read_symlink(descriptor, closed);
}

// For each pipe that is some process's output, that process's input.
std::map<std::string, fs::path> inputs_of_pipes() {
  std::map<std::string, fs::path> inputs;
  for (const fs::path& process : entries_of("/proc")) {
    const std::string output = target_of(process / "fd/1");
    if (output.starts_with("pipe:")) inputs[output] = process / "fd/0";
  }
  return inputs;
}

}  // namespace

std::optional<fs::path> find_own_save_file(const std::string& uuid) {
  constexpr int kMostHelpers = 2;
  // That adds it to this process's descriptors, until QEMU runs: see preload/restores.h.
  if (void* const open_it = dlsym(RTLD_DEFAULT, "tenure_open_save_file"))
    reinterpret_cast<int (*)()>(open_it)();
  const std::map<std::string, fs::path> inputs = inputs_of_pipes();
  for (fs::path source : entries_of("/proc/self/fd")) {
    for (int helpers = 0; helpers < kMostHelpers; ++helpers) {
      if (const auto helper = inputs.find(target_of(source)); helper != inputs.end())
        source = helper->second;
    }
    if (is_save_of(source, uuid)) return source;
  }
  return std::nullopt;
}

}  // namespace tenure::libvirt
