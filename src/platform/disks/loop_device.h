#pragma once

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <string>
#include <system_error>

#include "platform/file_descriptor.h"

namespace tenure {

// A block device on a file. The kernel removes it once nobody has it open, even after a crash.
class LoopDevice {
 public:
  static bool available() { return access("/dev/loop-control", W_OK) == 0 && geteuid() == 0; }

  LoopDevice(const std::string& file, uint32_t sector_bytes, uint32_t flags = LO_FLAGS_DIRECT_IO) {
    const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
    const FileDescriptor backing(open(file.c_str(), O_RDWR | O_CLOEXEC));
    loop_config config{.fd = static_cast<uint32_t>(backing.get()), .block_size = sector_bytes};
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR | flags;
    // Another process may take the free device first, or still be giving it up.
    while (control.get() >= 0) {
      path_ = "/dev/loop" + std::to_string(ioctl(control.get(), LOOP_CTL_GET_FREE));
      device_.reset(open(path_.c_str(), O_RDWR | O_CLOEXEC));
      if (device_.get() >= 0 && ioctl(device_.get(), LOOP_CONFIGURE, &config) == 0) {
        const int read_only = 0;  // The last user's flag outlasts its detach.
        ioctl(device_.get(), BLKROSET, &read_only);
        return;
      }
      if (errno != EBUSY && errno != ENXIO) break;
    }
    throw std::system_error(errno, std::generic_category(), "cannot attach a loop device");
  }

  const std::string& path() const { return path_; }

 private:
  std::string path_;
  FileDescriptor device_;
};

}  // namespace tenure
