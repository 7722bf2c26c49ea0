#include "platform/deputy.h"

#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "platform/file_descriptor.h"
#include "platform/processes.h"

namespace tenure {
namespace {

// Plain arrays, since a sanitizer's build of std::array would not be fit for the deputy.
struct Call {
  long number;
  long arguments[4];
  aio_context_t context;  // If it is set, the call is a pwrite that goes through it.
  long (*calls)(void*);   // If it is set, it runs instead.
  void* argument;
};

// The call's file and its token, as a control message.
struct Files {
  size_t length;
  int level;
  int type;
  int file;
  int token;
};
static_assert(offsetof(Files, file) == CMSG_LEN(0) && sizeof(Files) == CMSG_LEN(2 * sizeof(int)));

[[clang::disable_sanitizer_instrumentation]] long plain_call(const Call& call, int file) {
  const long result = syscall(call.number, file, call.arguments[0], call.arguments[1],
                              call.arguments[2], call.arguments[3]);
  return result < 0 ? -errno : result;
}

// A kill ends the wait for AIO, and closes the token. But our memory lasts until its AIO has ended,
// so the token is mapped there meanwhile.
[[clang::disable_sanitizer_instrumentation]] long submit_and_wait(const Call& call,
                                                                  const Files& files) {
  const long mapped =
      syscall(SYS_mmap, 0L, 1L, long{PROT_NONE}, long{MAP_SHARED}, long{files.token}, 0L);
  if (mapped == -1) return -errno;
  iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(files.file),
               .aio_buf = static_cast<uint64_t>(call.arguments[0]),
               .aio_nbytes = static_cast<uint64_t>(call.arguments[1]),
               .aio_offset = call.arguments[2]};
  iocb* requests = &request;
  io_event event;
  if (syscall(SYS_io_submit, call.context, 1L, &requests) == 1) {
    while (syscall(SYS_io_getevents, call.context, 1L, 1L, &event, nullptr) != 1) continue;
  } else {
    event.res = -errno;
  }
  syscall(SYS_munmap, mapped, 1L);
  return event.res;
}

[[clang::disable_sanitizer_instrumentation]] long make_call(const Call& call, const Files& files) {
  if (call.calls != nullptr) return call.calls(call.argument);
  return call.context != 0 ? submit_and_wait(call, files) : plain_call(call, files.file);
}

// The deputy has its thread's thread-local memory, and may outlive the process that holds our
// locks. So it makes only bare system calls, and they set errno only while its thread waits.
[[clang::disable_sanitizer_instrumentation]] int serve(void* argument) {
  const long socket = reinterpret_cast<long>(argument);
  if (socket > 0) syscall(SYS_close_range, 0, socket - 1, 0);
  syscall(SYS_close_range, socket + 1, ~0U, 0);
  syscall(SYS_prctl, PR_SET_NAME, "tenure-io");
  Call call;
  Files files;
  iovec part{&call, sizeof call};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = &files};
  for (;;) {
    message.msg_controllen = sizeof files;
    if (syscall(SYS_recvmsg, socket, &message, 0) != sizeof call) return 0;
    if (message.msg_controllen != sizeof files || (message.msg_flags & MSG_CTRUNC) != 0) return 0;
    const long result = make_call(call, files);
    syscall(SYS_close, files.file);
    syscall(SYS_close, files.token);
    syscall(SYS_sendto, socket, &result, sizeof result, MSG_NOSIGNAL, nullptr, 0L);
  }
}

