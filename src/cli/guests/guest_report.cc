#include "cli/guests/guest_report.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "base/words.h"
#include "cli/status/status_facts.h"
#include "ha/forecast.h"
#include "wire/guest_leases.h"

namespace tenure::cli {
namespace {

using State = Guest::State;
using Restart = Guest::Restart;

State state_of(const LostLease& lease) {
  if (lease.state == GuestState::kLost) return State::kDown;
  if (lease.state == GuestState::kStarting) return State::kStarting;
  if (lease.state == GuestState::kParked) return State::kParked;
  return lease.state == GuestState::kPaused ? State::kPaused : State::kRunning;
}

std::pair<Restart, std::string> restart_of(const LostLease& lease) {
  const std::string& caveat = lease.guest.caveat;
  if (lease.state == GuestState::kPaused) return {Restart::kOff, "it is paused"};
  if (lease.state == GuestState::kParked && lease.defined == Defined::kReady)
    return {Restart::kOff, "it is parked, until its host joins again or `tenure unpark`"};
  if (lease.state == GuestState::kRunning && lease.parked_at != 0)
    return {Restart::kNo, "it is being parked, and has not stopped yet"};
  if (lease.defined == Defined::kReady)
    return {caveat.empty() ? Restart::kYes : Restart::kMaybe, caveat};
  if (caveat == wire::kAsksForNoRestart) return {Restart::kOff, caveat};
  if (!caveat.empty()) return {Restart::kNo, caveat};
  return {Restart::kNo, lease.defined == Defined::kNone ? "it has no definition"
                                                        : "its definition is marked as changing"};
}

void note_failed_starts(Guest& guest) {
  const LostLease& lease = *guest.lease;
  if (!guest.is_down() || lease.tries == 0) return;
  if (guest.restart == Restart::kYes) guest.restart = Restart::kMaybe;
  guest.why +=
      fmt::format("{}{} failed{}{}", guest.why.empty() ? "" : "; ", counted(lease.tries, "start"),
                  lease.last_failure.empty() ? "" : ": ", lease.last_failure);
}

// No will has the time of a death. It came after the last renewal of the ID under which the guest
// is kept, unless that ID has had another holder since.
void note_time_down(Guest& guest, const Status::Host& holder) {
  const LostLease& lease = *guest.lease;
  guest.down_s = holder.renewed_ago_s;
  guest.may_be_down_longer = has_id(holder) || holder.joined_at > lease.generation;
  if (guest.may_be_down_longer && holder.joined_at != 0 && holder.renewed_at > holder.joined_at)
    *guest.down_s += static_cast<double>(holder.renewed_at - holder.joined_at) / 1e6;
}

// In the list's order.
GuestReport begin_report(std::shared_ptr<const LostList> list) {
  GuestReport report{std::move(list)};
  report.guests.reserve(report.list->leases.size());
  for (const LostLease& lease : report.list->leases) {
    Guest& guest = report.guests.emplace_back(&lease, guest_name_of(lease), state_of(lease));
    std::tie(guest.restart, guest.why) = restart_of(lease);
  }
  return report;
}

void note_forecast(GuestReport& report, const Status& hosts, uint32_t give_up_after) {
  // The tenure-ha of release 0.4 starts guests too, but does not say what room it has.
  const bool knows_all_room = std::ranges::none_of(hosts.hosts, [](const Status::Host& host) {
    return has_id(host) && host.release.starts_with("0.4.");
  });
  const auto note = [&](ha::Forecast::Casualty casualty) {
    Guest& guest = report.guests.at(casualty.guest - report.list->leases.data());
    if (guest.restart >= Restart::kNo || casualty.why.empty()) return;
    guest.restart = casualty.is_certain && knows_all_room ? Restart::kNo : Restart::kMaybe;
    guest.why = std::move(casualty.why);
  };
  const ha::Forecast forecast(hosts, *report.list, give_up_after);
  for (const LostLease& lease : report.list->leases) {
    if (lease.state == GuestState::kLost) note({&lease, forecast.why_is_down(lease)});
  }
  for (const HostId host : forecast.hosts()) {
    for (ha::Forecast::Casualty& casualty : forecast.lose({host})) {
      if (casualty.guest->host_id == host && casualty.guest->state != GuestState::kStarting)
        note(std::move(casualty));
    }
  }
}

GuestReport finish(GuestReport report) {
  std::ranges::for_each(report.guests, note_failed_starts);
  std::ranges::sort(report.guests, [](const Guest& one, const Guest& other) {
    return one.name == other.name ? one.lease < other.lease
                                  : is_before_by_name(one.name, other.name);
  });
  return report;
}

}  // namespace

bool Guest::is_called(std::string_view word) const {
  const std::string_view own = lease->name;
  return word == name || word == own ||
         (is_guest_lease(own) && word == own.substr(kGuestLeasePrefix.size()));
}

GuestReport report_on(std::shared_ptr<const LostList> list) {
  return finish(begin_report(std::move(list)));
}

GuestReport report_on(std::shared_ptr<const LostList> list, const Status& hosts,
                      uint32_t give_up_after) {
  GuestReport report = begin_report(std::move(list));
  note_forecast(report, hosts, give_up_after);
  std::map<uint32_t, const Status::Host*> by_id;
  for (const Status::Host& host : hosts.hosts) by_id[host.id] = &host;
  for (Guest& guest : report.guests) {
    const auto found = by_id.find(guest.lease->estate);
    if (found == by_id.end()) continue;
    const Status::Host& host = *found->second;
    if (guest.is_down()) {
      note_time_down(guest, host);
    } else if (guest.state != State::kParked && (is_late(hosts, host) || host.state == "dead")) {
      guest.state = State::kSilent;
    }
  }
  return finish(std::move(report));
}

std::vector<const Guest*> select(const GuestReport& report, const GuestFilter& filter) {
  const std::set<std::string> hosts(filter.hosts.begin(), filter.hosts.end());
  std::vector<const Guest*> found;
  for (const Guest& guest : report.guests) {
    const auto is_its_name = [&](const std::string& word) { return guest.is_called(word); };
    if ((!filter.only_problems || guest.is_a_problem()) &&
        (filter.names.empty() || std::ranges::any_of(filter.names, is_its_name)) &&
        (hosts.empty() || hosts.contains(guest.lease->host_name) ||
         hosts.contains(std::to_string(guest.lease->host_id))))
      found.push_back(&guest);
  }
  return found;
}

}  // namespace tenure::cli
