#include "cli/run/page_notes.h"

#include <unistd.h>

#include <condition_variable>

#include "client/core.h"
#include "client/shared_connection.h"
#include "platform/ordinary_pages.h"

namespace tenure::cli {

void keep_noting_pages(const std::stop_token& ended, Client& client, const Job& job,
                       uint64_t generation, const Canceller* canceller) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  bool noted = false;
  // Most guests map their memory at once.
  for (Duration rest = 1s;; rest = std::min(2 * rest, kLookAtPagesEvery)) {
    std::condition_variable_any().wait_for(lock, ended, rest, [] { return false; });
    if (ended.stop_requested()) return;
    const bool are_ordinary = has_only_ordinary_pages(getpid(), job.definition->guest.memory_bytes);
    if (are_ordinary == noted) continue;
    const wire::AboutLost request{.action = wire::AboutLost::Action::kNotePages,
                                  .lease = job.leases.front().name,
                                  .generation = generation,
                                  .definition = {{.has_ordinary_pages = are_ordinary}}};
    // It is refused until a rescue has been settled.
    const Expected<> done = SharedConnection::of(client).use(canceller, [&](auto& turn) {
      return turn.template await<void>([&](auto tell) { return turn.core().call(request, tell); });
    });
    if (done) noted = are_ordinary;
  }
}

}  // namespace tenure::cli
