#include "protocol/hosts/canvass.h"

#include "base/in_quotes.h"
#include "protocol/hosts/rings.h"

namespace tenure {

Task<std::optional<std::string>> Canvass::ask(std::vector<HostId> ids) {
  std::optional<std::string> host = co_await glance(std::move(ids));
  while (!host && !is_complete()) {
    co_await disks_.scheduler().sleep(disks_.timers().renew / 4);
    host = co_await glance(awaited_);
  }
  co_return host;
}

Task<std::optional<std::string>> Canvass::glance(std::vector<HostId> ids) {
  awaited_ = std::move(ids);
  if (awaited_.empty()) co_return std::nullopt;
  Ranges ranges;
  add_rings(add_notices(ranges, disks_.layout(), awaited_), disks_.layout(), awaited_);
  const Reading reading = co_await roster_.read(ranges, From::kMajority);
  std::erase_if(awaited_, [&](HostId id) { return has_denied(reading, id); });
  for (const HostId id : awaited_) {
    if (has_answered(id) && question_(roster_.pulse(id)) == true) co_return name_of(id);
  }
  std::erase_if(awaited_, [&](HostId id) { return has_answered(id) || has_ended(id); });
  co_return std::nullopt;
}

std::string Canvass::awaited() const {
  if (awaited_.empty()) return "the other disks";
  const bool says = question_(roster_.pulse(awaited_[0])).has_value();
  return name_of(awaited_[0]) +
         (says ? "" : ", which does not say what it reaches: upgrade Tenure there, or stop it");
}

// A pulse tells of the one before it, which must also be later than the first that was seen.
bool Canvass::has_answered(HostId id) {
  const Pulse& pulse = roster_.pulse(id);
  const Stamp now = pulse.stamp;
  const Stamp first = first_seen_.try_emplace(id, now).first->second;
  const bool is_news = now > Stamp{first.epoch, first.version + 1} ||
                       (since_ && pulse.clock > *since_ + pulse.interval.count());
  return is_news && now.version > 0 && question_(pulse).has_value();
}

bool Canvass::has_denied(const Reading& rings, HostId id) const {
  const Pulse& newest = roster_.pulse(id);
  if (!denials_since_ || newest.clock <= *denials_since_ ||
      newest.stamp.epoch != roster_.record(id).stamp.epoch)
    return false;
  bool denied = false;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo sector = disks_.layout().pulse(id, slot);
    for (const size_t place : places_in(rings.at_least(sector, newest.stamp))) {
      denied = question_(decode_pulse(rings.copy(place, sector))) == false;
      if (!denied) return false;
    }
  }
  return denied;
}

std::string Canvass::name_of(HostId id) const {
  return "host " + in_quotes(roster_.record(id).host_name);
}

}  // namespace tenure
