// `tenure drain`. It keeps no state, so after any interruption it can be run again.

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <thread>

#include "base/in_quotes.h"
#include "cli/planned/migrator.h"
#include "config/option.h"
#include "ha/forecast.h"
#include "libvirt/comeback/xml.h"
#include "platform/clock.h"
#include "protocol/guests.h"
#include "tenure/proxy.h"

namespace tenure::cli {
namespace {

constexpr size_t kMostTries = 3;  // Each at another host.
constexpr Duration kLookEvery = 500ms;
// For libvirtd to return, for a guest to finish starting, and for a dead host's verdict.
constexpr Duration kPatience = 120s;
constexpr Duration kMoment = 15s;  // For a definition to be published, or a start to be refused.
// For another drain's migration to the same host. After that, the guest gets a new place.
constexpr Duration kWaitForATurn = 20s;

struct Wishes {
  std::string uri;
  std::vector<std::string> options;  // For `virsh migrate`.
  size_t at_once = 0;
  Duration timeout;
  bool is_dry = false;
};

// The other hosts' room, as their wills have it now.
struct Survey {
  static Expected<std::unique_ptr<Survey>> take(Site& site) {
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
      return std::make_unique<Survey>(std::move(*status), std::move(fleet));
    });
  }
  const std::string& name_of(HostId id) const {
    return std::ranges::find(status.hosts, id, &Status::Host::id)->name;
  }
  const LostLease* find(const std::string& lease) const {
    const auto found = std::ranges::find(fleet.leases, lease, &LostLease::name);
    return found == fleet.leases.end() ? nullptr : &*found;
  }

  Status status;
  LostList fleet;
  ha::Forecast forecast{status, fleet, 0};
};

class Drain {
 public:
  Drain(Site& site, const Wishes& wishes) : site_(site), wishes_(wishes) {}

  // Each round packs the guests that are left. A guest is in the next if its host has filled up
  // meanwhile, or has refused it.
  int run() {
    for (Time last_round = host_now();; std::this_thread::sleep_for(kLookEvery)) {
      const Expected<bool> is_over = Survey::take(site_).and_then(
          [this](const std::unique_ptr<Survey>& survey) { return play_a_round(*survey); });
      // A broken migration may need mending, so it waits for libvirtd or the disks to return.
      if (!is_over && (trips_.empty() || host_now() > last_round + kPatience))
        return report(is_over.error());
      if (!is_over) continue;
      if (*is_over || wishes_.is_dry) break;
      last_round = host_now();
    }
    return progress_.sum_up(wishes_.is_dry ? "would be moved" : "moved");
  }

 private:
  struct Trip {
    LostLease guest;
    std::vector<HostId> refused_by;
    std::string failure;  // The last.
    std::string xml;      // Its definition, from just before that migration.
    Time ran_here = kLongAgo;
    bool must_boot = false;
    std::vector<std::string> leases;        // Those that it held alone then.
    std::map<std::string, uint64_t> ended;  // The grant of each that was first seen to be ending.
    std::optional<Time> waits_since;        // For one of those to be free.
  };
  struct Route {
    ha::Berth berth;  // As it was packed.
    std::string name;
    std::vector<Trip*> trips;
  };

  // Returns whether every guest has had its last word.
  Expected<bool> play_a_round(const Survey& survey) {
    // One that has been seen to run elsewhere may then be stopped on purpose.
    for (auto& [lease, trip] : trips_) {
      if (!progress_.has_ended(trip.guest) && runs_elsewhere(survey.find(lease))) trip.xml.clear();
    }
    const Result<std::set<std::string>> qemus = migrator_.guests();
    if (!qemus)
      return tl::unexpected(
          Error{ErrorCode::kUnavailable, "cannot ask libvirtd: " + qemus.error()});
    const Expected<std::vector<LostLease>> here = site_.guests_here();
    if (!here) return tl::unexpected(here.error());
    std::set<std::string> elsewhere;  // By lease.
    for (const auto& [lease, trip] : trips_) elsewhere.insert(lease);
    for (const std::string& uuid : *qemus) elsewhere.insert(std::string(kGuestLeasePrefix) + uuid);
    for (const LostLease& guest : *here) {
      elsewhere.erase(guest.name);
      if (guest.state != GuestState::kParked) progress_.expect(guest);
    }

    std::vector<ha::Wants> guests;
    bool is_over = true;
    const auto attend = [&](const LostLease& guest, auto is_ready) {
      if (progress_.has_ended(guest) || guest.state == GuestState::kParked) return;
      is_over = false;
      if (!is_ready()) return;
      const Trip& trip = trips_.at(guest.name);
      guests.emplace_back(trip.guest).shuns = trip.refused_by;
    };
    for (const LostLease& guest : *here) attend(guest, [&] { return prepare(guest); });
    for (const std::string& lease : wishes_.is_dry ? std::set<std::string>() : elsewhere) {
      const LostLease* const listed = survey.find(lease);
      Trip& trip =
          trips_.try_emplace(lease, listed != nullptr ? *listed : LostLease{lease}).first->second;
      trip.guest.state = GuestState::kRunning;
      attend(trip.guest,
             [&] { return follow_up(trip, listed, qemus->contains(uuid_of(trip.guest))); });
    }
    follow(plan(survey, guests));
    return is_over;
  }

