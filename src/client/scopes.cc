#include "client/scopes.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "client/no_thread_cancel.h"

namespace tenure::scopes {
namespace {

struct Thread {
  size_t scopes = 0;
  // It had children before its scope. They may serve any lease, as when a pool has started them.
  bool has_worked_for_others = false;
};

struct Open {
  std::mutex mutex;
  std::map<int32_t, Thread> by_thread;
};

// It is never destroyed, as a thread may leave its scope while the process exits.
Open& open() {
  static Open* const scopes = [] {
    const auto unlock = [] { open().mutex.unlock(); };
    pthread_atfork([] { open().mutex.lock(); }, unlock, unlock);
    return new Open;
  }();
  return *scopes;
}

thread_local int32_t last_left = 0;

bool this_thread_has_children() {
  const NoThreadCancel whole;
  siginfo_t child{};
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL | __WNOTHREAD) == 0;
}

}  // namespace

int32_t enter() {
  const int32_t thread = gettid();
  const Thread first{.has_worked_for_others = this_thread_has_children()};
  const std::scoped_lock lock(open().mutex);
  ++open().by_thread.try_emplace(thread, first).first->second.scopes;
  return thread;
}

void leave(int32_t thread) {
  last_left = thread;
  const std::scoped_lock lock(open().mutex);
  const auto found = open().by_thread.find(thread);
  if (found != open().by_thread.end() && --found->second.scopes == 0) open().by_thread.erase(found);
}

std::vector<int32_t> of_other_threads() {
  const int32_t own = gettid();
  std::vector<int32_t> threads;
  const std::scoped_lock lock(open().mutex);
  for (const auto& [thread, state] : open().by_thread) {
    if (thread != own && thread != last_left && !state.has_worked_for_others)
      threads.push_back(thread);
  }
  return threads;
}

bool adopts_orphans() {
  int is_subreaper = 0;
  return prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) != 0 || is_subreaper != 0;
}

}  // namespace tenure::scopes
