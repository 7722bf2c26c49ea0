#include "daemon/holders/borrowers.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <thread>

#include "base/on_exit.h"
#include "base/printable.h"
#include "base/time.h"
#include "platform/procfs.h"
#include "platform/small_files.h"

namespace tenure::borrowers {
namespace {

namespace fs = std::filesystem;

// Nearly all tasks sleep in one of these, which spares reading their stacks.
bool is_idle(std::string_view wchan) {
  constexpr auto kIdle = std::to_array<std::string_view>(
      {"__futex_wait", "anon_pipe_read", "do_epoll_wait", "do_poll", "do_select", "do_sys_poll",
       "do_wait", "ep_poll", "futex_", "hrtimer_nanosleep", "kvm_vcpu_block", "pipe_read",
       "rescuer_thread", "smpboot_thread_fn", "worker_thread"});
  return std::ranges::any_of(kIdle, [&](auto start) { return wchan.starts_with(start); });
}

std::vector<fs::path> busy_tasks_of(const std::vector<pid_t>& processes) {
  std::vector<fs::path> tasks;
  for (const pid_t pid : processes) {
    const procfs::Folder process(fmt::format("/proc/{}", pid).c_str());
    for (const pid_t thread : procfs::threads_of(pid, process)) {
      if (!is_idle(process.start_of(fmt::format("task/{}/wchan", thread).c_str())))
        tasks.emplace_back(fmt::format("/proc/{}/task/{}", pid, thread));
    }
  }
  return tasks;
}

// The task may see another /proc than ours. A process that has ended has no working directory.
bool has_ended(const fs::path& task, const std::string& lender) {
  std::error_code error;
  std::ignore = fs::read_symlink(task.string() + "/root" + lender + "/cwd", error);
  return error == std::errc::no_such_file_or_directory || error == std::errc::no_such_process;
}

bool lends_the_ended(const fs::path& task, const fs::path& descriptor) {
  std::error_code gone;
  const auto lender = lender_of(fs::read_symlink(descriptor, gone).native());
  return lender && has_ended(task, *lender);
}

// Nothing here may read a file that borrows, unless its task is a suspect: this thread could be
// left to wait for that task's AIO.
class Search {
 public:
  explicit Search(const Delay& delay) : delay_(delay) {}

  // Returns whether it had to wait.
  bool await_each_task() {
    // On a busy host, each move to another task's CPU waits for a turn there.
    std::multimap<int, fs::path> by_cpu;
    for (const auto& tasks :
         procfs::look_side_by_side(procfs::Folder("/proc").numbers(), busy_tasks_of)) {
      for (const fs::path& task : tasks) {
        const bool runs = is_first_pass_ && procfs::text_of(task / "wchan") == "0";
        by_cpu.emplace(runs ? procfs::cpu_of(task).value_or(-1) : -1, task);
      }
    }
    cpu_set_t allowed{};
    sched_getaffinity(0, sizeof allowed, &allowed);
    const OnExit unbind([&] { sched_setaffinity(0, sizeof allowed, &allowed); });
    bool waited = false;
    for (const auto& [cpu, task] : by_cpu) waited |= await(task);
    is_first_pass_ = false;
    return waited;
  }

 private:
  bool await(const fs::path& task) {
    constexpr Duration kLongestPause = 50ms;
    Duration pause{};
    for (; may_borrow(task); std::this_thread::sleep_for(pause)) {
      const fs::path process = task.parent_path().parent_path();
      delay_(fmt::format("the I/O of an ended process, whose memory process {} ({}) still has",
                         process.filename().string(), printable(first_line(process / "comm"))));
      pause = std::min<Duration>(pause + 1ms, kLongestPause);
    }
    return pause != Duration();
  }

  bool may_borrow(const fs::path& task) {
    const std::string wchan = procfs::text_of(task / "wchan");
    if (wchan.empty() || is_idle(wchan)) return false;
    // Only a task that sleeps shows where it is.
    if (wchan != "0") {
      const Sleep sleep = classify(procfs::text_of(task / "stack"));
      if (sleep == Sleep::kBorrowing) return true;
      if (sleep == Sleep::kOther && procfs::text_of(task / "wchan") == wchan) return false;
    }
    const bool may_read = may_read_the_ended(task);
    if (!(may_read || may_be_copying(task)) || has_moved_on(task)) return false;
    // Such a task can stay in one long system call that is no read.
    const std::string stack = procfs::stack_of_running(task);
    const Sleep sleep = classify(stack);
    return stack.empty() || sleep == Sleep::kBorrowing || (may_read && sleep == Sleep::kReading);
  }