  bool runs_elsewhere(const LostLease* listed) const {
    return listed != nullptr && listed->host_id != site_.status.host_id &&
           listed->state == GuestState::kRunning &&
           migrator_.runs_on(uuid_of(*listed), listed->host_name);
  }

  void fail_after(Duration patience, const LostLease& guest, std::string_view why) {
    if (host_now() > unsettled_.try_emplace(guest.name, host_now()).first->second + patience)
      progress_.fail(guest, why);
  }

  // For a guest whose lease is here. Returns whether it can go now.
  bool prepare(LostLease guest) {
    const bool is_libvirts = is_guest_lease(guest.name);
    const std::string pause = is_libvirts && guest.state == GuestState::kPaused
                                  ? migrator_.reason_for_pause(uuid_of(guest))
                                  : "";
    const bool is_the_migrations =
        pause == "(migrating)" ||
        (trips_.contains(guest.name) && (pause == "(api error)" || pause == "(unknown)"));
    if (!is_libvirts) {
      progress_.fail(guest, "only libvirt's guests can migrate: stop it, or run `tenure park`");
    } else if (guest.parked_at != 0) {
      progress_.fail(guest, "it is being parked");
    } else if (!pause.empty() && !is_the_migrations) {
      progress_.fail(guest, kIsPaused);
    } else if (guest.state != GuestState::kRunning && !wishes_.is_dry) {
      // A libvirtd that restarts at the switch leaves this to others. The lease makes it safe.
      if (!pause.empty()) std::ignore = site_.virsh({"resume", "--domain", uuid_of(guest)});
      fail_after(kPatience, guest, "it is still starting, or paused");
    } else if (const Result<> known = read_facts(guest); !known) {
      progress_.fail(guest, known.error());
    } else {
      unsettled_.erase(guest.name);
      Trip& trip = trips_[guest.name];
      trip.guest = std::move(guest);
      trip.must_boot = false;
      return true;
    }
    return false;
  }

  // For a guest whose lease is not here. Returns whether it must be booted on another host.
  //
  // A migration that breaks after the switch leaves a paused copy here, which can never resume. It
  // is the last trace of the guest if the other libvirtd has crashed, since that kills a half
  // arrived guest when it is back. So the copy stays until the guest is lost, or is seen to run.
  bool follow_up(Trip& trip, const LostLease* listed, bool has_a_copy) {
    const std::string uuid = uuid_of(trip.guest);
    const bool is_stale = has_a_copy && !migrator_.reason_for_pause(uuid).empty();
    if (listed != nullptr && listed->host_id != site_.status.host_id) {
      const bool runs = runs_elsewhere(listed);
      const bool is_lost = listed->state == GuestState::kLost;
      if (is_stale && (runs || is_lost)) has_a_copy = !site_.virsh({"destroy", "--domain", uuid});
      if (has_a_copy || !(runs || is_lost)) {
        fail_after(kPatience, trip.guest,
                   fmt::format("{} has its lease, but is not seen to run it", listed->host_name));
      } else if (runs) {
        progress_.done(trip.guest, "moved", "runs on " + listed->host_name, listed->host_name);
      } else {
        fail_after(
            kPatience, trip.guest,
            fmt::format("it was lost with {}, and no host has started it", listed->host_name));
      }
    } else if (is_stale && may_boot(trip)) {
      if (awaits_a_lease(trip)) return false;
      if (!std::exchange(trip.must_boot, true)) trip.refused_by.clear();
      return true;
    } else {
      fail_after(
          kMoment, trip.guest,
          !has_a_copy ? "it has stopped"
          : is_stale
              ? "it is paused here with no lease, and runs nowhere: destroy it, and start it again"
              : "it has no lease here: see `tenure doctor`");
    }
    return false;
  }

