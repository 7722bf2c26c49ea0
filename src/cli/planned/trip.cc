#include "cli/planned/trip.h"

#include <thread>

#include "base/in_quotes.h"
#include "platform/clock.h"
#include "protocol/guests.h"
#include "tenure/proxy.h"

namespace tenure::cli {
namespace {

constexpr size_t kMostTries = 3;   // Each at another host.
constexpr Duration kMoment = 15s;  // For a definition to be published, or a start to be refused.
// For another drain's migration to the same host. After that, the guest gets a new place.
constexpr Duration kWaitForATurn = 20s;

}  // namespace

ha::Wants Trip::wants() const {
  ha::Wants wants(guest_);
  wants.shuns = refused_by_;
  return wants;
}

void Trip::fail_after(Duration patience, std::string_view why) {
  if (!unsettled_) unsettled_ = host_now();
  if (host_now() > *unsettled_ + patience) fail(why);
}

bool Trip::is_paused(const LostLease& held) {
  return is_guest_lease(held.name) && held.state == GuestState::kPaused && held.parked_at == 0;
}

bool Trip::is_paused_by_a_migration(const std::string& reason) const {
  return reason == "(migrating)" ||
         (!leases_.empty() && (reason == "(api error)" || reason == "(unknown)"));
}

// A libvirtd that restarts at the switch leaves this to others. The lease makes it safe.
void Trip::resume(const LostLease& held) {
  const std::string reason = means_.migrator.reason_for_pause(uuid_of(held));
  if (!reason.empty() && !is_paused_by_a_migration(reason)) return fail(kIsPaused);
  if (!reason.empty()) std::ignore = means_.site.virsh({"resume", "--domain", uuid_of(held)});
  fail_after(kPatience, "it is still starting, or paused");
  std::this_thread::sleep_for(kLookAtGuestsEvery);
}

bool Trip::prepare(LostLease held) {
  if (!is_guest_lease(held.name)) {
    fail("only libvirt's guests can migrate: stop it, or run `tenure park`");
  } else if (held.parked_at != 0) {
    fail("it is being parked");
  } else if (held.state == GuestState::kPaused) {
    fail(kIsPaused);
  } else if (refused_by_.size() == kMostTries) {
    fail(failure_);
  } else if (held.state != GuestState::kRunning && !means_.is_dry) {
    fail_after(kPatience, "it is still starting, or paused");
  } else if (const Result<> known = read_facts(held); !known) {
    fail(known.error());
  } else {
    unsettled_.reset();
    guest_ = std::move(held);
    return true;
  }
  return false;
}

// A will has the facts of a guest's last definition, if it has any.
Result<> Trip::read_facts(LostLease& held) const {
  if (held.defined == Defined::kReady) return {};
  return means_.migrator.facts_of(uuid_of(held)).map([&](GuestFacts facts) {
    facts.image_disks = held.guest.image_disks;
    held.guest = std::move(facts);
  });
}

void Trip::give_up(const Survey& survey) {
  std::string why = failure_;
  if (why.empty()) why = means_.destinations.why_is_passed_over(wants(), survey);
  fail(why.empty() ? survey.forecast.why_is_left_over(wants()) : why);
}

// A host takes one drain's guest at a time, under a lease. So the next holder counts that guest:
//
//     A                                     B
//     packs its 8 GiB for C, which has 10   does the same
//     takes the lease, sees 10, migrates    waits
//     releases                              takes the lease, sees 2, and packs again
//
// If A is killed, its migration goes on without the lease. Then only C's libvirtd shows the guest.
void Trip::send(const Route& route) {
  if (!await_other_job()) return;
  Client& client = means_.site.client;
  const std::string turn = fmt::format("tenure: drain to {}", route.berth.id);
  const Expected<uint64_t> taken = client.acquire({turn, std::vector<uint32_t>()}, kWaitForATurn);
  if (!taken && taken.error().code != ErrorCode::kTimeout) return fail(taken.error().message);
  if (!taken) {
    return means_.progress.step(
        guest_, "waiting", "waits for another drain's guest to reach " + route.name, route.name);
  }
  const Expected<std::shared_ptr<const Survey>> survey = Survey::take(means_.site);
  if (!survey) fail(survey.error().message);
  if (survey && still_fits(route, **survey)) {
    means_.destinations.ask(route.berth.id, **survey);
    if (still_fits(route, **survey)) migrate(route);
  }
  std::ignore = client.release({turn}, {*taken});
}

// Such as the migration of a drain that was interrupted. Returns whether there was none.
bool Trip::await_other_job() {
  std::string job = means_.migrator.job_of(uuid_of(guest_));
  if (job.empty()) return true;
  // A backup may be waiting for whoever reads it.
  const Time end = job == "Backup" ? kLongAgo : host_now() + means_.timeout;
  if (host_now() < end) means_.progress.step(guest_, "waiting", "waits for libvirt", {}, job);
  while (!job.empty() && host_now() < end) {
    std::this_thread::sleep_for(kLookAtGuestsEvery);
    job = means_.migrator.job_of(uuid_of(guest_));
  }
  if (!job.empty())
    fail(fmt::format("libvirt has another job for it, which is left to run: {}", job));
  return false;
}

bool Trip::still_fits(const Route& route, const Survey& survey) const {
  const std::map<HostId, ha::Berth> berths = means_.destinations.berths_in(survey);
  const auto now = berths.find(route.berth.id);
  const ha::Wants guest = wants();
  return now != berths.end() && survey.name_of(now->first) == route.name &&
         now->second.fits(guest) &&
         std::ranges::count(now->second.groups, guest.group) <=
             std::ranges::count(route.berth.groups, guest.group);
}

std::optional<LostLease> Trip::look_again() const {
  for (LostLease& held : means_.site.guests_here().value_or(std::vector<LostLease>())) {
    if (held.name == guest_.name) return std::move(held);
  }
  return std::nullopt;
}

bool Trip::is_as_packed(const LostLease& held) const {
  const auto asks = [](const GuestFacts& guest) {
    return std::tie(guest.memory_bytes, guest.needs, guest.apart, guest.image_disks);
  };
  return asks(held.guest) == asks(guest_.guest);
}

void Trip::migrate(const Route& route) {
  std::optional<LostLease> held = look_again();
  if (!held || held->state != GuestState::kRunning || held->parked_at != 0 || !read_facts(*held) ||
      !is_as_packed(*held))
    return;
  leases_.clear();
  const Proxy qemu(static_cast<pid_t>(held->pid), means_.site.config.socket);
  for (const Holding& holding : qemu.list().value_or(std::vector<Holding>())) {
    if (!holding.shared) leases_.push_back(holding.name);
  }
  means_.progress.step(guest_, "moving", "is moving to " + route.name, route.name);
  bool has_changed = false;
  const Result<> moved = means_.migrator.migrate(uuid_of(guest_), route.name, means_.timeout, [&] {
    held = look_again();
    has_changed |= held && (held->parked_at != 0 ||
                            (held->defined == Defined::kReady && !is_as_packed(*held)));
    return !has_changed;
  });
  if (moved) return conclude(route.berth.id, route.name, "has moved to " + route.name);
  if (has_changed) return;
  refused_by_.push_back(route.berth.id);
  failure_ = fmt::format("its migration to {} failed: {}", route.name, moved.error());
  means_.progress.step(guest_, "setback", "has had a setback", route.name, failure_);
}

// For a guest that runs on that host. It has moved once it would come back as it would have before.
void Trip::conclude(HostId host, const std::string& name, std::string_view text) {
  const auto is_safe = [&](const LostLease& listed) {
    return listed.name == guest_.name && listed.defined >= guest_.defined;
  };
  const auto is_listed = [&] {
    const auto will = means_.site.client.lost(
        {.estates = {host}, .unchecked = true, .scope = LostQuery::Scope::kGuests});
    return will && std::ranges::any_of(will->leases, is_safe);
  };
  means_.destinations.note_arrival(host, guest_);
  for (const Time end = host_now() + kMoment; guest_.defined != Defined::kNone && !is_listed();
       std::this_thread::sleep_for(kLookAtGuestsEvery)) {
    if (host_now() < end) continue;
    means_.destinations.pass_over(host, fmt::format("the will of {} may be full", name));
    return fail(fmt::format(
        "it runs on {}, whose will has no definition of it, so it would not come back", name));
  }
  means_.progress.done(guest_, "moved", text, name);
}

// A migration that breaks after the switch leaves a paused copy here, which can never resume. That
// may be the guest's last trace, so it stays until the guest is seen to run elsewhere. The drain
// boots nothing: only a rescue proves that nobody has run the guest and changed its disks since.
void Trip::follow_up(const Survey& survey, bool has_a_copy) {
  const std::string uuid = uuid_of(guest_);
  const LostLease* const listed = survey.find(guest_.name);
  const bool is_stale = has_a_copy && !means_.migrator.reason_for_pause(uuid).empty();
  const std::string_view copy = is_stale ? ". Its paused copy here is kept" : "";
  if (listed == nullptr || listed->host_id == means_.site.status.host_id) {
    fail_after(kMoment, !has_a_copy ? "it has stopped"
                        : is_stale  ? "it is paused here with no lease, and runs nowhere. It may "
                                      "have run since, so check its disks before you start it"
                                    : "it has no lease here: see `tenure doctor`");
  } else if (const std::string& host = listed->host_name;
             listed->state == GuestState::kRunning && means_.migrator.runs_on(uuid, host)) {
    if (has_a_copy && !is_stale) {
      fail_after(kPatience, fmt::format("it runs on {}, and has a copy here too", host));
    } else if (const Result<> cleared = clear_away(host, has_a_copy); !cleared) {
      fail_after(kPatience, fmt::format("it runs on {}, but {}", host, cleared.error()));
    } else {
      return conclude(listed->host_id, host, "runs on " + host);
    }
  } else if (listed->state == GuestState::kLost && listed->defined != Defined::kReady) {
    fail(fmt::format("it was lost with {}, and has no definition to start from{}", host, copy));
  } else if (awaits_its_images(host)) {
    unsettled_.reset();
  } else {
    fail_after(kPatience,
               listed->state == GuestState::kRunning
                   ? fmt::format("{} has its lease, but is not seen to run it{}", host, copy)
                   : fmt::format("it has ended on {}, and has not been started again: "
                                 "see tenure-ha's log there{}",
                                 host, copy));
  }
  std::this_thread::sleep_for(kLookAtGuestsEvery);
}

// The copy goes last, as it is all that shows a later drain that something is left to do.
Result<> Trip::clear_away(const std::string& host, bool has_a_copy) const {
  const std::string uuid = uuid_of(guest_);
  if (const Result<> moved = means_.migrator.move_definition(uuid, host); !moved)
    return failure("is still defined here: {}", moved.error());
  const auto ended = has_a_copy ? means_.site.virsh({"destroy", "--domain", uuid}) : std::string();
  return ended ? Result<>() : failure("has a copy here too: {}", ended.error());
}

// The other host keeps an ended QEMU's images until it has proof that the writes have ended, and
// a stalled device can hold that up for minutes. Every start is refused meanwhile.
bool Trip::awaits_its_images(const std::string& host) {
  if (leases_.empty()) return false;
  for (const Status::Lease& lease : means_.site.client.status(leases_).value_or(Status()).leases) {
    if (lease.state != "ending" && lease.state != "draining") continue;
    if (!ended_) {
      ended_ = host_now();
      means_.progress.step(
          guest_, "waiting", "has ended in its migration, and waits to be started", host,
          fmt::format("the lease {} waits for {}", in_quotes(lease.name), lease.waits_for));
    }
    return host_now() < *ended_ + means_.timeout;
  }
  return false;
}

}  // namespace tenure::cli
