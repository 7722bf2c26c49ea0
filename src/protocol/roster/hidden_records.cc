#include "protocol/roster/hidden_records.h"

#include <algorithm>

#include "protocol/roster/roster.h"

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
  disks_.drain_since(unseen_reset_by_, disks_.answering());
}

void HiddenRecords::note_bad_record() {
  blind_since_ = std::min(blind_since_, disks_.scheduler().now());
}

HiddenRecords::LostClaims HiddenRecords::lost_claims() const {
  const auto [ended_by, undrained] = lost_claims_;
  return {ended_by,
          undrained.any() ? undrained & disks_.all() & ~disks_.checked_since(ended_by) : undrained};
}

DiskSet HiddenRecords::drained_of_the_unseen() const {
  return disks_.drained_since(disks_.blind_since()) & (~lost_claims().undrained | disks_.waived());
}

void HiddenRecords::drain_for_the_unseen() {
  disks_.drain_since(disks_.blind_since(), disks_.all());
  disks_.drain_since(lost_claims_.ended_by, lost_claims_.undrained);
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

// Every majority of the old disks had a dead host's record, so an audit of those did not need it.
// A majority of the new ones may have only the notice that was carried there.
Time HiddenRecords::incomplete_since() const {
  if (audited_ >= disks_.reseated_at() || !disks_.scheduler().defends("a-carried-record-is-hidden"))
    return blind_since_;
  return blind_since_ == kNever ? disks_.reseated_at() : blind_since_;
}

bool HiddenRecords::contains(HostId id) const {
  if (!is_behind_the_board(id)) return false;
  return incomplete_since() != kNever ||
         (lost_.contains(id) && disks_.drained_since(audited_) != disks_.all());
}

std::vector<HostId> HiddenRecords::ids() const {
  std::vector<HostId> ids;
  if (incomplete_since() == kNever && lost_.empty()) return ids;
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
DiskSet HiddenRecords::drain(DiskSet wanted) {
  DiskSet undrained = disks_.drain_since(lost_claims_.ended_by, wanted & lost_claims_.undrained);
  if (disks_.blind_since() != kLongAgo && disks_.scheduler().defends("blind-host-drains"))
    undrained |= disks_.drain_since(unseen_reset_by_, wanted);
  for (const HostId id : ids()) {
    if (roster_.retired(id, roster_.newest_epoch(id))) {
      roster_.drain_for(id, wanted);
      undrained |= wanted & ~roster_.drained(id);
    } else {
      const Time since = incomplete_since();
      undrained |= disks_.drain_since(since != kNever ? since : audited_, wanted);
    }
  }
  return undrained;
}

}  // namespace tenure
