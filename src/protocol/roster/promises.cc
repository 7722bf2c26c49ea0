#include "protocol/roster/promises.h"

#include "protocol/roster/roster.h"
#include "protocol/roster/witnesses.h"

namespace tenure {
namespace {

Step step_in(SectorView door) {
  FieldReader fields(door);
  fields.get<uint32_t>();  // See BlindDoors.
  return decode_step(fields);
}

}  // namespace

void Promises::note_doors(const Reading& reading, HostId id, Epoch epoch, DiskSet closed) {
  if (epoch <= roster_.record(id).stamp.epoch || roster_.retired(id, epoch)) return;
  const Layout& layout = disks_.layout();
  Claim& claim = claims_[id];
  if (claim.epoch != epoch) claim = {.epoch = epoch, .has_ended = true};
  for (const size_t place : places_in(closed & ~claim.closed)) {
    const Step step = step_in(reading.copy(place, layout.door(id, epoch)));
    if (claim.has_ended || claim.step.follows(step)) claim.step = step;
    claim.closed.set(place);
    claim.ends = disks_.scheduler().now() + disks_.claim_span().fence_with_drift();
    claim.has_ended = false;
  }
  // By then a claimant has written its record, or has been reset.
  claim.has_ended |= reading.started() >= claim.ends && reading.contains(layout.record(id));
  review(id);
}

std::optional<Step> Promises::claimants_step(HostId id) const {
  const auto found = claims_.find(id);
  if (found == claims_.end()) return std::nullopt;
  const Claim& claim = found->second;
  const bool is_open = !claim.has_ended && claim.epoch > roster_.record(id).stamp.epoch &&
                       !roster_.retired(id, claim.epoch);
  return is_open ? std::optional(claim.step) : std::nullopt;
}

DiskSet Promises::counted_by(HostId id) const {
  const std::optional<Step> claimants = claimants_step(id);
  if (claimants && disks_.scheduler().defends("a-claimant-disputes-a-step"))
    return ~claimants->not_voting();
  if (!may_run(roster_, id)) return {};
  const Record& record = roster_.record(id);
  const Pulse& pulse = roster_.pulse(id);
  if (pulse.stamp.epoch > record.stamp.epoch) return ~pulse.step.not_voting();
  if (!record.counts_fewer_disks) return ~DiskSet();
  // Only a pulse says which disk, and the last that this host has seen may be from before.
  const bool tells = pulse.stamp.epoch == record.stamp.epoch && pulse.clock >= record.renewed &&
                     pulse.step.not_voting().any();
  return tells ? ~pulse.step.not_voting() : DiskSet();
}

void Promises::review(HostId id) {
  const DiskSet counted = counted_by(id);
  const DiskSet before = std::exchange(counted_[id], counted);
  if (counted == before || !disks_.scheduler().defends("a-host-without-a-promise-disputes")) return;
  for (const size_t place : places_in(counted ^ before))
    hosts_counting_[place] += counted[place] ? 1 : -1;
  disks_.set_counted_by_peers(disks_.where([this](size_t d) { return hosts_counting_[d] > 0; }));
}

}  // namespace tenure
