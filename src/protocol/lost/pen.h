#pragma once

#include "protocol/core/membership.h"

namespace tenure::wills {

// All of this host's writes to the wills' sectors pass through it, so that the next daemon knows on
// which disks one may still land.
class Pen {
 public:
  Pen(Disks& disks, Membership& member);

  bool may_write(size_t place) const {
    return disks_[place].session() != 0 && member_.may_write(place);
  }
  // Whether this host is on its way to a reset.
  bool is_cut_off() const;
  // As in Link.
  Task<bool> write(size_t place, std::vector<Extent> extents, Lane lane,
                   Link::Contents contents = Link::Contents::kNew);
  DiskSet unended() const { return unended_; }

 private:
  void note(size_t place, bool unended);
  Task<> note_end(size_t place);

  Disks& disks_;
  Membership& member_;
  DiskSet unended_;
  std::array<size_t, kMaxDisks> writes_{};
  Tasks tasks_;
};

}  // namespace tenure::wills
