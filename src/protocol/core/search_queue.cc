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

// The rows that have waited longest go first.
Task<bool> SearchQueue::serve() {
  std::erase_if(waiting_, [](const Asker& asker) { return asker.answer.expired(); });
  if (waiting_.empty()) co_return false;
  Rows rows;
  for (const Asker& asker : waiting_) rows.set(row_of(asker.sought.key));
  const size_t most = window_(std::exchange(rows, {}).count());
  std::vector<Sought> sought;
  std::vector<std::weak_ptr<Answer<Sight>>> answers;
  for (Asker& asker : std::exchange(waiting_, {})) {
    if (rows.count() < most) rows.set(row_of(asker.sought.key));
    if (rows[row_of(asker.sought.key)]) {
      sought.push_back(asker.sought);
      answers.push_back(std::move(asker.answer));
    } else {
      waiting_.push_back(std::move(asker));
      runs_.start();
    }
  }
  Sights sights = co_await work_(sought);
  for (size_t i = 0; i < answers.size(); ++i) {
    if (const auto answer = answers[i].lock()) answer->set(std::move(sights[i]));
  }
  co_return true;
}

}  // namespace tenure