  // A debugger's process_vm_readv needs no file, so any task that runs may be inside one. No new
  // call can borrow from an ended process, and one call copies at most 2 GiB.
  bool may_be_copying(const fs::path& task) {
    constexpr Duration kLongestCopy = 10s;
    const auto now = is_first_pass_ ? procfs::work_of(task) : std::nullopt;
    if (!now || !now->runs || task.filename() == std::to_string(gettid())) return false;
    const procfs::Work first = first_seen_.try_emplace(task, *now).first->second;
    return procfs::duration_of(now->system_ticks - first.system_ticks) < kLongestCopy;
  }

  // A file that is opened after its process has ended lends nothing, so "no" is final.
  bool may_read_the_ended(const fs::path& task) {
    if (cleared_.contains(task.parent_path())) return false;
    const std::vector<fs::path> files = procfs::listing_of(task / "fd");
    if (std::ranges::any_of(files, std::bind_front(lends_the_ended, task))) return true;
    // A thread that has ended shows no files, whatever the others have.
    if (!files.empty()) cleared_.insert(task.parent_path());
    return false;
  }

  // A task that never sleeps must not hold leases for ever by leaving such a file open. One read
  // would show that it has let go, but two readers can take turns for a while.
  bool has_moved_on(const fs::path& task) {
    constexpr uint64_t kReads = 2000;
    constexpr uint64_t kTicks = 10;
    const std::optional<procfs::Work> now = procfs::work_of(task);
    if (!now) return false;
    const procfs::Work first = first_seen_.try_emplace(task, *now).first->second;
    // The split is an estimate, which can give a long system call a few ticks of user time.
    const uint64_t system = now->system_ticks - first.system_ticks;
    return now->reads - first.reads >= kReads ||
           now->user_ticks - first.user_ticks >= std::max(kTicks, system / 10);
  }

  const Delay& delay_;
  bool is_first_pass_ = true;
  std::set<fs::path> cleared_;
  std::map<fs::path, procfs::Work> first_seen_;
};

}  // namespace

Sleep classify(std::string_view stack) {
  const auto in = [&](std::initializer_list<std::string_view> functions) {
    return procfs::calls_any(stack, functions);
  };
  if (in({"exit_aio", "exit_mmap"})) {
    // A process that drops its own has not ended yet. Closing a file can drop another's.
    const bool own = in({"do_exit", "begin_new_exec"}) && !in({"__fput"});
    return own ? Sleep::kOther : Sleep::kBorrowing;
  }
  if (in({"process_vm_rw", "ptrace_access_vm"})) return Sleep::kBorrowing;
  return in({"seq_read", "seq_lseek", "mem_r", "mem_write", "environ_read", "pagemap_read",
             "do_pagemap_", "proc_pid_cmdline_read", "clear_refs_write", "procfs_procmap_ioctl"})
             ? Sleep::kReading
             : Sleep::kOther;
}

// As in "/host/proc/12/task/13/smaps".
std::optional<std::string> lender_of(std::string_view path) {
  constexpr auto kLendNothing = std::to_array<std::string_view>(
      {"cgroup", "children", "comm", "fd", "io", "limits", "stack", "task", "wchan"});
  constexpr std::string_view kProc = "proc/";
  const size_t proc = path.find(kProc);
  if (proc == std::string_view::npos) return std::nullopt;
  const size_t number = proc + kProc.size();
  const size_t end = path.find_first_not_of("0123456789", number);
  if (end == number || end == std::string_view::npos || path[end] != '/') return std::nullopt;
  if (std::ranges::count(kLendNothing, path.substr(path.rfind('/') + 1)) != 0) return std::nullopt;
  return std::string(path.substr(0, end));
}

bool visible() { return !first_line("/proc/thread-self/stack").empty(); }

// A pass is no snapshot: one reader can hand over to another that has been looked at. So passes
// repeat until two in a row find nothing, or a loop that starts new readers has had its turn.
void await_returns(const Delay& delay) {
  constexpr int kMostPasses = 16;
  Search search(delay);
  for (int pass = 0, calm = 0; calm < 2 && pass < kMostPasses; ++pass)
    calm = search.await_each_task() ? 0 : calm + 1;
}

}  // namespace tenure::borrowers
