#pragma once

#include <tuple>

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

inline DiskSet first_places(size_t count) { return (1U << count) - 1; }
inline bool is_majority_of(DiskSet voters, DiskSet some) {
  return (some & voters).count() >= majority_of(voters.count());
}

// Which disks vote. The marks, and each pulse and door, repeat one: see core/steps.h.
// All zeros are the rules of a cluster that has never taken a step, where every disk votes.
//
// The number of disks changes by two, which are `moving` meanwhile. From three, A to C, to five:
//
//     places   moving   standby   a majority is
//     ABC                         2 of ABC
//     ABCDE    DE                 2 of ABC      D and E *wait*, and catch up
//     ABCDE    DE       E         3 of ABCD     *joint*: that is 2 of ABC, and 3 of ABCDE too
//     ABCDE                       3 of ABCDE
//
// The way back is the same, but for the wait. Only the joint step is safe beside both *sides*.
struct Step {
  Generation term = 0;  // Of the lease that its leader held.
  uint64_t count = 0;   // Within that term.
  DiskSet standby;
  DiskSet out;
  DiskSet kept_out;  // The operator wants them out. Only leaders use it.
  DiskSet places;    // None until their number first changes: those that were formatted.
  // The leader trusted the other disks blind, so one that is out may be all that shows some dead
  // holder. An audit without that disk is then blind too.
  bool blind = false;
  DiskSet moving;
  // They are to be removed, and not added. With none moving, the disk that is kept out is to be
  // replaced, though nobody has said that its array is vacated.
  bool leaving = false;
  bool vacated = false;  // The operator's word that no image is left on their arrays.

  // In the order of the notebook.
  auto fields() {
    return std::tie(term, count, standby, out, kept_out, places, blind, moving, leaving, vacated);
  }

  bool is_taken() const { return term != 0; }
  bool follows(const Step& other) const {
    return std::pair(term, count) > std::pair(other.term, other.count);
  }
  bool is_joint() const { return moving.any() && standby.any(); }
  DiskSet waiting() const { return is_joint() ? DiskSet() : moving; }
  DiskSet not_voting() const { return standby | out | waiting(); }
  Vote vote(size_t place) const {
    return out[place] ? Vote::kOut : not_voting()[place] ? Vote::kStandby : Vote::kVoting;
  }
  // For a list with an entry for each place up to the last.
  bool has_place(size_t place) const { return places.none() || places[place]; }

  // `formatted` is Cluster::disks.
  DiskSet all(size_t formatted) const { return places.any() ? places : first_places(formatted); }
  DiskSet voting(size_t formatted) const { return all(formatted) & ~not_voting(); }
  // Each majority under this step is one of these disks too.
  DiskSet side(size_t formatted) const { return all(formatted) & ~moving; }
  // The disks that the cluster has: those on which some host may count. Every guard goes by this.
  DiskSet seats(size_t formatted) const { return is_joint() ? places : side(formatted); }
  // Takeovers will soon cease to wait for these arrays, so no new lease may name one.
  DiskSet closed_to_images() const { return !leaving ? 0 : moving.any() ? moving : kept_out; }
  // For a reader with no ID: whether they meet every majority that a host can count on.
  bool is_most(DiskSet some, size_t formatted) const {
    return is_majority_of(side(formatted), some) && (!is_joint() || is_majority_of(places, some));
  }
  // Whether the two agree on all that is about the number of disks.
  bool is_seated_as(const Step& other) const {
    return places == other.places && moving == other.moving && is_joint() == other.is_joint();
  }

  // Whether a member may go straight from one to the other.
  bool is_within_a_notch_of(const Step& other, size_t formatted) const {
    if (is_joint() && other.is_joint()) return is_seated_as(other);
    if (other.is_joint()) return other.is_within_a_notch_of(*this, formatted);
    const DiskSet theirs = other.side(formatted);
    if (is_joint()) return other.out.none() && (theirs == places || theirs == side(formatted));
    return theirs == side(formatted) &&
           ((standby | out) ^ (other.standby | other.out)).count() + (out ^ other.out).count() <= 1;
  }
  // Whether hosts can follow it. Each majority under such a step is one of its side too. So any two
  // on one side meet, even if their hosts are at different steps.
  bool fits(size_t formatted) const {
    const DiskSet disks = all(formatted);
    if (disks.count() % 2 == 0 || ((standby | out | moving) & ~disks).any()) return false;
    if (moving.none()) return not_voting().count() <= (disks.count() > 1 ? 1 : 0);
    return moving.count() == 2 && out.none() && standby.count() <= 1 && (standby & ~moving).none();
  }

  bool operator==(const Step&) const = default;
};

inline void encode_step(const Step& step, ExtentBuilder& out) {
  out.put(step.term).put<uint32_t>(step.count).put_disks(step.standby).put_disks(step.out);
  out.put_disks(step.kept_out).put_disks(step.places);
  out.put<uint8_t>((step.blind ? 1 : 0) | (step.leaving ? 2 : 0) | (step.vacated ? 4 : 0) |
                   step.moving.to_ulong() << 3);
}

inline Step decode_step(FieldReader& fields) {
  Step step{fields.get<Generation>(), fields.get<uint32_t>(), fields.get_disks(),
            fields.get_disks(),       fields.get_disks(),     fields.get_disks()};
  const auto bits = fields.get<uint8_t>();
  step.blind = (bits & 1) != 0;
  step.leaving = (bits & 2) != 0;
  step.vacated = (bits & 4) != 0;
  step.moving = bits >> 3;
  return step;
}

}  // namespace tenure
