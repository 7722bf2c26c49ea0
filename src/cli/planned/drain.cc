// `tenure drain`. It keeps no state, so after any interruption it can be run again.

#include <CLI/CLI.hpp>
#include <future>
#include <semaphore>

#include "base/in_quotes.h"
#include "base/on_exit.h"
#include "cli/planned/trip.h"
#include "config/option.h"
#include "platform/clock.h"
#include "protocol/guests.h"

namespace tenure::cli {
namespace {

struct Wishes {
  std::string uri;
  std::vector<std::string> options;  // For `virsh migrate`.
  size_t at_once = 0;
  Duration timeout;
  bool is_dry = false;
};

// Gives each guest a place and a turn. Whatever can take long for one guest runs in a thread of
// that guest's, so that no other waits for it.
class Drain {
 public:
  Drain(Site& site, const Wishes& wishes) : site_(site), wishes_(wishes) {}

  int run() {
    for (Time last_look = host_now();; std::ignore = done_.try_acquire_for(kLookAtGuestsEvery)) {
      const Expected<bool> is_over = take_a_look();
      // A broken migration may need mending, so it waits for libvirtd or the disks to return.
      if (!is_over && (!has_sent_ || host_now() > last_look + Trip::kPatience))
        return report(is_over.error());
      if (!is_over) continue;
      if (*is_over || wishes_.is_dry) break;
      last_look = host_now();
    }
    return progress_.sum_up(wishes_.is_dry ? "would be moved" : "moved");
  }

 private:
  struct Guest {
    Trip trip;                   // It is its thread's, while it has one.
    std::optional<Route> route;  // From its packing until that has been tried.
    std::atomic<bool> is_done = false;
    std::future<void> thread;

    bool is_migrating() const { return route && thread.valid(); }
  };

  // Returns whether every guest has had its last word.
  Expected<bool> take_a_look() {
    for (auto& [lease, guest] : guests_) {
      if (!guest.is_done.exchange(false)) continue;
      guest.thread.get();
      guest.route.reset();
    }
    const Result<std::set<std::string>> qemus = migrator_.guests();
    if (!qemus)
      return tl::unexpected(
          Error{ErrorCode::kUnavailable, "cannot ask libvirtd: " + qemus.error()});
    const Expected<std::vector<LostLease>> here = site_.guests_here();
    if (!here) return tl::unexpected(here.error());

    std::set<std::string> elsewhere;  // By lease.
    for (const auto& [lease, guest] : guests_) elsewhere.insert(lease);
    for (const std::string& uuid : *qemus) elsewhere.insert(std::string(kGuestLeasePrefix) + uuid);
    for (const LostLease& held : *here) {
      elsewhere.erase(held.name);
      if (held.state != GuestState::kParked) progress_.expect(held);
    }
    std::vector<Guest*> ready;
    for (const LostLease& held : *here) {
      Guest& guest = guest_of(held);
      if (!needs_a_look(guest)) continue;
      if (held.state == GuestState::kParked) {
        guests_.erase(held.name);
      } else if (!guest.trip.is_paused(held) || wishes_.is_dry) {
        if (guest.trip.prepare(held)) ready.push_back(&guest);
      } else {
        begin(guest, [held](Trip& trip) { trip.resume(held); });
      }
    }
    std::erase_if(elsewhere, [&](const std::string& lease) {
      return wishes_.is_dry || (guests_.contains(lease) && !needs_a_look(guests_.at(lease)));
    });

    if (!ready.empty() || !elsewhere.empty()) {
      const Expected<std::shared_ptr<const Survey>> survey = Survey::take(site_);
      if (!survey) return tl::unexpected(survey.error());
      for (const std::string& lease : elsewhere) {
        const LostLease* const listed = (*survey)->find(lease);
        const bool has_a_copy = qemus->contains(uuid_of({lease}));
        begin(guest_of(listed != nullptr ? *listed : LostLease{lease}),
              [=](Trip& trip) { trip.follow_up(**survey, has_a_copy); });
      }
      plan(**survey, ready);
    }
    send_some();
    return std::ranges::all_of(guests_, [&](const auto& each) {
      return !each.second.thread.valid() && progress_.has_ended({each.first});
    });
  }

  Guest& guest_of(const LostLease& lease) {
    return guests_.try_emplace(lease.name, Trip(means_, lease)).first->second;
  }

  // One that waits for its turn is looked at again when that comes.
  bool needs_a_look(const Guest& guest) const {
    return !guest.thread.valid() && !guest.route && !progress_.has_ended(guest.trip.guest());
  }

  void begin(Guest& guest, std::function<void(Trip&)> work) {
    guest.thread = std::async(std::launch::async, [this, &guest, work = std::move(work)] {
      const OnExit tell([&] {
        guest.is_done = true;
        done_.release();
      });
      work(guest.trip);
    });
  }

  // Packs those guests into the room that the earlier ones leave.
  void plan(const Survey& survey, const std::vector<Guest*>& ready) {
    std::map<HostId, ha::Berth> berths = destinations_.berths_in(survey);
    for (const auto& [lease, guest] : guests_) {
      if (guest.route && berths.contains(guest.route->berth.id))
        survey.count_in(berths.at(guest.route->berth.id), guest.trip.guest());
    }
    std::vector<const ha::Berth*> team;
    team.reserve(berths.size());
    for (const auto& [id, berth] : berths) team.push_back(&berth);
    // A spread begins at the first, so hosts that drain together begin at different ones.
    const auto is_later = [&](const ha::Berth* berth) { return berth->id > site_.status.host_id; };
    std::ranges::rotate(team, std::ranges::find_if(team, is_later));
    std::vector<ha::Wants> wants;
    wants.reserve(ready.size());
    for (const Guest* guest : ready) wants.push_back(guest->trip.wants());
    const std::vector<HostId> hosts = ha::pack(team, wants);
    for (size_t i = 0; i < wants.size(); ++i) {
      Guest& guest = guests_.at(wants[i].guest->name);
      if (hosts[i] == 0) {
        guest.trip.give_up(survey);
      } else if (const std::string& name = survey.name_of(hosts[i]); wishes_.is_dry) {
        progress_.done(guest.trip.guest(), "planned", "would move to " + name, name);
      } else {
        guest.route = {berths.at(hosts[i]), name};
        line_.push_back(&guest);
      }
    }
  }

  void send_some() {
    std::set<HostId> busy;
    for (const auto& [lease, guest] : guests_) {
      if (guest.is_migrating()) busy.insert(guest.route->berth.id);
    }
    for (Guest* guest : line_) {
      if (busy.size() == wishes_.at_once || !busy.insert(guest->route->berth.id).second) continue;
      begin(*guest, [route = *guest->route](Trip& trip) { trip.send(route); });
      has_sent_ = true;
    }
    std::erase_if(line_, std::mem_fn(&Guest::is_migrating));
  }

  Site& site_;
  const Wishes& wishes_;
  const Migrator migrator_{site_, wishes_.uri, wishes_.options};
  Destinations destinations_{migrator_};
  Progress progress_;
  const Trip::Means means_{site_,     migrator_,       destinations_,
                           progress_, wishes_.timeout, wishes_.is_dry};
  std::counting_semaphore<> done_{0};    // By a guest's thread.
  std::map<std::string, Guest> guests_;  // By lease.
  std::vector<Guest*> line_;             // Those that have a route, and wait for their turns.
  bool has_sent_ = false;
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
