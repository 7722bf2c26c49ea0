#include "client/kept_inodes.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/on_exit.h"

namespace tenure {
namespace {

// To close a descriptor drops all of its table's locks on that file, which are the caller's. So
// this thread takes an empty table, and leaves a mapping in the place of the descriptor. O_PATH
// would spare the locks too, but FUSE and SMB do not tell their server of it.
void* map_from_own_table(const char* path) {
  if (syscall(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return MAP_FAILED;
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (file < 0) return MAP_FAILED;
  void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, static_cast<int>(file), 0);
  syscall(SYS_close, file);
  return page;
}

}  // namespace

std::shared_ptr<void> keep_inode_of(const Location& image) try {
  if (image.kind != Location::Kind::kFile || !image.handle.empty()) return nullptr;
  void* page = MAP_FAILED;
  std::jthread mapper;
  {
    // No handler of the caller's may run where its descriptors are missing.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    const OnExit unblock([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
    mapper = std::jthread([&] { page = map_from_own_table(image.file.c_str()); });
  }
  mapper.join();
  if (page == MAP_FAILED) return nullptr;
  return {page, [](void* mapped) { munmap(mapped, 1); }};
} catch (const std::system_error&) {
  return nullptr;  // It may start no more threads.
}

}  // namespace tenure
