#include "lab/os/process_tree.h"

#include <fmt/core.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>

namespace tenure::lab {
namespace {

// Returns whether it found a process that was not yet in `signalled`.
bool signal_new_descendants(pid_t root, int signal, std::set<pid_t>& signalled) {
  bool found = false;
  for (const pid_t child : children_of(root)) {
    if (signalled.insert(child).second) {
      kill(child, signal);
      found = true;
    }
    found |= signal_new_descendants(child, signal, signalled);
  }
  return found;
}

}  // namespace

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children;
  std::error_code gone;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", parent), gone);
  for (; thread != std::filesystem::directory_iterator(); thread.increment(gone)) {
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

void signal_descendants(pid_t root, int signal) {
  // A process may fork or lose its parent during a pass. One that the signal does not stop could
  // go on forking for ever.
  constexpr int kMostPasses = 10;
  std::set<pid_t> signalled;
  for (int pass = 0; pass < kMostPasses; ++pass) {
    if (!signal_new_descendants(root, signal, signalled)) return;
  }
}

}  // namespace tenure::lab
