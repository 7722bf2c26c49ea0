#include "protocol/io/roll_call.h"

namespace tenure {

RollCall::RollCall(Disks& disks, DiskSet holders, const Sessions& sessions)
    : disks_(&disks), holders_(holders), sessions_(sessions) {
  for (size_t place = 0; place < disks.size(); ++place)
    sent_before_[place] = disks[place].requests_sent();
}

DiskSet RollCall::answered() const {
  return holders_ & disks_->where([this](size_t d) {
    const Link& link = (*disks_)[d];
    return link.session() == sessions_[d] && link.answered_after(sent_before_[d]);
  });
}

bool RollCall::majority_answered() const { return disks_->is_majority(answered()); }

Duration RollCall::slowest_unanswered() const {
  Duration slowest{};
  for (const size_t place : places_in(holders_ & ~answered()))
    slowest = std::max(slowest, (*disks_)[place].latency());
  return slowest;
}

void RollCall::ask() const {
  const DiskSet silent = holders_ & ~answered();
  for (size_t place = 0; place < disks_->size(); ++place) {
    if (silent[place]) (*disks_)[place].ping();
  }
}

Task<bool> RollCall::hear_majority(Time deadline) const {
  ask();
  const auto is_hopeless = [this] {
    return !disks_->is_majority(holders_ & disks_->where([this](size_t d) {
      return (*disks_)[d].session() == sessions_[d];
    }));
  };
  co_await disks_->changed().until([&] { return majority_answered() || is_hopeless(); }, deadline);
  co_return majority_answered();
}

}  // namespace tenure
