#include "daemon/holders/device_calls.h"

#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "daemon/holders/procfs.h"

namespace tenure::device_calls {
namespace {

constexpr Duration kLookEvery = 100ms;

// One process's calls. Its thread keeps this for as long as the process runs.
struct Run {
  std::vector<Call> calls;
  std::atomic<size_t> place = 0;
  std::atomic<pid_t> process = 0;
  std::atomic<bool> given_up = false;
  std::promise<Result<bool>> result;
};

// So that a stalled device gets no new process at each wait.
class StuckPaths {
 public:
  void add(const std::string& path, const std::shared_ptr<Run>& run) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(runs_, [](const auto& entry) { return entry.second.expired(); });
    runs_[path] = run;
  }

  bool contains(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    const auto found = runs_.find(path);
    return found != runs_.end() && !found->second.expired();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Run>> runs_;
};

int work(Run& run) {
  run.process = getpid();
  for (size_t place = 0; place < run.calls.size() && !run.given_up; ++place) {
    run.place = place;
    if (!run.calls[place].make(run.calls[place].path.c_str())) return 1;
  }
  return 0;
}

// The calling thread first leaves the daemon's table of descriptors, for good. A child with a copy
// of a disk's connection would keep it open after the daemon had aborted it. A fork would not do:
// it can move a page from under a direct read.
Result<bool> in_a_process(Run& run) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  pthread_setname_np(pthread_self(), kWaitingThread);
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0)
    return failure("cannot close descriptors: {}", std::strerror(errno));
  // NOLINTBEGIN(clang-analyzer-*fork,bugprone-unsafe-functions): no program does only this.
  const pid_t child = vfork();
  if (child == 0) _exit(work(run));
  // NOLINTEND(clang-analyzer-*fork,bugprone-unsafe-functions)
  if (child < 0) return failure("cannot start a process: {}", std::strerror(errno));
  int status = -1;
  waitpid(child, &status, 0);
  if (!WIFEXITED(status)) return failure("a write-back ended with wait status {}", status);
  return WEXITSTATUS(status) == 0;
}

// Leaves in `calls` those after one that is given up or returns false.
Result<bool> make_some(std::vector<Call>& calls, const GivesUp& gives_up, StuckPaths& stuck) {
  const auto run = std::make_shared<Run>();
  run->calls.swap(calls);
  std::future<Result<bool>> result = run->result.get_future();
  std::thread([run] { run->result.set_value(in_a_process(*run)); }).detach();
  Duration asleep{};
  for (size_t place = 0; result.wait_for(kLookEvery) != std::future_status::ready;) {
    const bool same_call = std::exchange(place, run->place) == run->place;
    asleep = same_call && procfs::is_blocked(run->process) ? asleep + kLookEvery : Duration();
    if (!gives_up(run->calls[place].path, asleep)) continue;
    run->given_up = true;
    stuck.add(run->calls[place].path, run);
    calls.assign(run->calls.begin() + place + 1, run->calls.end());
    return true;
  }
  Result<bool> succeeded = result.get();
  calls.assign(run->calls.begin() + run->place + 1, run->calls.end());
  return succeeded;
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
