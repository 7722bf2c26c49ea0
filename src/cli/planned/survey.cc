#include "cli/planned/survey.h"

namespace tenure::cli {

Expected<std::shared_ptr<const Survey>> Survey::take(Site& site) {
  Expected<Status> status = site.client.status({"tenure: no lease"});
  if (status && (!status->host_id || !status->problem.empty()))
    status = tl::unexpected(
        Error{ErrorCode::kUnavailable, "the disks cannot be read: " + status->problem});
  if (!status) return tl::unexpected(status.error());
  // A host is reached by its name. If a clone bears it too, that may lead to the other.
  std::map<std::string, size_t> bearers;
  for (const Status::Host& host : status->hosts) bearers[host.name] += has_id(host) ? 1 : 0;
  for (Status::Host& host : status->hosts)
    host.cordoned |= host.id == status->host_id || bearers[host.name] > 1;
  return site.client.lost({.scope = LostQuery::Scope::kGuests}).map([&](LostList&& fleet) {
    return std::make_shared<const Survey>(std::move(*status), std::move(fleet));
  });
}

const std::string& Survey::name_of(HostId id) const {
  return std::ranges::find(status.hosts, id, &Status::Host::id)->name;
}

const LostLease* Survey::find(const std::string& lease) const {
  const auto found = std::ranges::find(fleet.leases, lease, &LostLease::name);
  return found == fleet.leases.end() ? nullptr : &*found;
}

const HostFacts* Survey::offer_of(HostId host) const {
  const auto found = std::ranges::find(fleet.hosts, host, &HostFacts::host_id);
  return found == fleet.hosts.end() ? nullptr : &*found;
}

bool Survey::counts(const std::string& lease, HostId host) const {
  const LostLease* const listed = find(lease);
  return listed != nullptr && listed->host_id == host && listed->guest.memory_bytes != 0;
}

void Survey::count_in(ha::Berth& berth, const LostLease& guest) const {
  if (!counts(guest.name, berth.id)) berth.take(guest.guest);
}

}  // namespace tenure::cli
