#include "protocol/trust/canvass.h"

#include "base/in_quotes.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kLookForAnswersEvery = 500ms;

}  // namespace

Task<std::optional<std::string>> Canvass::ask(std::vector<HostId> ids) {
  awaited_ = std::move(ids);
  std::optional<std::string> host = co_await glance();
  while (!host && !awaited_.empty()) {
    co_await disks_.scheduler().sleep(summons_ ? kLookForAnswersEvery
                                               : disks_.timers().refresh() / 4);
    host = co_await glance();
  }
  co_return host;
}

Task<std::optional<std::string>> Canvass::glance() {
  if (awaited_.empty()) co_return std::nullopt;
  if (summons_) summons_->post();
  Ranges ranges;
  add_rings(add_notices(ranges, disks_.layout(), awaited_), disks_.layout(), awaited_);
  const Reading reading = co_await roster_.read(ranges, From::kMajority);
  std::erase_if(awaited_,
                [&](HostId id) { return summons_ && summons_->is_answered(reading, id); });
  for (const HostId id : awaited_) {
    if (has_answered(id) && question_(roster_.pulse(id)) == true) co_return name_of(id);
  }
  std::erase_if(awaited_, [&](HostId id) { return has_answered(id) || has_ended(id); });
  co_return std::nullopt;
}

std::string Canvass::awaited() const {
  if (awaited_.empty()) return "the other disks";
  return name_of(awaited_[0]);
}

// A pulse tells of the one before it, which must also be later than the first that was seen.
bool Canvass::has_answered(HostId id) {
  const Pulse& pulse = roster_.pulse(id);
  const Stamp now = pulse.stamp;
  const Stamp first = first_seen_.try_emplace(id, now).first->second;
  return now > Stamp{first.epoch, first.version + 1} && now.count() > 0 &&
         question_(pulse).has_value();
}

std::string Canvass::name_of(HostId id) const {
  return "host " + in_quotes(roster_.record(id).host_name);
}

}  // namespace tenure
