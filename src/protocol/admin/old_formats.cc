#include "protocol/admin/old_formats.h"

#include <array>

namespace tenure {

const OldFormat& format_of(const Label& label) {
  return label.kind == Label::Kind::kVersion1 ? kFormat1 : kFormat2;
}

Label decode_any_start(const Bytes& start) {
  Label label = decode_start(start);
  if (!label.is_old()) return label;
  const OldFormat& format = format_of(label);
  const Bytes headers(start.data() + format.headers.first * kSectorBytes,
                      start.data() + format.headers.end() * kSectorBytes);
  return format.decode_headers(headers).value_or(Label{});
}

// The fence time is kept, so renewing more often only lengthens the outage that hosts ride out.
Result<Timers> carry_over(const Timers& old) {
  constexpr Duration kRenew = 1s;
  // The old default, fast and patient. The last had a second more to spare than today's.
  using Profile = std::tuple<Duration, Duration, Duration>;
  constexpr std::array kProfiles{Profile{30s, 10s, 44s}, Profile{16s, 2s, 24s},
                                 Profile{71s, 10s, 90s}};
  for (const auto& [ride_out, renew, fence] : kProfiles) {
    if (old.renew == renew && old.fence == fence) return Timers::riding_out(ride_out);
  }
  return Timers::custom(std::min(old.renew, kRenew), old.fence).map_error([](const auto& why) {
    return "the cluster's timers cannot be kept, so give new ones: " + why;
  });
}

}  // namespace tenure
