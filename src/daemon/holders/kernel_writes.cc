#include "daemon/holders/kernel_writes.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "platform/io_rings.h"

namespace tenure {
namespace {

// The thread first leaves the daemon's table of descriptors. A child with a copy of a disk's
// connection would keep it open after the daemon had aborted it. A fork would not do either: it
// can move a page from under a direct read.
Result<pid_t> start_sync() {
  std::string program = "/bin/sync";
  const std::array<char*, 2> words{program.data()};
  const std::array<char*, 1> environment{};
  pid_t child = 0;
  int error = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 ? 0 : errno;
  if (error == 0)
    error = posix_spawn(&child, words[0], nullptr, nullptr, words.data(), environment.data());
  if (error != 0) return failure("cannot run {}: {}", program, std::strerror(error));
  return child;
}

// In a process of its own. A thread that is stuck in sync() would hold up the daemon's exec or
// exit, and so get the host reset at the next restart.
Result<> write_back() {
  Result<pid_t> child;
  try {
    std::thread([&child] { child = start_sync(); }).join();
  } catch (const std::system_error& error) {
    return failure("cannot start a thread: {}", error.what());
  }
  if (!child) return failure("{}", child.error());
  int status = -1;
  TEMP_FAILURE_RETRY(waitpid(*child, &status, 0));
  if (status != 0) return failure("sync failed, with wait status {}", status);
  return {};
}

Result<> await_rings() { return io_rings::visible() ? io_rings::await_teardowns() : Result<>(); }

struct Step {
  Result<> (*run)();
  std::string_view awaits;
};

// A write to a loop device ends in its file's cache, so the cache is written back again.
constexpr std::array kSteps{Step{write_back, "the page cache to be written back"},
                            Step{await_rings, "the requests of a closed io_uring ring"},
                            Step{write_back, "the page cache to be written back"}};

}  // namespace

KernelWrites::KernelWrites(EventLoop& loop, IoThreads& threads) : loop_(loop), threads_(threads) {
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no child would have a status.
  if (io_rings::visible()) return;
  loop_.log(LogLevel::kWarning,
            "the kernel's threads are hidden, so a dead holder's io_uring writes cannot be "
            "awaited: run tenured as root, in the host's PID namespace");
}

void KernelWrites::await(std::weak_ptr<void> owner, std::function<void()> ended) {
  std::erase_if(waiting_, [](const Waiter& waiter) { return waiter.owner.expired(); });
  waiting_.push_back({std::move(owner), std::move(ended)});
  if (served_.empty()) next_step_.set(kLongAgo);
}

void KernelWrites::run_step() {
  // A round that has begun may have passed a later waiter's writes.
  if (served_.empty()) served_.swap(waiting_);
  overdue_.set(host_now() + 5s);
  threads_.run(IoThreads::Turn::kLater, [this, run = kSteps[step_].run] {
    return [this, result = run()] { end_step(result); };
  });
}

void KernelWrites::end_step(const Result<>& result) {
  overdue_.set(kNever);
  if (!result) {
    loop_.log(LogLevel::kWarning, "ended holders' leases stay held for now: " + result.error());
    return next_step_.set(host_now() + 1s);
  }
  if (++step_ < kSteps.size()) return run_step();
  step_ = 0;
  if (!waiting_.empty()) next_step_.set(kLongAgo);
  for (const Waiter& waiter : std::exchange(served_, {})) {
    if (!waiter.owner.expired()) waiter.ended();
  }
}

void KernelWrites::report_delay() {
  loop_.scheduler().log(LogLevel::kWarning,
                        "ended holders' leases stay held, waiting for {}: is a device stalled?",
                        kSteps[step_].awaits);
  overdue_.set(host_now() + 60s);
}

}  // namespace tenure
