#include "protocol/trust/hidden_records.h"

#include <algorithm>

#include "protocol/core/roster.h"

namespace tenure {

void HiddenRecords::note_audit(bool complete) {
  audited_ = disks_.scheduler().now();
  blind_since_ = complete ? kNever : audited_;
  lost_.clear();
  for (HostId id = 1; complete && id <= roster_.size(); ++id) {
    const bool ended =
        roster_.retired(id, roster_.newest_epoch(id)) && roster_.drained(id) == disks_.all();
    if (is_behind_the_board(id) && !ended) lost_.insert(id);
  }
  if (!lost_.empty()) disks_.drain_since(audited_, disks_.all());
}

// The first grant would otherwise wait for these checks.
void HiddenRecords::note_blindness(Time reset_by) {
  unseen_reset_by_ = std::max(unseen_reset_by_, reset_by);
  down_for_everyone_.reset();
  disks_.drain_since(unseen_reset_by_, disks_.answering());
}

void HiddenRecords::note_down_for_everyone(DiskSet disks) {
  found_down_ = disks_.scheduler().now();
  down_for_everyone_ = disks;
  disks_.changed().notify();
}

void HiddenRecords::note_bad_record() {
  blind_since_ = std::min(blind_since_, disks_.scheduler().now());
}

void HiddenRecords::note_lost_claims() {
  lost_claims_ = disks_.scheduler().now();
  disks_.drain_since(lost_claims_, disks_.answering());
}

bool HiddenRecords::is_behind_the_board(HostId id) const {
  return roster_.record(id).highest < roster_.board()[id].highest;
}

void HiddenRecords::review(HostId id) {
  if (is_behind_the_board(id)) {
    behind_.insert(id);
  } else {
    behind_.erase(id);
  }
}

bool HiddenRecords::contains(HostId id) const {
  if (!is_behind_the_board(id)) return false;
  return blind_since_ != kNever ||
         (lost_.contains(id) && disks_.drained_since(audited_) != disks_.all());
}

std::vector<HostId> HiddenRecords::ids() const {
  std::vector<HostId> ids;
  if (blind_since_ == kNever && lost_.empty()) return ids;
  for (const HostId id : behind_) {
    if (contains(id)) ids.push_back(id);
  }
  return ids;
}

Generation HiddenRecords::highest() const {
  Generation highest = 0;
  for (const HostId id : ids()) highest = std::max(highest, roster_.board()[id].highest);
  return highest;
}

// A host that is hidden but has no verdict was reset before we went blind, or it would have
// rewritten its record where we can read it.
DiskSet HiddenRecords::drain(DiskSet wanted, Time read_at) {
  DiskSet undrained = disks_.drain_since(lost_claims_, wanted);
  if (disks_.blind_since() != kLongAgo && disks_.scheduler().defends("blind-host-drains")) {
    const DiskSet excused =
        read_at >= found_down_ ? down_for_everyone_ & ~disks_.answering() : DiskSet();
    undrained |= disks_.drain_since(unseen_reset_by_, wanted & ~excused);
  }
  for (const HostId id : ids()) {
    if (roster_.retired(id, roster_.newest_epoch(id))) {
      roster_.drain_for(id, wanted);
      undrained |= wanted & ~roster_.drained(id);
    } else {
      undrained |= disks_.drain_since(blind_since_ != kNever ? blind_since_ : audited_, wanted);
    }
  }
  return undrained;
}

}  // namespace tenure