  // Given time, it may have run elsewhere, got other images, and been stopped on purpose.
  static bool may_boot(const Trip& trip) {
    return !trip.xml.empty() && host_now() < trip.ran_here + kPatience;
  }

  // The other host keeps an ended QEMU's images until it has proof that the writes have ended, and
  // a stalled device can hold that up for minutes. Every boot would be refused meanwhile. So would
  // any other start on those images, so neither that time nor those refusals count.
  bool awaits_a_lease(Trip& trip) {
    if (trip.leases.empty()) return false;
    for (const Status::Lease& lease : site_.client.status(trip.leases).value_or(Status()).leases) {
      if (lease.state != "ending" && lease.state != "draining") continue;
      const LeaseHolder last = lease.holder.value_or(lease.last_holder.value_or(LeaseHolder()));
      if (trip.ended.try_emplace(lease.name, last.generation).first->second != last.generation)
        continue;
      const std::string why =
          fmt::format("the lease {} waits for {}", in_quotes(lease.name), lease.waits_for);
      if (!trip.waits_since) {
        trip.waits_since = host_now();
        progress_.step(trip.guest, "waiting", "has ended in its migration, and waits to boot",
                       last.host_name, why);
      } else if (host_now() > *trip.waits_since + std::max(wishes_.timeout, kPatience)) {
        progress_.fail(trip.guest, "it is paused here with no lease, and runs nowhere: " + why);
      }
      trip.ran_here = host_now();
      trip.must_boot = false;
      return true;
    }
    return false;
  }

  // No will has the needs of a guest that has no definition.
  Result<> read_facts(LostLease& guest) const {
    if (guest.defined != Defined::kNone) return {};
    return site_.virsh({"dumpxml", "--domain", uuid_of(guest)})
        .and_then([](const std::string& xml) { return libvirt::facts_in(xml, true); })
        .map([&](const std::optional<GuestFacts>& facts) { guest.guest = *facts; });
  }

  std::map<HostId, ha::Berth> berths_in(const Survey& survey) {
    std::map<HostId, ha::Berth> berths = survey.forecast.berths();
    const std::scoped_lock lock(mutex_);
    for (auto& [id, berth] : berths) berth.free -= std::min(berth.free, unlisted_memory_[id]);
    return berths;
  }

  std::vector<Route> plan(const Survey& survey, std::vector<ha::Wants>& guests) {
    const std::map<HostId, ha::Berth> berths = berths_in(survey);
    std::vector<const ha::Berth*> team;
    team.reserve(berths.size());
    for (const auto& [id, berth] : berths) team.push_back(&berth);
    // A spread begins at the first, so hosts that drain together begin at different ones.
    const auto is_later = [&](const ha::Berth* berth) { return berth->id > site_.status.host_id; };
    std::ranges::rotate(team, std::ranges::find_if(team, is_later));
    const std::vector<HostId> hosts = ha::pack(team, guests);
    std::vector<Route> routes;
    for (size_t i = 0; i < guests.size(); ++i) {
      Trip& trip = trips_.at(guests[i].guest->name);
      if (hosts[i] == 0 || trip.refused_by.size() == kMostTries) {
        progress_.fail(trip.guest, trip.failure.empty()
                                       ? survey.forecast.why_is_left_over(guests[i])
                                       : trip.failure);
      } else if (const std::string& name = survey.name_of(hosts[i]); wishes_.is_dry) {
        progress_.done(trip.guest, "planned", "would move to " + name, name);
      } else {
        auto route = std::ranges::find(routes, name, &Route::name);
        if (route == routes.end()) route = routes.insert(route, {berths.at(hosts[i]), name});
        route->trips.push_back(&trip);
      }
    }
    return routes;
  }

