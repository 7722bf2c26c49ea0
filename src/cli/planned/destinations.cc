#include "cli/planned/destinations.h"

#include "platform/clock.h"
#include "protocol/guests.h"

namespace tenure::cli {
namespace {

constexpr Duration kPassedOverFor = 120s;

}  // namespace

std::map<HostId, ha::Berth> Destinations::berths_in(const Survey& survey) const {
  std::map<HostId, ha::Berth> berths = survey.forecast.berths();
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, host] : hosts_) {
    if (host_now() < host.passed_over_until) berths.erase(id);
    if (!berths.contains(id)) continue;
    // Linux counts a guest that has settled there, so the host's offer may allow for it already.
    uint64_t allowed = survey.offer_of(id)->spare_bytes.value_or(UINT64_MAX);
    for (auto [lease, guest] : host.unlisted) {
      const LostLease* const listed = survey.find(lease);
      if (listed != nullptr && listed->host_id == id && !host.sent.contains(lease)) {
        const uint64_t part = std::min(allowed, guest.guest.memory_bytes);
        allowed -= part;
        guest.guest.memory_bytes -= part;
      }
      survey.count_in(berths.at(id), guest);
    }
  }
  return berths;
}

void Destinations::ask(HostId host, const Survey& survey) {
  const std::string& name = survey.name_of(host);
  const Result<std::set<std::string>> uuids = migrator_.guests_on(name);
  if (!uuids)
    return pass_over(host, fmt::format("libvirtd on {} does not answer: {}", name, uuids.error()));
  std::map<std::string, LostLease> unlisted;
  for (const std::string& uuid : *uuids) {
    const std::string lease = std::string(kGuestLeasePrefix) + uuid;
    if (survey.counts(lease, host)) continue;
    // If this fails, the guest has just gone.
    if (const Result<GuestFacts> facts = migrator_.facts_of(uuid, name))
      unlisted[lease] = {.name = lease, .guest = *facts};
  }
  const std::scoped_lock lock(mutex_);
  hosts_[host].unlisted = std::move(unlisted);
}

void Destinations::note_arrival(HostId host, const LostLease& guest) {
  const std::scoped_lock lock(mutex_);
  hosts_[host].unlisted[guest.name] = guest;
  hosts_[host].sent.insert(guest.name);
}

void Destinations::pass_over(HostId host, std::string why) {
  const std::scoped_lock lock(mutex_);
  hosts_[host].passed_over_until = host_now() + kPassedOverFor;
  hosts_[host].why = std::move(why);
}

std::string Destinations::why_is_passed_over(const ha::Wants& guest, const Survey& survey) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, berth] : survey.forecast.berths()) {
    const auto host = hosts_.find(id);
    if (host != hosts_.end() && host_now() < host->second.passed_over_until && berth.fits(guest))
      return host->second.why;
  }
  return "";
}

}  // namespace tenure::cli
