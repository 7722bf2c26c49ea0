// `tenure park` and `tenure unpark`. The daemon keeps all their state, as protocol/lost/parking.cc
// says, so either may be killed at any step.

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/in_quotes.h"
#include "cli/planned/survey.h"
#include "client/core.h"
#include "client/shared_connection.h"
#include "config/option.h"
#include "platform/clock.h"
#include "protocol/guests.h"
#include "wire/mark.h"

namespace tenure::cli {
namespace {

using Action = wire::AboutLost::Action;
using Guests = std::vector<LostLease>;

constexpr Duration kLookEvery = 250ms;
// A guest that is still booting does not hear its power button.
constexpr Duration kAskAgainAfter = 10s;
constexpr Duration kPatienceAfterForce = 60s;
constexpr Duration kPatienceWithRescue = 30s;
// For a tenure-ha that has just started to say what it can take.
constexpr Duration kTimeForAnOffer = 6s;

struct Wishes {
  std::vector<std::string> names;  // Empty for all.
  Duration timeout;
  bool is_dry = false;
  bool forces = false;
};

Expected<> tell(Client& client, Action action, const LostLease& guest,
                std::string_view remark = "") {
  wire::AboutLost request{0, action, guest.name, guest.generation};
  request.remark = remark;
  return SharedConnection::of(client).use(nullptr, [&](SharedConnection::Turn& turn) {
    return turn.await<void>([&](auto done) { return turn.core().call(request, done); });
  });
}

const LostLease* find(const Guests& guests, const LostLease& guest) {
  const auto found = std::ranges::find(guests, guest.name, &LostLease::name);
  return found == guests.end() ? nullptr : &*found;
}

// A misspelt name stops the command before it has changed anything.
Expected<Guests> choose(Guests all, const Wishes& wishes, std::string_view where) {
  const GuestReport report = report_on(std::make_shared<const LostList>(std::move(all)));
  for (const std::string& name : wishes.names) {
    if (!select(report, {.names = {name}}).empty()) continue;
    return tl::unexpected(Error{ErrorCode::kRefused,
                                fmt::format("no guest called {} is {}", in_quotes(name), where)});
  }
  Guests chosen;
  for (const Guest* guest : select(report, {.names = wishes.names}))
    chosen.push_back(*guest->lease);
  return chosen;
}

// A signal stops every guest that the process runs.
bool shares_its_fate(const LostLease& other, const LostLease& guest) {
  return other.pid == guest.pid && !is_guest_lease(guest.name);
}

std::string obstacle_to_parking(const LostLease& guest, const Guests& here, const Guests& chosen) {
  if (guest.parked_at != 0) return "";
  if (guest.state == GuestState::kPaused) return kIsPaused;
  if (guest.defined == Defined::kNone ||
      (guest.defined == Defined::kChanging && !guest.guest.caveat.empty())) {
    return "it would not come back, so it runs on: " +
           (guest.guest.caveat.empty() ? "it has no definition" : guest.guest.caveat);
  }
  const auto would_end_too = [&](const LostLease& other) {
    return shares_its_fate(other, guest) && other.state == GuestState::kRunning &&
           !find(chosen, other);
  };
  return std::ranges::any_of(here, would_end_too) ? "its process runs other guests too" : "";
}

// Says why each of those guests would not come back after a reboot, by its lease. This host then
// takes its own by priority and size, within its limit, and the others are packed with the rest.
std::map<std::string, std::string> find_stranded(const Guests& guests, const Survey& survey) {
  const HostFacts* const offer = survey.offer_of(*survey.status.host_id);
  ha::Berth home = offer != nullptr ? ha::Berth::of(*offer) : ha::Berth();
  if (offer != nullptr) home.free += offer->spare_bytes.value_or(0);
  std::vector<ha::Wants> all(guests.begin(), guests.end());
  std::ranges::sort(all, std::greater(), [](const ha::Wants& guest) {
    return std::tie(guest.priority, guest.memory, guest.guest->name);
  });
  std::vector<ha::Wants> rest;
  for (const ha::Wants& guest : all)
    home.fits(guest) ? home.take(guest.guest->guest) : rest.push_back(guest);
  std::vector<const ha::Berth*> others;
  for (const auto& [id, berth] : survey.forecast.berths()) others.push_back(&berth);
  const std::vector<HostId> hosts = ha::pack(others, rest);
  std::map<std::string, std::string> stranded;
  for (size_t i = 0; i < rest.size(); ++i) {
    if (hosts[i] != 0) continue;
    stranded[rest[i].guest->name] = fmt::format(
        "it would not come back, so it runs on: {}, and {}",
        home.suits(rest[i]) ? "this host is over its limit" : "tenure-ha cannot start it here",
        survey.forecast.why_is_left_over(rest[i]));
  }
  return stranded;
}

// Takes each guest from running to parked.
class Parker {
 public:
  Parker(Site& site, const Wishes& wishes) : site_(site), wishes_(wishes) {}