  void follow(std::vector<Route> routes) {
    std::atomic<size_t> next = 0;
    const auto work = [&] {
      for (size_t own = 0; (own = next++) < routes.size();) {
        for (Trip* const trip : routes[own].trips) {
          if (const Expected<> sent = send(*trip, routes[own]); !sent)
            progress_.fail(trip->guest, sent.error().message);
        }
      }
    };
    std::vector<std::jthread> workers(std::min(wishes_.at_once, routes.size()));
    for (std::jthread& worker : workers) worker = std::jthread(work);
  }

  // A host takes one drain's guest at a time, under a lease. An arriving guest is in that host's
  // will before it runs, so the next holder counts it:
  //
  //     A                                     B
  //     packs its 8 GiB for C, which has 10   does the same
  //     takes the lease, sees 10, migrates    waits
  //     releases                              takes the lease, sees 2, and packs again
  Expected<> send(Trip& trip, Route& route) {
    const std::string turn = fmt::format("tenure: drain to {}", route.berth.id);
    const Expected<uint64_t> taken =
        site_.client.acquire({turn, std::vector<uint32_t>()}, kWaitForATurn);
    if (!taken && taken.error().code != ErrorCode::kTimeout) return tl::unexpected(taken.error());
    if (!taken) {
      progress_.step(trip.guest, "waiting",
                     "waits for another drain's guest to reach " + route.name, route.name);
      return {};
    }
    const Expected<> sent = Survey::take(site_).map([&](const std::unique_ptr<Survey>& survey) {
      if (still_fits(ha::Wants(trip.guest), route, *survey)) move(trip, route);
    });
    std::ignore = site_.client.release({turn}, {*taken});
    return sent;
  }

  bool still_fits(const ha::Wants& guest, const Route& route, const Survey& survey) {
    const std::map<HostId, ha::Berth> berths = berths_in(survey);
    const auto now = berths.find(route.berth.id);
    return now != berths.end() && survey.name_of(now->first) == route.name &&
           now->second.suits(guest) && now->second.free >= guest.memory &&
           std::ranges::count(now->second.groups, guest.group) <=
               std::ranges::count(route.berth.groups, guest.group);
  }

  void move(Trip& trip, const Route& route) {
    if (trip.must_boot && !may_boot(trip)) return;
    progress_.step(
        trip.guest, trip.must_boot ? "booting" : "moving",
        (trip.must_boot ? "has ended in its migration, and is booting on " : "is moving to ") +
            route.name,
        route.name);
    const Result<> moved =
        trip.must_boot ? migrator_.boot(trip.xml, route.name) : migrate(trip, route.name);
    if (!moved) {
      trip.refused_by.push_back(route.berth.id);
      trip.failure =
          fmt::format("its {} {} failed: {}", trip.must_boot ? "start on" : "migration to",
                      route.name, moved.error());
      return progress_.step(trip.guest, "setback", "has had a setback", route.name, trip.failure);
    }
    if (trip.must_boot) return trip.xml.clear();  // Its copy here has yet to go.
    if (trip.guest.defined == Defined::kNone) {
      const std::scoped_lock lock(mutex_);
      unlisted_memory_[route.berth.id] += trip.guest.guest.memory_bytes;
    } else if (!await_definition(trip.guest.name, route.berth.id)) {
      return progress_.fail(
          trip.guest,
          fmt::format("it has moved to {}, whose will has no definition of it", route.name));
    }
    progress_.done(trip.guest, "moved", "has moved to " + route.name, route.name);
  }

  Result<> migrate(Trip& trip, const std::string& host) {
    trip.xml = site_.client.definition(trip.guest.name, 0).value_or(Definition()).body;
    trip.leases.clear();
    trip.ended.clear();
    trip.waits_since.reset();
    const Proxy qemu(static_cast<pid_t>(trip.guest.pid), site_.config.socket);
    for (const Holding& holding : qemu.list().value_or(std::vector<Holding>())) {
      if (!holding.shared) trip.leases.push_back(holding.name);
    }
    auto moved = std::async(std::launch::async, &Migrator::migrate, &migrator_, uuid_of(trip.guest),
                            host, wishes_.timeout);
    do {
      for (const LostLease& guest : site_.guests_here().value_or(std::vector<LostLease>())) {
        if (guest.name != trip.guest.name || guest.state != GuestState::kRunning) continue;
        trip.ran_here = host_now();
        if (guest.defined != Defined::kReady) trip.xml.clear();
      }
    } while (moved.wait_for(kLookEvery) == std::future_status::timeout);
    return moved.get();
  }

