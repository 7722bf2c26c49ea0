#pragma once

#include <span>

#include "base/batcher.h"
#include "protocol/core/sight.h"

namespace tenure {

Rows rows_of(std::span<const Sought> sought);

// Has one search serve all the leases that were asked for while the last was under way.
class SearchQueue {
 public:
  using Work = std::function<Task<Sights>(std::span<const Sought>)>;

  SearchQueue(Scheduler& scheduler, Work work) : scheduler_(scheduler), work_(std::move(work)) {}

  // From a search that starts after this call.
  Task<Sight> next(Sought sought);

 private:
  struct Asker {
    Sought sought;
    std::weak_ptr<Answer<Sight>> answer;
  };

  Task<bool> serve();

  Scheduler& scheduler_;
  Work work_;
  std::vector<Asker> waiting_;
  Batcher<bool> runs_{scheduler_, [this] { return serve(); }};
};

}  // namespace tenure
