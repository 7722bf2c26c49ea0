#include "protocol/policy/claim_limit.h"

#include "base/on_exit.h"

namespace tenure {
namespace {

// So many claims may be under way on disks that take a second, and ten times as many at a tenth.
constexpr int64_t kClaimsAtASecond = 2;
constexpr int64_t kLeastClaims = 2;
// The requests of a batch reach the node within this time.
constexpr Duration kSpreadOfABatch = 10ms;

}  // namespace

ClaimLimit::Place::Place(ClaimLimit& limit, Batch batch) : limit_(limit), batch_(batch) {
  ++limit_.under_way_[batch_];
  ++limit_.claims_;
}

ClaimLimit::Place::~Place() {
  if (--limit_.under_way_[batch_] == 0) limit_.under_way_.erase(batch_);
  --limit_.claims_;
  limit_.wake_next();
}

Task<ClaimLimit::Batch> ClaimLimit::await_room(Time gives_up_at) {
  Signal woken(disks_.scheduler());
  const auto own = waiting_.emplace(gives_up_at, &woken);
  const OnExit leave([&] {
    waiting_.erase(own);
    wake_next();
  });
  co_await woken.until(
      [&] { return batch_under_way(gives_up_at) || (own == waiting_.begin() && has_room()); });
  co_return batch_under_way(gives_up_at).value_or(gives_up_at);
}

std::optional<ClaimLimit::Batch> ClaimLimit::batch_under_way(Time gives_up_at) const {
  const auto found = under_way_.lower_bound(gives_up_at - kSpreadOfABatch);
  if (found == under_way_.end() || found->first > gives_up_at + kSpreadOfABatch)
    return std::nullopt;
  return found->first;
}

bool ClaimLimit::has_room() const {
  const int64_t most = kClaimsAtASecond * 1s / std::max(disks_.latency(), 1us);
  return std::cmp_less(claims_, std::max(most, kLeastClaims)) || !disks_.layout().has_cache() ||
         !disks_.scheduler().defends("few-claims-on-slow-disks");
}

void ClaimLimit::wake_next() {
  if (!waiting_.empty()) waiting_.begin()->second->notify();
}

}  // namespace tenure
