#include "disk/queue/drain_witness.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace tenure::disk {
namespace {

constexpr double kRounding = 1e-6;

}  // namespace

DrainWitness::Time DrainWitness::on_acknowledge(Sending write, Time now) {
  span_ += std::clamp(now - last_answer_, Time{}, kMostForASilence);
  last_answer_ = std::max(last_answer_, now);
  ++answers_;
  raise_score(write.score);
  too_recent_.push_back({write, span_});
  for (; span_ - too_recent_.front().span >= kSpan; too_recent_.pop_front()) {
    too_few_rounds_.push(too_recent_.front());
  }

  Time began = Time::min();
  while (!too_few_rounds_.empty() && has_had_enough_rounds(too_few_rounds_.top().write)) {
    began = std::max(began, too_few_rounds_.top().write.at);
    too_few_rounds_.pop();
  }
  return began;
}

bool DrainWitness::has_had_enough_rounds(const Sending& first) const {
  return score_ - first.score >= kScore - kRounding && answers_ - first.answers >= least_writes_;
}

// Any m answered writes that were all sent at a score of s or more may be a round on top of s.
void DrainWitness::raise_score(double at_sending) {
  best_bases_.insert(std::ranges::upper_bound(best_bases_, at_sending, std::greater()), at_sending);
  if (best_bases_.size() > kLargestRound) best_bases_.pop_back();
  // These can lift the score no more, and dropping them keeps the list short.
  while (best_bases_.back() + std::log2(kLargestRound + 1) < score_ && best_bases_.size() > 1) {
    best_bases_.pop_back();
  }
  for (size_t m = 1; m <= best_bases_.size(); ++m) {
    score_ = std::max(score_, best_bases_[m - 1] + std::log2(m + 1));
  }
}

}  // namespace tenure::disk