  int run(const Guests& chosen) {
    for (const LostLease& guest : chosen) progress_.expect(guest);
    if (const Expected<> checked = look_ahead(chosen); !checked) return report(checked.error());
    began_ = host_now();
    for (;; std::this_thread::sleep_for(kLookEvery)) {
      const Expected<Guests> here = site_.guests_here();
      if (!here) return report(here.error());
      for (const LostLease& guest : chosen) {
        if (!progress_.has_ended(guest)) advance(guest, *here, chosen);
      }
      if (std::ranges::all_of(chosen, std::bind_front(&Progress::has_ended, &progress_)))
        return progress_.sum_up(wishes_.is_dry ? "would be parked" : "parked");
    }
  }

 private:
  struct Note {
    bool is_marked = false;
    Time asked = kLongAgo;
    std::string trouble;
  };

  Expected<> look_ahead(const Guests& chosen) {
    for (const Time end = host_now() + kTimeForAnOffer;; std::this_thread::sleep_for(kLookEvery)) {
      const Expected<std::shared_ptr<const Survey>> survey = Survey::take(site_);
      if (!survey) return tl::unexpected(survey.error());
      Expected<Guests> guests = site_.guests_here();
      if (!guests) return tl::unexpected(guests.error());
      std::erase_if(*guests, [&](const LostLease& guest) {
        return guest.defined == Defined::kNone || (guest.parked_at == 0 && !find(chosen, guest));
      });
      stranded_ = find_stranded(*guests, **survey);
      if (stranded_.empty() || host_now() > end) return {};
    }
  }

  void advance(const LostLease& was, const Guests& here, const Guests& chosen) {
    const LostLease* const guest = find(here, was);
    if (guest == nullptr) return progress_.fail(was, "it has stopped or left by itself");
    if (guest->state == GuestState::kParked) return progress_.done(was, "parked", "is parked");
    if (const std::string why = obstacle_to_parking(*guest, here, chosen); !why.empty())
      return progress_.fail(was, why);
    if (was.parked_at == 0 && stranded_.contains(was.name))
      return progress_.fail(was, stranded_.at(was.name));
    if (wishes_.is_dry) return progress_.done(was, "planned", "would be shut down and parked");
    Note& note = notes_[was.name];
    const bool is_late = host_now() > began_ + wishes_.timeout;
    const bool forces = is_late && wishes_.forces && is_guest_lease(was.name);
    if (!note.is_marked || guest->parked_at == 0) {
      const Expected<> marked = tell(site_.client, Action::kPark, *guest);
      note.is_marked = marked.has_value();
      if (!marked && is_late) progress_.fail(was, "it runs on: " + marked.error().message);
    } else if (note.asked != kLongAgo && is_late &&
               (!forces || host_now() > began_ + wishes_.timeout + kPatienceAfterForce)) {
      progress_.fail(was, "it has not stopped yet, and is parked once it does" + note.trouble);
    } else if (forces || host_now() > note.asked + kAskAgainAfter) {
      stop(*guest, here, note, forces);
    }
  }

