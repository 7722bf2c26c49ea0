#include "libvirt/preload/restores.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <string>

#include "libvirt/save_file.h"
#include "platform/file_descriptor.h"

namespace tenure::libvirt {
namespace {

thread_local std::string save_path;
thread_local struct stat save_file;

}  // namespace

void remember_if_save(const char* path, int file) {
  alignas(4096) std::array<char, 4096> start{};  // The file may be open for direct I/O.
  const bool is_save = pread(file, start.data(), start.size(), 0) > 0 &&
                       std::string_view(start.data(), start.size()).starts_with(kSaveMagic);
  if (is_save && fstat(file, &save_file) == 0) save_path = path;
}

void forget_save() { save_path.clear(); }

}  // namespace tenure::libvirt

// For the lock driver. It returns -1 if there is none, or if another file has taken its path.
extern "C" int tenure_open_save_file() {
  using namespace tenure::libvirt;
  tenure::FileDescriptor file(open(save_path.c_str(), O_PATH | O_CLOEXEC));
  struct stat now{};
  const bool is_same = file && fstat(file.get(), &now) == 0 && now.st_dev == save_file.st_dev &&
                       now.st_ino == save_file.st_ino;
  return is_same ? file.release() : -1;
}
