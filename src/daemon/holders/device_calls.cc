#include "daemon/holders/device_calls.h"

#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "base/on_exit.h"
#include "platform/clock.h"
#include "platform/deputy.h"
#include "platform/procfs.h"

namespace tenure::device_calls {
namespace {

constexpr Duration kLookEvery = 100ms;

// A process that makes calls. Its thread keeps this for as long as it runs.
struct Helper {
  enum State : uint32_t { kAsked, kSaidYes, kSaidNo, kDismissed, kEnded };

  // These make only system calls. A wait may end early.
  void await_change(State seen, const timespec* patience = nullptr) {
    syscall(SYS_futex, &state, FUTEX_WAIT_PRIVATE, seen, patience);
  }
  void wake() { syscall(SYS_futex, &state, FUTEX_WAKE_PRIVATE, INT_MAX); }
  // Fails if it has been dismissed, or has ended.
  bool change(State from, State to) {
    const bool is_changed = state.compare_exchange_strong(from, to);
    wake();
    return is_changed;
  }

  const pid_t daemon = getpid();
  std::atomic<State> state = kAsked;
  std::vector<Call> calls;
  std::atomic<size_t> place = 0;
  std::atomic<pid_t> process = 0;
  std::string why_ended;
};
using enum Helper::State;

// So that a stalled device gets no new process at each wait.
class StuckPaths {
 public:
  void add(const std::string& path, const std::shared_ptr<Helper>& helper) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(helpers_, [](const auto& entry) { return entry.second.expired(); });
    helpers_[path] = helper;
  }

  bool contains(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    const auto found = helpers_.find(path);
    return found != helpers_.end() && !found->second.expired();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Helper>> helpers_;
};

// Each grant and each release has calls to make. To start a thread and a process for them would
// take longer than the ballot, so one helper is kept.
class Spare {
 public:
  std::shared_ptr<Helper> swap(std::shared_ptr<Helper> helper) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(helper_, std::move(helper));
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<Helper> helper_;
};

bool make_calls(Helper& helper) {
  for (size_t place = 0; place < helper.calls.size() && helper.state == kAsked; ++place) {
    helper.place = place;
    if (!helper.calls[place].make(helper.calls[place].path.c_str())) return false;
  }
  return true;
}

// It has the daemon's memory, so it must not outlast the daemon's exec or exit.
int serve(void* argument) {
  Helper& helper = *static_cast<Helper*>(argument);
  if (syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != helper.daemon) return 1;
  helper.process = getpid();
  for (Helper::State state; (state = helper.state) != kDismissed;) {
    if (state == kAsked) {
      helper.change(kAsked, make_calls(helper) ? kSaidYes : kSaidNo);
    } else {
      helper.await_change(state);
    }
  }
  return 0;
}

// The process uses this thread's stack and thread-local memory, so the thread only sleeps. A vfork
// would do that too, but its sleep counts in the host's load. Returns -1 or the wait status.
[[clang::disable_sanitizer_instrumentation]] int start_and_await(Helper& helper) {
  alignas(16) char stack[256 << 10];
  int status = -1;
  const pid_t child = plain_clone(serve, stack + sizeof stack, CLONE_VM, &helper);
  // Every grant would wait for one that had been stopped.
  while (child > 0 && syscall(SYS_wait4, child, &status, __WALL | WUNTRACED, nullptr) == child &&
         WIFSTOPPED(status))
    syscall(SYS_kill, child, SIGCONT);
  return status;
}

// The calling thread first leaves the daemon's table of descriptors, for good. A child with a copy
// of a disk's connection would keep it open after the daemon had aborted it. A fork would not do:
// it can move a page from under a direct read.
std::string run_process(Helper& helper) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  pthread_setname_np(pthread_self(), "write-back");
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0)
    return fmt::format("cannot close descriptors: {}", std::strerror(errno));
  const int status = start_and_await(helper);
  if (status < 0) return fmt::format("cannot start a process: {}", std::strerror(errno));
  return fmt::format("a write-back ended with wait status {}", status);
}

