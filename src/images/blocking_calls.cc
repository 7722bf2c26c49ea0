#include "images/blocking_calls.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <memory>
#include <utility>
#include <vector>

#include "platform/file_descriptor.h"

namespace tenure {
namespace {

// The largest sector that a direct read must be aligned to.
constexpr size_t kBlockBytes = 4096;

struct Reading {
  struct alignas(kBlockBytes) Block {
    std::array<char, kBlockBytes> bytes{};
  };

  int make() {
    const FileDescriptor file(open(device.c_str(), O_RDONLY | O_CLOEXEC | flags));
    const off_t size = file ? lseek(file.get(), 0, SEEK_END) : -1;
    if (size < 0) return errno;
    if (std::cmp_greater(end, size)) return EMSGSIZE;
    const ssize_t got =
        pread(file.get(), blocks.data(), blocks.size() * kBlockBytes, static_cast<off_t>(start));
    return std::cmp_less(got, end - start) ? EIO : 0;
  }

  std::string device;
  int flags = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  std::vector<Block> blocks;
  int error = 0;
};

}  // namespace

FileDescriptor open_within(const std::string& root, const std::string& path) {
  const FileDescriptor top(open(root.c_str(), O_PATH | O_CLOEXEC));
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
  long file = -1;
  // Any rename on the host can make Linux give up a path that has "..", as udev's links do.
  do file = syscall(SYS_openat2, top.get(), path.c_str(), &how, sizeof how);
  while (file < 0 && errno == EAGAIN);
  return FileDescriptor(static_cast<int>(file));
}

tl::expected<std::string, int> read_past_cache(const std::string& device, uint64_t offset,
                                               size_t count, const MakeCall& make) {
  std::error_code missing;
  const size_t before = offset % kBlockBytes;
  const auto reading = std::make_shared<Reading>(
      Reading{.device = device,
              .flags = std::filesystem::is_block_file(device, missing) ? O_DIRECT : 0,
              .start = offset - before,
              .end = offset + count});
  reading->blocks.resize((before + count + kBlockBytes - 1) / kBlockBytes);
  if (!make(device, [reading] { reading->error = reading->make(); }))
    return tl::make_unexpected(ETIMEDOUT);
  if (reading->error != 0) return tl::make_unexpected(reading->error);
  return std::string(reinterpret_cast<const char*>(reading->blocks.data()) + before, count);
}

}  // namespace tenure
