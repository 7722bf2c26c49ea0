#include "sim/world/budget.h"

#include <algorithm>

namespace tenure::sim {

void Budget::charge(RequestPtr request, Duration cost) {
  Duration& spent = spent_[request->host];
  const Duration start = std::max(spent, serving_);
  spent = start + cost;
  queue_.emplace(start, Waiting{std::move(request), cost});
  if (!busy_) start_next();
}

void Budget::start_next() {
  busy_ = !queue_.empty();
  if (!busy_) return;
  auto next = queue_.extract(queue_.begin());
  serving_ = next.key();
  timeline_.after(next.mapped().cost, [this, request = std::move(next.mapped().request)] {
    paid_(request);
    start_next();
  });
}

}  // namespace tenure::sim
