#pragma once

#include "protocol/layout/sector.h"

namespace tenure {

// How far one disk counts. A step moves one disk by one of these.
enum class Vote : uint8_t {
  kVoting,
  // Hosts promise to count no write on it. Some may have yet to, so audits still need it.
  kStandby,
  // Every host has promised, and the other disks have what the dead left. Audits do without it.
  kOut,
};

// Which disks vote. The marks, and each pulse and door, repeat one: see core/steps.h.
// All zeros are the rules of a cluster that has never taken a step, where every disk votes.
struct Step {
  Generation term = 0;  // Of the lease that its leader held.
  uint64_t count = 0;   // Within that term.
  DiskSet standby;
  DiskSet out;
  // Only leaders use these two.
  DiskSet kept_out;  // The operator wants them out.
  DiskSet gone;
  // The leader trusted the other disks blind, so one that is out may be all that shows some dead
  // holder. An audit without that disk is then blind too.
  bool blind = false;

  bool is_taken() const { return term != 0; }
  bool follows(const Step& other) const {
    return std::pair(term, count) > std::pair(other.term, other.count);
  }
  DiskSet not_voting() const { return standby | out; }
  Vote vote(size_t place) const {
    return out[place] ? Vote::kOut : standby[place] ? Vote::kStandby : Vote::kVoting;
  }
  bool is_within_a_notch_of(const Step& other) const {
    return (not_voting() ^ other.not_voting()).count() + (out ^ other.out).count() <= 1;
  }
  // Whether hosts can follow it with that many places. Each majority under such a step is one of
  // all the places too. So any two meet, even if their hosts are at different steps.
  bool fits(size_t places) const {
    return (not_voting() >> places).none() && not_voting().count() <= (places > 1 ? 1 : 0);
  }

  bool operator==(const Step&) const = default;
};

inline void encode_step(const Step& step, ExtentBuilder& out) {
  out.put(step.term).put<uint32_t>(step.count).put_disks(step.standby).put_disks(step.out);
  out.put_disks(step.kept_out).put_disks(step.gone).put<uint8_t>(step.blind ? 1 : 0);
}

inline Step decode_step(FieldReader& fields) {
  return {fields.get<Generation>(),
          fields.get<uint32_t>(),
          fields.get_disks(),
          fields.get_disks(),
          fields.get_disks(),
          fields.get_disks(),
          (fields.get<uint8_t>() & 1) != 0};
}

}  // namespace tenure