  void stop(const LostLease& guest, const Guests& here, Note& note, bool forces) {
    const auto is_unmarked = [&](const LostLease& other) {
      return shares_its_fate(other, guest) && other.state != GuestState::kParked &&
             (!notes_[other.name].is_marked || other.parked_at == 0);
    };
    if (std::ranges::any_of(here, is_unmarked)) {
      if (host_now() > began_ + wishes_.timeout) note.asked = host_now();
      return;
    }
    if (std::exchange(note.asked, host_now()) == kLongAgo)
      progress_.step(guest, "stopping", "is shutting down");
    const auto pid = static_cast<pid_t>(guest.pid);
    if (is_guest_lease(guest.name)) {
      const auto asked = site_.virsh({forces ? "destroy" : "shutdown", "--domain", uuid_of(guest)});
      note.trouble = asked ? "" : ". virsh says " + asked.error();
    } else if (signalled_.insert(pid).second &&  // A second signal often means "at once".
               !(pid > 1 && wire::has_a_clients_mark(pid) && kill(pid, SIGTERM) == 0)) {
      note.trouble = fmt::format(". Process {} cannot be signalled, so stop it by hand", pid);
    }
  }

  Site& site_;
  const Wishes& wishes_;
  Time began_;
  std::map<std::string, Note> notes_;
  std::map<std::string, std::string> stranded_;  // Why each would not come back.
  std::set<pid_t> signalled_;
  Progress progress_;
};

int park(Site& site, const Wishes& wishes) {
  for (const Status::Host& host : site.status.hosts) {
    if (!has_id(host) || !host.release.starts_with("0.4.")) continue;
    return report({ErrorCode::kRefused,
                   fmt::format("host {} runs release {}, which would start parked guests and "
                               "cannot park them again: upgrade it first",
                               in_quotes(host.name), host.release)});
  }
  const Expected<Guests> chosen = site.guests_here().and_then(
      [&](Guests&& here) { return choose(std::move(here), wishes, "on this host"); });
  return chosen ? Parker(site, wishes).run(*chosen) : report(chosen.error());
}

// A guest of a host that is down is lost, but for its mark. Any try to start it ends that, so a
// rescue that is given back leaves it to tenure-ha's usual placement.
Expected<> let_go(Site& site, const LostLease& guest, bool is_here, Time deadline) {
  if (is_here) return tell(site.client, Action::kUnpark, guest);
  // A host that has just left keeps its leases until its verdict.
  for (;; std::this_thread::sleep_for(4 * kLookEvery)) {
    const auto held = site.client.who_holds({guest.name});
    if (!held || !held->front().holder || held->front().holder->generation != guest.generation)
      break;
    if (host_now() > deadline)
      return tl::unexpected(Error{ErrorCode::kTimeout, "its host has no verdict yet"});
  }
  return site.client.rescue(guest, kPatienceWithRescue).and_then([&](uint64_t generation) {
    return tell(site.client, Action::kGiveBack, {guest.name, generation}, kWasUnparked);
  });
}

std::string obstacle_to_unparking(const Site& site, const LostLease& guest, const LostList& fleet) {
  const uint32_t self = *site.status.host_id;
  if (guest.state == GuestState::kRunning && guest.parked_at != 0) {
    return fmt::format(
        "it has not stopped yet. Try again when it has. If it is to run on, run `tenure lost "
        "--forget {}` on {}",
        guest.name, guest.host_name);
  }
  if (guest.state != GuestState::kParked) return "";
  for (const Status::Host& host : site.status.hosts) {
    if (host.id == self && host.cordoned) return "this host is cordoned";
    if (host.id != self && host.id == guest.host_id && has_id(host) && host.name == guest.host_name)
      return fmt::format("it is parked on {}: run the command there", host.name);
  }
  const bool has_ha = std::ranges::count(fleet.hosts, self, &HostFacts::host_id) > 0;
  return has_ha || guest.host_name != site.status.host_name ? "" : "tenure-ha does not run here";
}

int unpark(Site& site, const Wishes& wishes) {
  const LostQuery all{.scope = LostQuery::Scope::kGuests};
  Expected<LostList> fleet = site.client.lost(all);
  Expected<Guests> here = site.guests_here();
  if (!fleet || !here) return report(fleet ? here.error() : fleet.error());
  Expected<Guests> chosen = choose(fleet->leases, wishes, "parked, or runs");
  if (!chosen) return report(chosen.error());
  // The disks may be a moment behind this host.
  for (LostLease& guest : *chosen) guest = find(*here, guest) ? *find(*here, guest) : guest;
  std::erase_if(*chosen, [&](const LostLease& guest) {
    if (!wishes.names.empty()) return false;
    return (guest.parked_at == 0 && guest.state != GuestState::kParked) ||
           (!find(*here, guest) && obstacle_to_unparking(site, guest, *fleet).starts_with("it "));
  });
  const Time deadline = host_now() + wishes.timeout;
  Progress progress;
  for (const LostLease& guest : *chosen) progress.expect(guest);
  for (const LostLease& guest : *chosen) {
    std::string why = obstacle_to_unparking(site, guest, *fleet);
    if (why.empty() && guest.state == GuestState::kParked && !wishes.is_dry) {
      const Expected<> asked = let_go(site, guest, find(*here, guest) != nullptr, deadline);
      asked ? progress.step(guest, "starting", "is starting") : void(why = asked.error().message);
    }
    if (!why.empty()) progress.fail(guest, why);
    if (why.empty() && wishes.is_dry) progress.done(guest, "planned", "would be started");
  }

  const auto has_ended = std::bind_front(&Progress::has_ended, &progress);
  for (; std::erase_if(*chosen, has_ended), !chosen->empty();
       std::this_thread::sleep_for(2 * kLookEvery)) {
    here = site.guests_here();
    if (here && !std::ranges::all_of(*chosen, std::bind_front(find, std::cref(*here))))
      fleet = site.client.lost(all);
    if (!fleet || !here) return report(fleet ? here.error() : fleet.error());
    for (const LostLease& was : *chosen) {
      const LostLease* guest = find(*here, was);
      if (guest != nullptr && guest->state == GuestState::kParked) {
        progress.fail(
            was, "it stays parked, as its start failed: " +
                     (guest->last_failure.empty() ? "see tenure-ha's log" : guest->last_failure));
        continue;
      }
      if (guest == nullptr) guest = find(fleet->leases, was);
      if (guest != nullptr && guest->state == GuestState::kRunning) {
        progress.done(was, "running", "runs on " + guest->host_name, guest->host_name);
      } else if (host_now() > deadline) {
        progress.fail(was, "it does not run yet: see `tenure guests --problems`");
      }
    }
  }
  return progress.sum_up(wishes.is_dry ? "would be started" : "started");
}

void set_up(CLI::App& command, Invocation& invocation, int (*work)(Site&, const Wishes&)) {
  allow_lease_names(command, "(GUEST... | --all)");
  with_config(command, invocation, [&, work](const Config& config) {
    const Wishes wishes{lease_names(command, invocation.after_dashes), timeout_of(command),
                        is_on(command, "--dry-run"), work == park && is_on(command, "--force")};
    if (wishes.names.empty() != is_on(command, "--all"))
      throw CLI::ValidationError(command.get_name() + " takes either GUEST... or --all");
    Expected<Site> site = Site::open(config);
    return site ? work(*site, wishes) : report(site.error());
  });
}

}  // namespace

void add_parking(CLI::App& app, Invocation& invocation) {
  const std::string statuses =
      "Exit status: 0 done, 1 some guest needs attention, 2 refused, 69 unavailable.";
  CLI::App& stop = *app.add_subcommand("park", "Shut guests down, so that they come back later");
  stop.add_flag("--all")->description("Every guest on this host");
  // Off, because a guest that is powered off loses what it has not written. Give it where the
  // power will go anyway. See journal/planned-work.md.
  stop.add_flag("--force")->description("Power off libvirt's guests that outlast the timeout");
  add_work_options(stop, "How long the guests have to shut down", 300);
  stop.footer(
      "A parked guest comes back when its host next joins, as after a maintenance or a power cut,\n"
      "or with `tenure unpark`. One that could not come back is left running.\n\n"
      "Examples:\n  tenure park --all\n  tenure park gpu-2 --timeout 60 --force\n\n" +
      statuses);
  set_up(stop, invocation, park);
  CLI::App& start = *app.add_subcommand("unpark", "Start guests that were parked");
  start.add_flag("--all")->description("Those of this host, and of any host that is down");
  add_work_options(start, "How long to wait for the guests to run", 300);
  start.footer(
      "Run it on the guest's host, or on any if that one is down. tenure-ha starts the guest.\n\n"
      "Examples:\n  tenure unpark --all\n  tenure unpark gpu-2\n\n" +
      statuses);
  set_up(start, invocation, unpark);
}

}  // namespace tenure::cli
