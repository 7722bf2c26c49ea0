#include "protocol/layout/pulse.h"

#include <algorithm>

namespace tenure {
namespace {

std::optional<Pulse::Reach> decode_reach(FieldReader& fields) {
  if (fields.get<uint8_t>() == 0) return std::nullopt;
  return Pulse::Reach{fields.get_disks(), fields.get_disks()};
}

}  // namespace

void encode_pulse(const Pulse& pulse, ExtentBuilder& out) {
  // An interval that came out too short would bring a verdict forward.
  const int64_t interval = std::min<int64_t>(pulse.interval.count(), UINT32_MAX);
  out.begin_sector(pulse.stamp).put(pulse.clock).put<uint32_t>(interval).put(pulse.saved);
  out.put_disks(pulse.acknowledged)
      .put<uint8_t>((pulse.vouches ? 1 : 0) | (pulse.vouches_fully ? 2 : 0))
      .put_disks(pulse.disowned);
  if (pulse.reach)
    out.put<uint8_t>(1).put_disks(pulse.reach->answering).put_disks(pulse.reach->in_use);
}

Pulse decode_pulse(SectorView sector) {
  FieldReader fields(sector);
  return {.stamp = stamp_of(sector),
          .clock = fields.get<Generation>(),
          .interval = Duration(fields.get<uint32_t>()),
          .saved = fields.get<Generation>(),
          .acknowledged = fields.get_disks(),
          .vouches = (FieldReader(fields).get<uint8_t>() & 1) != 0,
          .vouches_fully = (fields.get<uint8_t>() & 2) != 0,
          .disowned = fields.get_disks(),
          .reach = decode_reach(fields)};
}

}  // namespace tenure