std::shared_ptr<Helper> ask(std::shared_ptr<Helper> helper, const std::vector<Call>& calls) {
  if (helper) {
    helper->calls = calls;
    helper->place = 0;
    const Helper::State last = helper->state;
    if (last != kEnded && helper->change(last, kAsked)) return helper;
  }
  helper = std::make_shared<Helper>();
  helper->calls = calls;
  std::thread([helper] {
    helper->why_ended = run_process(*helper);
    helper->state = kEnded;
    helper->wake();
  }).detach();
  return helper;
}

// Leaves in `calls` those after one that is given up or returns false.
Result<bool> make_some(std::vector<Call>& calls, const GivesUp& gives_up, StuckPaths& stuck) {
  static auto* const kSpare = new Spare;  // Threads may still use it at the exit.
  constexpr timespec kPatience{.tv_nsec = std::chrono::nanoseconds(kLookEvery).count()};
  const std::shared_ptr<Helper> helper = ask(kSpare->swap(nullptr), calls);
  // `gives_up` may throw.
  const OnExit keep_or_dismiss([&] {
    const bool is_idle = helper->state == kSaidYes || helper->state == kSaidNo;
    if (is_idle) helper->calls.clear();
    const std::shared_ptr<Helper> needless = is_idle ? kSpare->swap(helper) : helper;
    if (!needless) return;
    needless->state = kDismissed;
    needless->wake();
  });
  Duration asleep{};
  Time next_look = host_now() + kLookEvery;
  Helper::State answer = kAsked;
  for (size_t place = 0; (answer = helper->state) == kAsked;) {
    helper->await_change(kAsked, &kPatience);
    if (helper->state != kAsked || host_now() < next_look) continue;
    next_look = host_now() + kLookEvery;
    const bool same_call = std::exchange(place, helper->place) == helper->place;
    asleep = same_call && procfs::is_blocked(helper->process) ? asleep + kLookEvery : Duration();
    if (!gives_up(calls[place].path, asleep) || !helper->change(kAsked, kDismissed)) continue;
    stuck.add(calls[place].path, helper);
    calls.erase(calls.begin(), calls.begin() + place + 1);
    return true;
  }
  if (answer == kEnded) return failure("{}", helper->why_ended);
  calls.erase(calls.begin(), calls.begin() + helper->place + 1);
  return answer == kSaidYes;
}

}  // namespace

Result<bool> make_all(const std::vector<Call>& calls, const GivesUp& gives_up) {
  static auto* const kStuck = new StuckPaths;  // Threads may still use it at the exit.
  std::vector<Call> left = calls;
  std::erase_if(left, [&](const Call& call) {
    return kStuck->contains(call.path) && gives_up(call.path, Duration::max());
  });
  Result<bool> succeeded = true;
  while (!left.empty() && succeeded.value_or(false)) succeeded = make_some(left, gives_up, *kStuck);
  return succeeded;
}

Result<std::set<std::string>> ask_all(const std::vector<Call>& calls) {
  static auto* const kStuck = new StuckPaths;
  std::set<std::string> paths;
  std::vector<Call> left;
  for (const Call& call : calls)
    kStuck->contains(call.path) ? void(paths.insert(call.path)) : left.push_back(call);
  const auto gives_up = [&](const std::string& path, Duration asleep) {
    if (asleep > 0s) paths.insert(path);
    return asleep > 0s;
  };
  for (const std::vector<Call> asked = left; !left.empty();) {
    const Result<bool> answer = make_some(left, gives_up, *kStuck);
    if (!answer) return failure("{}", answer.error());
    if (!*answer) paths.insert(asked[asked.size() - left.size() - 1].path);
  }
  return paths;
}

}  // namespace tenure::device_calls
