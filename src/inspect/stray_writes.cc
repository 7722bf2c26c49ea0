#include "inspect/stray_writes.h"

#include <fmt/chrono.h>

namespace tenure::inspect {
namespace {

using std::chrono::sys_seconds;

constexpr std::chrono::days kWorthTelling{7};

sys_seconds wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

// A header of version 1 is a late write from before the upgrade.
bool is_overwritten(const Signpost& signpost) {
  return signpost.kind == Signpost::Kind::kBlank || signpost.kind == Signpost::Kind::kOtherData;
}

}  // namespace

std::optional<std::string> stray_write(const Bytes& sectors) {
  const Signpost signpost = decode_signpost(sectors);
  constexpr std::string_view kWhat = "has had its start overwritten by another program";
  if (is_overwritten(signpost)) return std::string(kWhat);
  const sys_seconds mended{std::chrono::seconds(signpost.mended_at)};
  if (wall_time() > mended + kWorthTelling) return std::nullopt;
  return fmt::format("{} (mended {:%F %R} UTC)", kWhat, fmt::gmtime(signpost.mended_at));
}

std::optional<Extent> mended_signpost(const Bytes& sectors) {
  const Signpost signpost = decode_signpost(sectors);
  if (is_overwritten(signpost)) return encode_signpost(wall_time().time_since_epoch().count());
  if (signpost.kind == Signpost::Kind::kVersion1) return encode_signpost();
  // One copy may be bad, as `wipefs` erases two bytes of the first.
  Extent whole = encode_signpost(signpost.mended_at);
  if (signpost.kind == Signpost::Kind::kOurs && sectors != *whole.data) return whole;
  return std::nullopt;
}

}  // namespace tenure::inspect