  // The next drain to that host counts on it too.
  bool await_definition(const std::string& lease, HostId host) {
    const auto has_one = [&](const LostLease& guest) {
      return guest.name == lease && guest.defined != Defined::kNone;
    };
    for (const Time end = host_now() + kMoment; host_now() < end;
         std::this_thread::sleep_for(kLookEvery)) {
      const auto will = site_.client.lost(
          {.estates = {host}, .unchecked = true, .scope = LostQuery::Scope::kGuests});
      if (will && std::ranges::any_of(will->leases, has_one)) return true;
    }
    return false;
  }

  Site& site_;
  const Wishes& wishes_;
  const Migrator migrator_{site_, wishes_.uri, wishes_.options};
  Progress progress_;
  std::map<std::string, Trip> trips_;      // By lease.
  std::map<std::string, Time> unsettled_;  // Since when each has been awaited.
  std::mutex mutex_;
  std::map<HostId, uint64_t> unlisted_memory_;  // Of the guests with no definition that went there.
};

int drain(const Config& config, const Wishes& wishes) {
  Expected<Site> site = Site::open(config);
  if (!site) return report(site.error());
  if (wishes.is_dry) return Drain(*site, wishes).run();
  const std::string own = fmt::format("tenure: drain of {}", *site->status.host_id);
  Expected<uint64_t> alone = site->client.acquire({own, std::vector<uint32_t>()}, 2s);
  if (!alone && alone.error().code == ErrorCode::kTimeout)
    alone.error().message = "another drain, or a migration that it began, is running on this host";
  if (!alone) return report(alone.error());
  const std::string& name = site->status.host_name;
  if (const Expected<> done = site->client.set_cordon(name, true); !done)
    return report(done.error());
  say_progress(fmt::format("host {} is cordoned, until `tenure uncordon`", in_quotes(name)));
  const int code = Drain(*site, wishes).run();
  std::ignore = site->client.release({own}, {*alone});
  return code;
}

}  // namespace

void add_drain(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("drain", "Cordon this host, and migrate its guests away");
  const CLI::Option* uri =
      command.add_option("--to", "Another host's libvirtd (default: migrate_to under [ha])")
          ->type_name("URI");
  const CLI::Option* at_once =
      command.add_option("--at-once", "Migrations under way, each to another host")
          ->transform(signed_decimal())
          ->check(CLI::Range(1, 64))
          ->default_val(2)
          ->option_text("N=2");
  add_work_options(command, "How long one migration may take", 3600);
  command.footer(
      "It chooses hosts as tenure-ha would, by their room, their labels and the guests' groups.\n"
      "Words after -- are options for `virsh migrate`. In those and in the URI, {host} stands for\n"
      "the other host's name. If it is interrupted, run it again.\n\n"
      "Examples:\n"
      "  tenure drain --dry-run\n"
      "  tenure drain --to 'qemu+tls://{host}/system' -- --tls --migrateuri 'tcp://{host}-fast'\n\n"
      "Exit status: 0 no guest runs here any more, 1 some guest needs attention, 2 refused,\n"
      "69 unavailable, 75 another drain is running here.");
  with_config(command, invocation, [&, uri, at_once](const Config& config) {
    const Wishes wishes{uri->count() > 0 ? uri->as<std::string>() : config.ha.migrate_to,
                        invocation.after_dashes, at_once->as<size_t>(), timeout_of(command),
                        is_on(command, "--dry-run")};
    if (wishes.uri.find(Migrator::kHostMark) == std::string::npos ||
        wishes.uri.find("://") == std::string::npos) {
      throw CLI::ValidationError(
          fmt::format("{} must be a URI with {} in it, such as {}, and not {}",
                      uri->count() > 0 ? "--to" : "ha.migrate_to", Migrator::kHostMark,
                      HaConfig().migrate_to, in_quotes(wishes.uri)));
    }
    if (wishes.timeout < 1s) throw CLI::ValidationError("--timeout must be at least 1 second");
    if (!wishes.options.empty() && !wishes.options.front().starts_with('-'))
      throw CLI::ValidationError("the words after -- must be options for `virsh migrate`");
    return drain(config, wishes);
  });
}

}  // namespace tenure::cli
