#include "wire/mark.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <sstream>
#include <vector>

#include "platform/parents.h"

namespace tenure::wire {
namespace {

// Far from any limit that a person would set.
constexpr Mark kAllMarks{uint64_t{1} << 32, uint64_t{1} << 62};

// That of a mark which a process that had none is given. No client picks it.
constexpr uint64_t kGivenWidth = uint64_t{1} << 30;

// A fork waits for it, or the child could inherit it locked.
std::mutex marking;
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { marking.lock(); }, [] { marking.unlock(); }, [] { marking.unlock(); });

std::optional<Mark> as_mark(uint64_t soft, uint64_t hard) {
  const Mark mark{soft, hard};
  // The widest that pick_inside gives. A wider one would take in other holders' marks.
  constexpr uint64_t kMostWidth = uint64_t{1} << 31;
  return kAllMarks.contains(mark) && hard - soft <= kMostWidth ? std::optional(mark) : std::nullopt;
}

// Deep nesting makes ranges collide, which only holds a lease for longer.
Mark pick_inside(const Mark& outer) {
  const auto width = static_cast<uint64_t>(std::sqrt(outer.high - outer.low));
  std::random_device random;
  const uint64_t low = std::uniform_int_distribution(outer.low, outer.high - width)(random);
  return {low, low + width};
}

// Slower than prlimit, but open to every user.
Result<std::optional<Mark>> read_mark_from_proc(pid_t pid) {
  constexpr std::string_view kLabel = "Max file locks";
  std::ifstream limits(fmt::format("/proc/{}/limits", pid));
  if (!limits && errno != ENOENT && errno != ESRCH) {
    return failure("cannot read /proc/{}/limits: {}", pid, std::strerror(errno));
  }
  for (std::string line; std::getline(limits, line);) {
    Mark mark;
    if (line.starts_with(kLabel) &&
        std::istringstream(line.substr(kLabel.size())) >> mark.low >> mark.high) {
      return as_mark(mark.low, mark.high);
    }
  }
  return std::nullopt;
}

std::multimap<pid_t, pid_t> children_by_parent() {
  std::multimap<pid_t, pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator next("/proc", error), end; next != end;
       next.increment(error)) {
    if (pid_t pid = 0; std::istringstream(next->path().filename()) >> pid)
      children.emplace(parent_of(pid), pid);
  }
  return children;
}

bool set_mark(pid_t pid, const Mark& mark) {
  const rlimit limit{mark.low, mark.high};
  return prlimit(pid, RLIMIT_LOCKS, &limit, nullptr) == 0;
}

// Returns whether any of them had the old one.
bool pass_to_descendants(pid_t pid, const Result<std::optional<Mark>>& old, const Mark& mark) {
  std::multimap<pid_t, pid_t> children = children_by_parent();
  bool any = false;
  for (std::vector<pid_t> left{pid}; !left.empty();) {
    const auto child = children.extract(left.back());
    child ? left.push_back(child.mapped()) : left.pop_back();
    if (child && read_mark(child.mapped()) == old) any |= set_mark(child.mapped(), mark);
  }
  return any;
}

}  // namespace

bool is_inside_any(std::span<const Mark> marks, const Mark& mark) {
  return std::ranges::any_of(marks, [&](const Mark& outer) { return outer.contains(mark); });
}

Result<> give_own_mark(pid_t pid) {
  // A process can fork just before it is marked.
  constexpr int kMostRounds = 10;
  const Result<std::optional<Mark>> old = read_mark(pid);
  if (!old) return failure("{}", old.error());
  const bool is_inherited =
      old == read_mark(parent_of(pid)) || (pid != getpid() && old == read_mark(getpid()));
  if (*old && !is_inherited) return {};
  Mark mark = pick_inside(old->value_or(kAllMarks));
  if (!*old) mark.high = mark.low + kGivenWidth;
  if (!set_mark(pid, mark)) {
    if (*old || errno == ESRCH) return {};
    return failure(
        "cannot set RLIMIT_LOCKS of process {}, so its children would not keep its leases: {}. "
        "Give this program CAP_SYS_RESOURCE, or take the leases before that process changes its "
        "user",
        pid, std::strerror(errno));
  }
  for (int round = 0; round < kMostRounds && pass_to_descendants(pid, old, mark);) ++round;
  return {};
}

bool has_a_clients_mark(pid_t pid) {
  const std::optional<Mark> mark = read_mark(pid).value_or(std::nullopt);
  return mark && mark->high - mark->low != kGivenWidth;
}

Result<> mark_this_process() {
  static pid_t marked = 0;
  const std::lock_guard lock(marking);
  if (marked == getpid()) return {};

  return read_mark(getpid()).and_then([](std::optional<Mark> inherited) -> Result<> {
    if (!set_mark(getpid(), pick_inside(inherited.value_or(kAllMarks)))) {
      return failure("cannot set RLIMIT_LOCKS, which must start as unlimited (ulimit -x): {}",
                     std::strerror(errno));
    }
    marked = getpid();
    return {};
  });
}

Result<std::optional<Mark>> read_mark(pid_t pid) {
  rlimit limit{};
  if (prlimit(pid, RLIMIT_LOCKS, nullptr, &limit) == 0) {
    return as_mark(limit.rlim_cur, limit.rlim_max);
  }
  return read_mark_from_proc(pid);
}

}  // namespace tenure::wire
