#include "platform/io_rings.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "platform/file_descriptor.h"

namespace tenure::io_rings {
namespace {

// The children of kthreadd.
constexpr const char* kKernelThreads = "/proc/2/task/2/children";

// Empty if the thread has gone.
Result<std::string> read_proc(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> bytes;
  ssize_t count = -1;
  while (file && (count = read(file.get(), bytes.data(), bytes.size())) > 0)
    text.append(bytes.data(), count);
  if (count == 0 || errno == ENOENT || errno == ESRCH) return text;
  return failure("cannot read {}: {}", path, std::strerror(errno));
}

// Returns whether it had to wait.
Result<bool> await_worker(pid_t worker, const char* release) {
  constexpr Duration kLongestPause = 50ms;
  const std::string path = fmt::format("/proc/{}/stat", worker);
  for (Duration pause{};; std::this_thread::sleep_for(pause)) {
    const Result<std::string> stat = read_proc(path);
    if (!stat) return failure("{}", stat.error());
    if (classify(*stat, release) == Worker::kOther) return pause != Duration();
    pause = std::min<Duration>(pause + 1ms, kLongestPause);
  }
}

Result<bool> await_each_worker(const char* release) {
  const Result<std::string> listed = read_proc(kKernelThreads);
  if (!listed) return failure("{}", listed.error());
  std::istringstream threads(*listed);
  bool any = false;
  for (pid_t thread = 0; threads >> thread;) {
    Result<bool> waited = await_worker(thread, release);
    if (!waited) return waited;
    any |= *waited;
  }
  return any;
}

}  // namespace

// As in "323 (kworker/u132:4+iou_exit) S 2 ...". An idle worker has a minus before its last job.
Worker classify(std::string_view stat, const char* release) {
  const size_t start = stat.find(" (kworker/u");
  const size_t end = stat.rfind(") ");
  if (start == std::string_view::npos || end == std::string_view::npos) return Worker::kOther;
  const std::string_view name = stat.substr(start, end - start);
  const size_t sign = name.find_first_of("+-");
  if (sign == std::string_view::npos || name[sign] == '-')
    return stat.substr(end).starts_with(") I") ? Worker::kOther : Worker::kTakingWork;

  const std::string_view queue = name.substr(sign + 1);
  const bool may_share_queue = strverscmp(release, "6.9") < 0;
  const bool ours = queue == "iou_exit" || (may_share_queue && queue == "events_unbound");
  return ours ? Worker::kTearingDown : Worker::kOther;
}

// If that cannot be told, the wait fails too, and is tried again.
bool visible() {
  const Result<std::string> stat = read_proc("/proc/2/stat");
  if (!stat) return access("/proc/2/stat", R_OK) == 0;
  return stat->starts_with("2 (kthreadd) ") && access(kKernelThreads, R_OK) == 0;
}

// A pass is no snapshot: a worker that takes a job wakes another for the next, perhaps one that has
// been looked at. So passes repeat until two in a row find nothing. Each other pass moves the queue
// on, which lets this end on a host whose workers never rest.
Result<> await_teardowns() {
  constexpr int kMostPasses = 64;
  utsname kernel{};
  uname(&kernel);
  for (int pass = 0, calm = 0; calm < 2 && pass < kMostPasses; ++pass) {
    const Result<bool> waited = await_each_worker(kernel.release);
    if (!waited) return failure("{}", waited.error());
    calm = *waited ? 0 : calm + 1;
  }
  return {};
}

}  // namespace tenure::io_rings
