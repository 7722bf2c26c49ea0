#pragma once

// What follows from a Status, for both its text and its JSON.

#include <map>
#include <string>
#include <vector>

#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure::cli {

struct Health {
  std::string word;  // healthy, degraded or unavailable
  std::string why;
  std::optional<size_t> guests_down;  // Unset if that is not known.
};
// Of the whole cluster, so ask before narrowing the status to some hosts. It leaves out the guests.
Health health_of(const Status& status);

// Its definition's name, or else its label's, or else its lease's.
std::string guest_name_of(const LostLease& lease);
// As people count: hv-9 comes before hv-10.
bool is_before_by_name(const std::string& one, const std::string& other);

// The guests that were lost with their hosts, and that no host has finished starting.
struct GuestsDown {
  size_t count = 0;
  std::vector<std::string> names;  // Of a few.
  size_t parked = 0;               // These are not counted above.

  static GuestsDown among(const std::vector<LostLease>& lost);
};
Health with_guests(Health health, const Expected<GuestsDown>& down);

// What is wrong with the other hosts: a phrase for those that lack each disk, and one for those
// that are silent.
std::vector<std::string> troubles_of_peers(const Status& status);

// False for a number that the cluster has no disk with.
inline bool is_present(const Status::Disk& disk) { return disk.state != "absent"; }
bool votes(const Status::Disk& disk);
// For one that does not: a sentence with no full stop, which says how it comes to vote again.
std::string describe_vote(const Status::Disk& disk, size_t place);

// Whether it has an ID and no verdict, so that its leases stand.
bool has_id(const Status::Host& host);

// Whether it has an ID, but seems to have missed a renewal.
bool is_late(const Status& status, const Status::Host& host);

// "a, b and 3 more"
std::string some_of(const std::vector<std::string>& names, size_t all);

// The time left after a renewal that long ago. It is 0 once there is none.
// Without `expiry_s`, it goes by this host's.
double expires_in(const Status& status, double renewed_ago_s, double expiry_s = 0);
double expires_in(const Status& status, const Status::Host& host);

// How many leases each host ID holds, offers, shares or claims, of those in the status.
std::map<uint32_t, size_t> leases_by_host(const Status& status);

// Keeps the hosts with those names or IDs, and their leases.
void narrow_to_hosts(Status& status, const std::vector<std::string>& hosts);
// Keeps the leases of the guests with those names.
void narrow_to_guests(Status& status, const std::vector<std::string>& guests);

}  // namespace tenure::cli