class Deputy {
 public:
  Deputy() {
    std::array<int, 2> ends;
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
    socket_.reset(ends[0]);
    const FileDescriptor theirs(ends[1]);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    void* const argument = reinterpret_cast<void*>(long{theirs.get()});
    pid_ = plain_clone(serve, stack_.get() + kStackBytes, CLONE_VM, argument);
  }
  Deputy(const Deputy&) = delete;
  ~Deputy() {
    socket_.reset();
    if (pid_ > 0) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, __WALL));
  }

  // False if the deputy did not get it.
  bool send(Call call, int file, int token) const {
    Files files{sizeof(Files), SOL_SOCKET, SCM_RIGHTS, file, token};
    iovec part{&call, sizeof call};
    const msghdr message{
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = &files, .msg_controllen = sizeof files};
    return pid_ > 0 && sendmsg(socket_.get(), &message, MSG_NOSIGNAL) == sizeof call;
  }

  // The result, or minus the error. Nothing if the deputy has ended.
  std::optional<long> receive() const {
    long result = 0;
    if (TEMP_FAILURE_RETRY(recv(socket_.get(), &result, sizeof result, 0)) != sizeof result)
      return std::nullopt;
    return result;
  }

 private:
  static constexpr size_t kStackBytes = 32 << 10;

  std::unique_ptr<char[]> stack_ = std::make_unique_for_overwrite<char[]>(kStackBytes);
  FileDescriptor socket_;
  pid_t pid_ = -1;
};

// Each has room for one request. They are kept, since destroying one is slow, and guests may use up
// the machine's allowance.
class Contexts {
 public:
  // 0 if there is none to be had.
  aio_context_t take() {
    const std::lock_guard lock(mutex_);
    aio_context_t context = 0;
    if (idle_.empty()) return syscall(SYS_io_setup, 1L, &context) == 0 ? context : 0;
    context = idle_.back();
    idle_.pop_back();
    return context;
  }
  void give_back(aio_context_t context) {
    const std::lock_guard lock(mutex_);
    if (context != 0) idle_.push_back(context);
  }

 private:
  std::mutex mutex_;
  std::vector<aio_context_t> idle_;
};

// The result, or minus the error. Nothing if the deputy was killed in the call.
std::optional<long> ask_deputy(const Call& call, int file, int token) {
  thread_local std::optional<Deputy> deputy;
  const bool sent =
      (deputy && deputy->send(call, file, token)) || deputy.emplace().send(call, file, token);
  if (!sent) return make_call(call, {.file = file, .token = token});
  const std::optional<long> result = deputy->receive();
  if (!result) deputy.reset();
  return result;
}

long as_from_syscall(std::optional<long> result) {
  if (result && *result >= 0) return *result;
  errno = static_cast<int>(-result.value_or(-EINTR));
  return -1;
}

}  // namespace

long call_by_deputy(long number, int file, std::array<long, 4> arguments) {
  return as_from_syscall(
      ask_deputy({number, {arguments[0], arguments[1], arguments[2], arguments[3]}}, file, file));
}

long run_by_deputy(long (*calls)(void*), void* argument) {
  const FileDescriptor any(eventfd(0, EFD_CLOEXEC));  // Each message has descriptors.
  if (!any) return -1;
  return ask_deputy({.calls = calls, .argument = argument}, any.get(), any.get()).value_or(-1);
}

long write_by_deputy(int file, std::span<const uint8_t> data, uint64_t offset, int token,
                     WriteWait wait) {
  // Never destroyed, as threads may still be writing at the exit.
  static Contexts& contexts = *new Contexts;
  const Call call{
      SYS_pwrite64,
      {reinterpret_cast<long>(data.data()), std::ssize(data), static_cast<long>(offset)},
      contexts.take()};
  if (call.context == 0 && wait == WriteWait::kKillable) return as_from_syscall(-ENOBUFS);
  const std::optional<long> result = ask_deputy(call, file, token);
  if (result) {
    contexts.give_back(call.context);
  } else {
    syscall(SYS_io_destroy, call.context);  // It waits for the write.
  }
  return as_from_syscall(result);
}

// An exec hands the other threads' children to the one that is left.
void reap_inherited_children() {
  std::ifstream children("/proc/thread-self/children");
  for (pid_t child = 0; children >> child;) {
    if (waitpid(child, nullptr, __WALL | WNOHANG) != 0) continue;
    std::thread([child] {
      block_all_signals();
      waitpid(child, nullptr, __WALL);
    }).detach();
  }
}

}  // namespace tenure
