// libvirtd finds this on its PATH in the place of qemu-img.
//
// For a guest that is shut off here, libvirtd has qemu-img rewrite its images, with no call to the
// lock driver and no hook. The guest may be running elsewhere. So this takes the image's leases for
// its own process, and then becomes the real qemu-img.

#include <unistd.h>

#include <cctype>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <sstream>

#include "base/in_quotes.h"
#include "libvirt/guest_leases.h"
#include "libvirt/rewrites.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// With --image-opts, as for an encrypted volume, a comma in the path is doubled.
std::string path_in(const std::string& word) {
  constexpr std::string_view kKey = "file.filename=";
  if (word.starts_with('/') || word.find(kKey) == std::string::npos) return word;
  std::string path;
  for (size_t at = word.find(kKey) + kKey.size(); at < word.size(); path += word[at++]) {
    if (word[at] != ',') continue;
    ++at;
    if (word[at] != ',') break;
  }
  return path;
}

// As libvirt words them: "snapshot -a NAME IMAGE", "resize [OPTION...] IMAGE SIZE",
// "create [OPTION...] IMAGE [SIZE]" and "convert [OPTION...] SOURCE IMAGE".
Result<> hold_for(const std::vector<std::string>& words) {
  if (words.size() < 3) return {};
  if (words[0] == "snapshot" && words[1] != "-l") return hold_for_rewrite({path_in(words.back())});
  if (words[0] == "resize") return hold_for_resize(path_in(words[words.size() - 2]));
  if (words[0] != "create" && words[0] != "convert") return {};
  const bool sized = std::isdigit(static_cast<unsigned char>(words.back()[0])) != 0;
  return hold_for_overwrite(path_in(words[words.size() - (sized ? 2 : 1)]));
}

std::optional<fs::path> real_qemu_img() {
  const char* const path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    fs::path program = fs::path(folder) / "qemu-img";
    std::error_code missing;
    if (access(program.c_str(), X_OK) == 0 && !equivalent(program, "/proc/self/exe", missing))
      return program;
  }
  return std::nullopt;
}

}  // namespace
}  // namespace tenure::libvirt

int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  const std::optional<fs::path> real = real_qemu_img();
  if (!real) {
    std::cerr << "Tenure: qemu-img is not installed\n";
    return 127;
  }
  if (const tenure::Result<> taken = hold_for({argv + 1, argv + argc}); !taken) {
    std::cerr << kDriversRefusal << "Tenure: " << taken.error() << '\n';
    return 1;
  }
  execv(real->c_str(), argv);
  std::cerr << "Tenure: cannot run " << tenure::in_quotes(real->native()) << ": "
            << std::strerror(errno) << '\n';
  return 126;
}
