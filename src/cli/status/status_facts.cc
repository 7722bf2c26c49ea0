#include "cli/status/status_facts.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/lateness.h"
#include "base/words.h"
#include "images/leases.h"
#include "protocol/guests.h"
#include "protocol/timers.h"

namespace tenure::cli {
namespace {

constexpr size_t kMostNamed = 4;

std::vector<uint32_t> holders_of(const Status::Lease& lease) {
  std::vector<uint32_t> ids;
  if (lease.holder) ids.push_back(lease.holder->host_id);
  for (const LeaseHolder& reader : lease.readers) ids.push_back(reader.host_id);
  for (const LeaseHolder& claimant : lease.claimants) ids.push_back(claimant.host_id);
  return ids;
}

// "host-1 lacks" or "host-1, host-2 and 7 more lack". Empty if no other host passes the test.
std::string peers_that(const Status& status, auto test, const char* one, const char* several) {
  std::vector<std::string> names;
  for (const Status::Host& host : status.hosts) {
    if (host.id != status.host_id && test(host)) names.push_back(host.name);
  }
  const size_t all = names.size();
  if (all == 0) return "";
  std::ranges::sort(names);
  names.resize(std::min(all, kMostNamed));
  return fmt::format("{} {}", some_of(names, all), all == 1 ? one : several);
}

// Unset if some host renews, or if none has ever joined.
std::optional<std::string> standstill(const Status& status) {
  std::optional<double> least;
  for (const Status::Host& host : status.hosts) {
    if (!has_id(host)) continue;
    if (!is_late(status, host)) return std::nullopt;
    least = std::min(host.renewed_ago_s, least.value_or(host.renewed_ago_s));
  }
  if (least) {
    return fmt::format("no host has renewed for at least {:.0f} s{}", *least,
                       status.ages_are_known ? "" : ", and all may have stopped long ago");
  }
  if (status.state == "outside" && !status.hosts.empty()) return "no host is running";
  return std::nullopt;
}

}  // namespace

Health health_of(const Status& status) {
  const size_t all = std::ranges::count_if(status.disks, is_present);
  const size_t ok = std::ranges::count(status.disks, "ok", &Status::Disk::state);
  const auto counts = [](const Status::Disk& disk) {
    return votes(disk) && (disk.state == "ok" || disk.state == "degraded");
  };
  const auto voting = std::ranges::count_if(status.disks, votes);
  std::string disks = fmt::format("{} of {} disks are ok", ok, all);
  for (size_t place = 0; place < status.disks.size(); ++place) {
    if (is_present(status.disks[place]) && !votes(status.disks[place]))
      disks += fmt::format(", and disk {} has no vote", place);
  }
  if (status.state == "expired") return {"unavailable", "this host has expired, and will be reset"};
  if (2 * std::ranges::count_if(status.disks, counts) <= voting)
    return {"unavailable", disks + ", and acquires need a majority"};
  if (!status.problem.empty()) return {"unavailable", status.problem};
  if (const auto why = standstill(status)) return {"unavailable", *why + "; " + disks};
  if (const auto troubles = troubles_of_peers(status); !troubles.empty())
    return {"degraded", fmt::format("{} here; {}", disks, fmt::join(troubles, "; "))};
  return {ok < all || std::cmp_less(voting, all) ? "degraded" : "healthy", disks};
}

std::string guest_name_of(const LostLease& lease) {
  if (!lease.guest.name.empty()) return lease.guest.name;
  const ImageLabel label = ImageLabel::in(lease.name, lease.label).value_or(ImageLabel());
  return label.guest.empty() ? lease.name : label.guest;
}

bool is_before_by_name(const std::string& one, const std::string& other) {
  return strverscmp(one.c_str(), other.c_str()) < 0;
}

GuestsDown GuestsDown::among(const std::vector<LostLease>& lost) {
  GuestsDown down;
  for (const LostLease& lease : lost) {
    if (!is_guest(lease.name, lease.defined)) continue;
    if (lease.state == GuestState::kParked) {
      ++down.parked;
    } else if (++down.count <= kMostNamed) {
      down.names.push_back(guest_name_of(lease));
    }
  }
  return down;
}

Health with_guests(Health health, const Expected<GuestsDown>& down) {
  if (down) health.guests_down = down->count;
  if (down && down->parked > 0)
    health.why +=
        fmt::format("; hosts that are down have parked {}", counted(down->parked, "guest"));
  if (down && down->count == 0) return health;
  if (health.word == "healthy") health.word = "degraded";
  if (!down) {
    health.why += "; cannot tell whether guests are down: " + down.error().message;
    return health;
  }
  health.why += fmt::format(
      "; {} down{}: see `tenure guests --problems`",
      counted(down->count, "guest") + (down->count == 1 ? " is" : " are"),
      down->names.empty() ? "" : fmt::format(" ({})", some_of(down->names, down->count)));
  return health;
}

std::vector<std::string> troubles_of_peers(const Status& status) {
  std::vector<std::string> troubles;
  for (uint32_t disk = 0; disk < status.disks.size(); ++disk) {
    const auto lacks_it = [&](const Status::Host& host) {
      return has_id(host) && std::ranges::count(host.lacks, disk) > 0;
    };
    const auto has_it = [&](const Status::Host& host) {
      return has_id(host) && host.id != status.host_id && !lacks_it(host);
    };
    if (!is_present(status.disks[disk])) continue;
    // A disk that nobody has is no trouble of any one host's.
    if (status.disks[disk].state != "ok" && std::ranges::none_of(status.hosts, has_it)) continue;
    if (const std::string hosts = peers_that(status, lacks_it, "lacks", "lack"); !hosts.empty())
      troubles.push_back(fmt::format("{} disk {}", hosts, disk));
  }
  const auto is_silent = [&](const Status::Host& host) { return is_late(status, host); };
  if (const std::string hosts = peers_that(status, is_silent, "is", "are"); !hosts.empty())
    troubles.push_back(hosts + " silent");
  return troubles;
}

bool votes(const Status::Disk& disk) { return disk.vote == "voting"; }

std::string describe_vote(const Status::Disk& disk, size_t place) {
  if (disk.vote == "standby") return fmt::format("Disk {} is being voted out or back in", place);
  return disk.is_kept_out
             ? fmt::format("Disk {0} is voted out, until you run: tenure disk add {0}", place)
             : fmt::format("Disk {} is voted out, until it works for every host again", place);
}

bool has_id(const Status::Host& host) { return host.state == "live" || host.state == "unknown"; }

bool is_late(const Status& status, const Status::Host& host) {
  return has_id(host) && status.timers &&
         tenure::is_late(host.renewed_ago_s,
                         slow_renew_s(status.timers->renew_s, status.timers->expiry_s));
}

std::string some_of(const std::vector<std::string>& names, size_t all) {
  const std::string more = fmt::format(" and {} more", all - names.size());
  return fmt::format("{}{}", fmt::join(names, ", "), all > names.size() ? more : "");
}

double expires_in(const Status& status, double renewed_ago_s, double expiry_s) {
  if (expiry_s == 0 && status.timers) expiry_s = status.timers->expiry_s;
  return std::max(expiry_s - renewed_ago_s, 0.0);
}

// Peers allow a host the longer span of its last two renewals. It knows its own better.
double expires_in(const Status& status, const Status::Host& host) {
  return expires_in(status, host.renewed_ago_s, host.id == status.host_id ? 0 : host.expiry_s);
}

std::map<uint32_t, size_t> leases_by_host(const Status& status) {
  std::map<uint32_t, size_t> counts;
  for (const Status::Host& host : status.hosts) {
    if (status.leases_are_left_out && has_id(host)) counts[host.id] = host.leases;
  }
  for (const Status::Lease& lease : status.leases) {
    for (const uint32_t id : holders_of(lease)) ++counts[id];
  }
  return counts;
}

void narrow_to_hosts(Status& status, const std::vector<std::string>& hosts) {
  const std::set<std::string> wanted(hosts.begin(), hosts.end());
  std::erase_if(status.hosts, [&](const Status::Host& host) {
    return !wanted.contains(host.name) && !wanted.contains(std::to_string(host.id));
  });
  const auto is_kept = [&](uint32_t id) {
    return std::ranges::count(status.hosts, id, &Status::Host::id) > 0;
  };
  std::erase_if(status.leases, [&](const Status::Lease& lease) {
    return std::ranges::none_of(holders_of(lease), is_kept);
  });
}

// A guest of `tenure run` goes by its lease.
void narrow_to_guests(Status& status, const std::vector<std::string>& guests) {
  std::erase_if(status.leases, [&](const Status::Lease& lease) {
    return std::ranges::count(guests, lease.guest.empty() ? lease.name : lease.guest) == 0;
  });
}

}  // namespace tenure::cli
