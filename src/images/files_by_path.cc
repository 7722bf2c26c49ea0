#include "images/files_by_path.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/loop.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "platform/deputy.h"

namespace tenure::files_by_path {
namespace {

constexpr Duration kPatience = 5s;

// Plain types, as a deputy fills it in.
struct Question {
  const char* opened;  // A loop device, or a process's root.
  const char* path;
  uint64_t resolve = 0;
  loop_info64 loop{};
  struct statx file{};
};

// These return an errno, or 0.
[[clang::disable_sanitizer_instrumentation]] long ask_loop(void* argument) {
  Question& question = *static_cast<Question*>(argument);
  const long device = syscall(SYS_openat, AT_FDCWD, question.opened, O_RDONLY | O_CLOEXEC);
  if (device < 0) return errno;
  const long error = syscall(SYS_ioctl, device, LOOP_GET_STATUS64, &question.loop) == 0 ? 0 : errno;
  syscall(SYS_close, device);
  return error;
}

[[clang::disable_sanitizer_instrumentation]] long look_up(void* argument) {
  Question& question = *static_cast<Question*>(argument);
  const long root = syscall(SYS_openat, AT_FDCWD, question.opened, O_PATH | O_CLOEXEC);
  const open_how how{.flags = O_PATH | O_CLOEXEC,
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS | question.resolve};
  const long file = syscall(SYS_openat2, root, question.path, &how, sizeof how);
  const bool found = file >= 0 && syscall(SYS_statx, file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                                          STATX_INO | STATX_BTIME, &question.file) == 0;
  const long error = found ? 0 : errno;
  syscall(SYS_close, file);
  syscall(SYS_close, root);
  return error;
}

// All that is known of a file that cannot be found.
OpenImage only_named(std::string_view path) {
  constexpr std::string_view kDeleted = " (deleted)";
  if (path.ends_with(kDeleted)) path.remove_suffix(kDeleted.size());
  return {.path = std::string(path)};
}

// A question that is still open from an earlier search is not asked again, or each search would
// leave one more thread with a hung server.
OpenImage with_patience(const std::string& key, std::function<OpenImage()> ask) {
  // Never destroyed, as threads may still be asking at the exit.
  static auto& open = *new std::map<std::string, std::future<OpenImage>>;
  static auto& mutex = *new std::mutex;
  std::unique_lock lock(mutex);
  auto earlier = open.extract(key);
  lock.unlock();
  std::packaged_task<OpenImage()> task(std::move(ask));
  std::future<OpenImage> answer = earlier ? std::move(earlier.mapped()) : task.get_future();
  if (!earlier) std::thread(std::move(task)).detach();
  if (answer.wait_for(earlier ? 0s : kPatience) == std::future_status::ready) return answer.get();
  lock.lock();
  open[key] = std::move(answer);
  return {.is_unanswered = true};
}

}  // namespace

OpenImage behind_loop(const std::string& device, const std::string& file) {
  return with_patience(device + file, [=] {
    Question question{.opened = device.c_str()};
    const long error = run_by_deputy(ask_loop, &question);
    if (error == ENXIO) return OpenImage();  // It has been detached.
    OpenImage image = only_named(file);
    if (error != 0) return image;
    image.device = question.loop.lo_rdevice;
    image.inode = question.loop.lo_inode;
    image.file_system = question.loop.lo_device;
    return image;
  });
}

OpenImage seen_by(pid_t pid, const std::string& path) {
  OpenImage named = only_named(path);
  if (named.path != path || !path.starts_with('/')) return named;
  const std::string root = fmt::format("/proc/{}/root", pid);
  const auto found = [named](const Question& question) {
    const struct statx& file = question.file;
    return OpenImage{.path = named.path,
                     .device = makedev(file.stx_rdev_major, file.stx_rdev_minor),
                     .inode = file.stx_ino,
                     .born = birth_in(file),
                     .file_system = makedev(file.stx_dev_major, file.stx_dev_minor)};
  };
  // A ring can have thousands of files, and the cache answers for all that are local.
  if (Question cached{root.c_str(), path.c_str(), RESOLVE_CACHED}; look_up(&cached) == 0)
    return found(cached);
  return with_patience(root + path, [=] {
    Question question{root.c_str(), path.c_str()};
    if (run_by_deputy(look_up, &question) == 0) return found(question);
    // If the process has ended meanwhile, its file must not pass for another of that name.
    std::error_code ended;
    return std::filesystem::read_symlink(root, ended).empty() ? OpenImage() : named;
  });
}

}  // namespace tenure::files_by_path
