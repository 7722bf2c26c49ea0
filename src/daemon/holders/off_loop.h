#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "base/scheduler.h"
#include "platform/io_threads.h"

namespace tenure {

// Runs `work` on one of the threads. It must keep copies of all that it needs, since the task may
// be cancelled meanwhile.
template <typename Work, typename Outcome = std::invoke_result_t<Work>>
Task<Outcome> off_loop(Scheduler& scheduler, IoThreads& threads, Work work) {
  return await_callback<Outcome>(scheduler, [&threads, work = std::move(work)](auto done) {
    // An answer must not be destroyed on a thread, so only the loop empties this.
    const auto answer = std::make_shared<std::optional<decltype(done)>>(std::move(done));
    threads.run(IoThreads::Turn::kLater, [work, answer] {
      return [outcome = work(), answer] {
        (**answer)(outcome);
        answer->reset();
      };
    });
  });
}

}  // namespace tenure
