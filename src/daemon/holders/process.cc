#include "daemon/holders/process.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <system_error>

#include "platform/processes.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

// Linux's struct pidfd_info, which the headers of 6.1 lack.
struct PidfdInfo {
  static constexpr uint64_t kExit = 8;

  uint64_t mask = kExit;
  uint64_t cgroup = 0;
  uint32_t ids[11] = {};
  int32_t wait_status = 0;
};

// Linux shows it among the pending signals from the kill until the process is reaped.
bool has_sigkill_pending(pid_t pid) try {
  constexpr std::string_view kField = "\nShdPnd:";
  const std::string status = procfs::text_of(fmt::format("/proc/{}/status", pid));
  const size_t field = status.find(kField);
  if (field == std::string::npos) return false;
  const uint64_t pending = std::strtoull(&status[field + kField.size()], nullptr, 16);
  return (pending & (uint64_t{1} << (SIGKILL - 1))) != 0;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

Result<std::unique_ptr<Process>> Process::open(asio::io_context& io, pid_t pid) {
  const int pidfd = open_pidfd(pid);
  if (pidfd >= 0) return std::unique_ptr<Process>(new Process(io, pid, pidfd));
  // The other two mean that the number is now a thread's.
  if (errno == ESRCH || errno == EINVAL || errno == ENOENT) return nullptr;
  return failure("cannot watch process {}: {}", pid, std::strerror(errno));
}

bool Process::exited() {
  pollfd event{pidfd_.native_handle(), POLLIN, 0};
  return poll(&event, 1, 0) == 1;
}

// The pidfd is asked last, since the number may be another process's once this one has exited.
bool Process::is_doomed() { return has_sigkill_pending(pid_) || exited(); }

// /proc has it until the process is reaped, and the pidfd from then on.
std::optional<int> Process::wait_status() {
  const int pidfd = pidfd_.native_handle();
  const std::optional<int> of_zombie = procfs::wait_status(pid_);
  if (syscall(SYS_pidfd_send_signal, pidfd, 0, 0, 0) == 0 && of_zombie) return of_zombie;
  PidfdInfo info;
  if (ioctl(pidfd, _IOWR(0xff, 11, PidfdInfo), &info) != 0 || (info.mask & PidfdInfo::kExit) == 0)
    return std::nullopt;
  return info.wait_status;
}

void Process::on_exit(std::function<void()> exited) {
  pidfd_.async_wait(asio::posix::stream_descriptor::wait_read,
                    lifetime_.guard([this, exited = std::move(exited)](const asio::error_code&) {
                      this->exited() ? exited() : on_exit(exited);
                    }));
}

Result<> Process::kill() {
  const bool sent = syscall(SYS_pidfd_send_signal, pidfd_.native_handle(), SIGKILL, 0, 0) == 0;
  if (sent || errno == ESRCH) return {};
  return failure("cannot kill process {}: {}", pid_, std::strerror(errno));
}

}  // namespace tenure
