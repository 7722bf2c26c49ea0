#include "client/scopes.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <map>
#include <mutex>

namespace tenure::scopes {
namespace {

struct Open {
  std::mutex mutex;
  std::map<int32_t, size_t> by_thread;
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

}  // namespace

int32_t enter() {
  const int32_t thread = gettid();
  const std::scoped_lock lock(open().mutex);
  ++open().by_thread[thread];
  return thread;
}

void leave(int32_t thread) {
  last_left = thread;
  const std::scoped_lock lock(open().mutex);
  const auto found = open().by_thread.find(thread);
  if (found != open().by_thread.end() && --found->second == 0) open().by_thread.erase(found);
}

std::vector<int32_t> of_other_threads() {
  const int32_t own = gettid();
  std::vector<int32_t> threads;
  const std::scoped_lock lock(open().mutex);
  for (const auto& [thread, count] : open().by_thread) {
    if (thread != own && thread != last_left) threads.push_back(thread);
  }
  return threads;
}

bool adopts_orphans() {
  int is_subreaper = 0;
  return prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) != 0 || is_subreaper != 0;
}

}  // namespace tenure::scopes
