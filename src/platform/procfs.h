#pragma once

// What /proc says about a process.

#include <fcntl.h>
#include <sys/types.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "platform/file_descriptor.h"

namespace tenure::procfs {

uint64_t ticks_since_boot();
Duration duration_of(uint64_t ticks);

// In the same ticks. Keep this off the event loop: a process that is stuck in exec blocks it.
std::optional<uint64_t> started(pid_t pid);

// It is 0 for the first process. This can block likewise.
std::optional<pid_t> parent(pid_t pid);
// Whether one of those threads of the process is known to have started `child`.
bool was_started_by(pid_t child, pid_t process, const std::set<pid_t>& threads);
bool same_program(pid_t one, pid_t other);
// The number that the newest process or thread was given.
pid_t last_pid();
// As waitpid would give it, for a process that has ended and has not been reaped.
std::optional<int> wait_status(pid_t pid);

// Whether it is in an uninterruptible sleep.
bool is_blocked(pid_t pid);

std::optional<uid_t> effective_user(pid_t pid);

// A thread whose folder shows the process's root and mounts. The first one's does not once it has
// ended.
pid_t live_thread_of(pid_t pid);

// Unset if the process has gone, or may not be inspected.
std::optional<ino_t> pid_namespace(pid_t pid);

// Unset if the process has so many threads or children that listing them would take long.
std::optional<std::set<pid_t>> children(pid_t pid, size_t most_threads = 256);

// These are empty if the file has gone or is forbidden. After any other error they throw
// std::system_error, so that a lack of descriptors or memory is never taken for an answer.
std::string text_of(const std::filesystem::path& file);
std::vector<std::filesystem::path> listing_of(const std::filesystem::path& folder);

// The same within an open folder. A walk reads tens of thousands of entries, and to build and look
// up their whole paths would take most of its time.
class Folder {
 public:
  explicit Folder(const char* path) : Folder(AT_FDCWD, path) {}
  Folder(const Folder& parent, const char* name) : Folder(parent.get(), name) {}

  int get() const { return opened_.get(); }
  // It can be listed once.
  std::vector<std::string> names() const;
  // Those that are numbers, as of processes and threads.
  std::vector<pid_t> numbers() const;
  std::string text_of(const char* name) const;
  // For a file that one read gives whole. It is cut short after 256 bytes, as a link's target is.
  std::string start_of(const char* name) const;
  std::string start_of_target(const char* name) const;

 private:
  Folder(int parent, const char* name);

  FileDescriptor opened_;
};

// All but this one. It throws likewise.
std::vector<pid_t> other_processes();
// Gives each of a few threads a share of those processes, and returns their answers. A walk is
// bound by the kernel's work for each entry, and a lease's end waits for it.
template <typename Look>
auto look_side_by_side(std::span<const pid_t> processes, const Look& look) {
  constexpr size_t kThreads = 4;
  std::array<std::vector<pid_t>, kThreads> shares;
  for (size_t place = 0; place < processes.size(); ++place)
    shares[place % kThreads].push_back(processes[place]);
  using Answer = std::invoke_result_t<Look, const std::vector<pid_t>&>;
  std::array<std::future<Answer>, kThreads> looks;
  for (size_t place = 0; place < kThreads; ++place)
    looks[place] = std::async(std::launch::async, look, std::cref(shares[place]));
  std::array<Answer, kThreads> answers;
  for (size_t place = 0; place < kThreads; ++place) answers[place] = looks[place].get();
  return answers;
}
// It throws likewise.
std::vector<pid_t> threads_of(pid_t pid, const Folder& process);

struct Work {
  uint64_t reads = 0;  // The calls that have returned.
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  bool runs = false;  // Or waits for a CPU.
};
// What a thread has done so far. It can block as `started` does.
std::optional<Work> work_of(const std::filesystem::path& task);

// Where it last ran. Unset for a real-time thread, which would not let us have that CPU. It can
// block likewise.
std::optional<int> cpu_of(const std::filesystem::path& task);

// The stack of a thread that does not sleep, or empty if this attempt failed. Linux shows it only
// while the thread is off its CPU, so this binds the caller to that CPU. It can block likewise.
std::string stack_of_running(const std::filesystem::path& task);

// Whether a thread's `stack` file has a function whose name starts with one of those.
bool calls_any(std::string_view stack, std::initializer_list<std::string_view> functions);

}  // namespace tenure::procfs
