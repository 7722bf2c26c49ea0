#include "protocol/core/search_queue.h"

namespace tenure {

Rows rows_of(std::span<const Sought> sought) {
  Rows rows;
  for (const Sought& one : sought) rows.set(row_of(one.key));
  return rows;
}

Task<Sight> SearchQueue::next(Sought sought) {
  const auto answer = std::make_shared<Answer<Sight>>(scheduler_);
  waiting_.push_back({sought, answer});
  runs_.start();
  co_return co_await answer->get();
}

Task<bool> SearchQueue::serve() {
  std::vector<Asker> askers = std::exchange(waiting_, {});
  std::erase_if(askers, [](const Asker& asker) { return asker.answer.expired(); });
  if (askers.empty()) co_return false;
  std::vector<Sought> sought;
  std::ranges::transform(askers, std::back_inserter(sought), &Asker::sought);
  Sights sights = co_await work_(sought);
  for (size_t i = 0; i < askers.size(); ++i) {
    if (const auto answer = askers[i].answer.lock()) answer->set(std::move(sights[i]));
  }
  co_return true;
}

}  // namespace tenure
