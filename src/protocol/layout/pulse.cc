#include "protocol/layout/pulse.h"

#include <algorithm>

namespace tenure {
namespace {

// Two thousand years. A forged age must not overflow a time.
constexpr uint64_t kLongestAge = uint64_t{1} << 56;

template <typename Array>
Array decode_bytes(FieldReader& fields) {
  Array bytes{};
  for (uint8_t& byte : bytes) byte = fields.get<uint8_t>();
  return bytes;
}

std::optional<Pulse::Reach> decode_reach(FieldReader& fields) {
  const bool counts = fields.get<uint8_t>() != 0;
  const Pulse::Reach reach{fields.get_disks(), fields.get_disks()};
  return counts ? std::optional(reach) : std::nullopt;
}

NameSet decode_names(FieldReader& fields) {
  fields.get<uint32_t>();  // Unused.
  return {decode_bytes<NameSet::Bytes>(fields)};
}

}  // namespace

void encode_pulse(const Pulse& pulse, ExtentBuilder& out) {
  // An interval that came out too short would bring a verdict forward.
  const int64_t interval = std::min<int64_t>(pulse.interval.count(), UINT32_MAX);
  out.begin_sector(pulse.stamp).put(pulse.clock).put<uint32_t>(interval);
  out.put<uint64_t>(pulse.age.count()).put(pulse.saved);
  for (const uint8_t lag : pulse.lags) out.put(lag);
  out.put<uint8_t>((pulse.vouches ? 1 : 0) | (pulse.vouches_fully ? 2 : 0) |
                   (pulse.has_served ? 4 : 0) | (pulse.has_settled ? 128 : 0))
      .put_disks(pulse.disowned);
  const Pulse::Reach reach = pulse.reach.value_or(Pulse::Reach());
  out.put<uint8_t>(pulse.reach ? 1 : 0).put_disks(reach.answering).put_disks(reach.in_use);
  out.put_disks(pulse.heard).put_disks(pulse.comparison.disks).put(pulse.comparison.began);
  for (const uint8_t rest : pulse.sees.rests) out.put(rest);
  out.put<uint64_t>(pulse.sees.parts.to_ullong());
  out.put(pulse.word.summons).put_disks(pulse.word.unusable);
  out.put(pulse.cache.word).put(pulse.cache.laggards);
  out.put_disks(pulse.seen_on).put<uint64_t>(pulse.watches.to_ullong());
  out.put_disks(pulse.lately_used).put_disks(pulse.lacks).put(pulse.level);
  out.put(pulse.deepest_queue).put_disks(pulse.skips).put_disks(pulse.had_the_last);
  out.put(in_tenths(pulse.span.expiry).count()).put(in_tenths(pulse.span.fence).count());
  encode_setting(pulse.setting, out);
  out.put(pulse.needs.count());
  out.put<uint8_t>((pulse.has_its_span ? 1 : 0) | (pulse.votes ? 2 : 0) |
                   pulse.owes_drains.to_ulong() << 2);
  out.put<uint16_t>(pulse.open_ids);
  out.put_bytes(pulse.release).put(pulse.leases).put_disks(pulse.slow);
  out.put<uint32_t>(0);  // Unused.
  out.put_bytes(pulse.image_names.bytes);
  encode_limit(pulse.limit, out);
  encode_step(pulse.step, out);
  out.put<uint8_t>((pulse.acknowledges ? 1 : 0) | (pulse.has_a_stale_disk ? 2 : 0))
      .put_disks(pulse.renews_on);
  for (const uint8_t seconds : pulse.watched) out.put(seconds);
  out.put(pulse.boot);
}

Pulse decode_pulse(SectorView sector) {
  FieldReader fields(sector);
  return {.stamp = stamp_of(sector),
          .clock = fields.get<Generation>(),
          .interval = Duration(fields.get<uint32_t>()),
          .age = Duration(fields.get<uint64_t>() % kLongestAge),
          .saved = fields.get<Generation>(),
          .lags = decode_bytes<decltype(Pulse::lags)>(fields),
          .vouches = (FieldReader(fields).get<uint8_t>() & 1) != 0,
          .vouches_fully = (FieldReader(fields).get<uint8_t>() & 2) != 0,
          .has_served = (FieldReader(fields).get<uint8_t>() & 4) != 0,
          .has_settled = (fields.get<uint8_t>() & 128) != 0,
          .disowned = fields.get_disks(),
          .reach = decode_reach(fields),
          .heard = fields.get_disks(),
          .comparison = {fields.get_disks(), fields.get<Generation>()},
          .sees = {decode_bytes<decltype(Pulse::Hosts::rests)>(fields), fields.get<uint64_t>()},
          .word = {fields.get<Generation>(), fields.get_disks()},
          .cache = {static_cast<Voucher>(fields.get<uint8_t>() % 3), fields.get<uint32_t>()},
          .seen_on = fields.get_disks(),
          .watches = fields.get<uint64_t>(),
          .lately_used = fields.get_disks(),
          .lacks = fields.get_disks(),
          .level = fields.get<uint8_t>(),
          .deepest_queue = fields.get<uint32_t>(),
          .skips = fields.get_disks(),
          .had_the_last = fields.get_disks(),
          .span = {decode_tenths(fields), decode_tenths(fields)},
          .setting = decode_setting(fields),
          .needs = decode_tenths(fields),
          .has_its_span = (FieldReader(fields).get<uint8_t>() & 1) != 0,
          .votes = (FieldReader(fields).get<uint8_t>() & 2) != 0,
          .owes_drains = DiskSet(fields.get<uint8_t>() >> 2),
          .open_ids = fields.get<uint16_t>(),
          .release = decode_bytes<ReleaseNumber>(fields),
          .leases = fields.get<uint16_t>(),
          .slow = fields.get_disks(),
          .image_names = decode_names(fields),
          .limit = decode_limit(fields),
          .step = decode_step(fields),
          .acknowledges = (FieldReader(fields).get<uint8_t>() & 1) != 0,
          .has_a_stale_disk = (fields.get<uint8_t>() & 2) != 0,
          .renews_on = fields.get_disks(),
          .watched = decode_bytes<decltype(Pulse::watched)>(fields),
          .boot = fields.get<Generation>()};
}

}  // namespace tenure
