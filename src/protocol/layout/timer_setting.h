#pragma once

#include "protocol/layout/sector.h"
#include "protocol/timers.h"

namespace tenure {

// How the timers differ from the header's, which cannot change while hosts run. The marks, and
// every record and pulse, repeat the highest setting that their writer knows. See admin/retimer.h.
struct TimerSetting {
  uint64_t number = 0;
  Tenths ride_out{};  // Or 0 for the header's timers.
  // Three bounds on fence times, of which none counts as less than a claim's. They are equal except
  // during a change.
  Tenths wanted{};   // What the other two are to become.
  Tenths awaited{};  // A wait for unseen hosts lasts this long.
  Tenths allowed{};  // No span may grow beyond this.

  bool is_agreed() const { return awaited == allowed; }

  Timers applied_to(const Timers& header) const {
    if (ride_out == 0s) return header;
    Timers timers = Timers::riding_out(ride_out, header.renew).value_or(header);
    timers.drain = header.drain;
    return timers;
  }

  auto operator<=>(const TimerSetting&) const = default;
};

// How far an operator has lowered Cluster::fence_limit, as the header cannot change while hosts
// run. Both times only ever fall. The marks and every pulse repeat them. See Retimer::lower_limit.
struct LoweredLimit {
  Tenths allowed = Tenths::max();  // A host that has heard of this takes no longer span.
  Tenths awaited = Tenths::max();  // Every host has, so a newcomer need wait no longer.

  LoweredLimit with(LoweredLimit other) const {
    return {std::min(allowed, other.allowed), std::min(awaited, other.awaited)};
  }
  bool operator==(const LoweredLimit&) const = default;
};

// Each time is stored as its distance from the most. So zeros say that nothing was lowered, and
// release 0.4.1, which keeps the higher of two spare words of the marks, keeps the lower limit.
inline void encode_limit(LoweredLimit limit, ExtentBuilder& out) {
  for (const Tenths time : {limit.allowed, limit.awaited})
    out.put<uint64_t>((Tenths::max() - time).count());
}

inline LoweredLimit decode_limit(FieldReader& fields) {
  const auto next = [&] { return Tenths::max() - Tenths(fields.get<uint64_t>()); };
  return {next(), next()};
}

inline void encode_setting(const TimerSetting& setting, ExtentBuilder& out) {
  out.put(setting.number).put(setting.ride_out.count()).put(setting.wanted.count());
  out.put(setting.awaited.count()).put(setting.allowed.count());
}

inline Tenths decode_tenths(FieldReader& fields) { return Tenths(fields.get<Tenths::rep>()); }

inline TimerSetting decode_setting(FieldReader& fields) {
  return {fields.get<uint64_t>(), decode_tenths(fields), decode_tenths(fields),
          decode_tenths(fields), decode_tenths(fields)};
}

}  // namespace tenure
