#include "ha/test_fleet.h"

#include <gtest/gtest.h>

namespace tenure::ha {
namespace {

using Guest = TestFleet::Guest;

tl::unexpected<Error> error(ErrorCode code) { return tl::make_unexpected(Error{code, "no"}); }

}  // namespace

TestFleet::TestFleet(size_t size) {
  for (HostId id = 1; id <= size; ++id) hosts.emplace_back(*this, id);
  for (HostId id = 1; id <= size; ++id) boot(id);
  tasks_.spawn(sweep());
  env.run_for(1min);
  statuses = 0;
}

TestFleet::~TestFleet() {
  for (Host& host : hosts) host.service.reset();
}

Guest& TestFleet::add_guest(HostId host, int32_t priority, uint64_t memory) {
  const std::string name = fmt::format("{}{}", prefix, guests.size());
  Guest& guest = guests.emplace_back();
  guest.lease = {.name = name,
                 .generation = next_generation(),
                 .image_disks = {static_cast<uint32_t>(guests.size() % 3)},
                 .defined = Defined::kReady,
                 .guest = {name, "command", priority, memory}};
  by_name_[name] = &guest;
  move(guest, Guest::kRunning, host);
  return guest;
}

void TestFleet::add_guests(HostId host, size_t count) {
  for (; count > 0; --count) add_guest(host);
}

void TestFleet::move(Guest& guest, Guest::State state, HostId to) {
  if (guest.host != 0) host(guest.host).guests.erase(&guest);
  if (to != 0) host(to).guests.insert(&guest);
  guest.state = state;
  guest.host = to;
}

void TestFleet::lose(Guest& guest) {
  guest.lease.host_id = guest.host;
  guest.lease.host_name = host(guest.host).name;
  if (guest.state == Guest::kRunning) {
    guest.lease.estate = guest.host;
    wills_[guest.host].leases.push_back(guest.lease);
  } else {
    ++guest.lease.tries;
  }
  wills_[guest.lease.estate].token = ++token_;
  move(guest, Guest::kLost, 0);
  changed_.notify();
}

Generation TestFleet::next_generation() {
  return clock_ = std::max<uint64_t>(clock_ + 1, env.elapsed().count());
}

void TestFleet::kill(HostId id) {
  host(id).service.reset();
  host(id).offer.reset();
  const auto most_are_down = [this] {
    return 2 * std::ranges::count(hosts, true, &Host::is_up) < std::ssize(hosts);
  };
  const bool were_down = most_are_down();
  if (std::exchange(host(id).is_up, false)) host(id).died_at = next_generation();
  if (most_are_down() && !were_down) ++outages_;
  for (Guest& guest : guests) {
    if (guest.host != id) continue;
    ++guest.lease.hosts_lost;
    lose(guest);
    wills_[guest.lease.estate].drained = env.now() + kDrainTime;
  }
}

void TestFleet::boot(HostId id) {
  Host& booted = host(id);
  if (!std::exchange(booted.is_up, true)) booted.joined_at = next_generation();
  HaConfig own = config;
  own.labels = booted.labels;
  if (!booted.service)
    booted.service = std::make_unique<Service>(env.scheduler(), booted, booted, own);
}

void TestFleet::stop_service(HostId id) {
  host(id).service.reset();
  host(id).offer.reset();
  for (Guest& guest : guests) {
    if (guest.host == id && guest.state == Guest::kRescued) lose(guest);
  }
}

void TestFleet::stop(Guest& guest) {
  LostLease& left = host(guest.host).stopped.emplace_back(guest.lease);
  left.state = GuestState::kPaused;
  left.host_id = guest.host;
  left.host_name = host(guest.host).name;
  move(guest, Guest::kStopped, 0);
}

Task<> TestFleet::sweep() {
  const auto is_spent = [this](const auto& will) {
    return std::ranges::none_of(will.second.leases, [this](const LostLease& lease) {
      const Guest& guest = *by_name_[lease.name];
      return guest.state >= Guest::kLost && guest.lease.estate == lease.estate;
    });
  };
  for (;;) {
    co_await env.scheduler().sleep(2s);
    for (const HostId id : std::exchange(doomed_, {})) kill(id);
    if (std::erase_if(wills_, is_spent) == 0) continue;
    ++token_;
    changed_.notify();
  }
}

LostList TestFleet::list_guests(const std::vector<HostId>& ids) const {
  std::map<std::string, LostLease> latest;
  LostList list{.scope = LostQuery::Scope::kGuests};
  const auto is_wanted = [&](HostId id) { return ids.empty() || std::ranges::count(ids, id) > 0; };
  for (const auto& [id, will] : wills_) {
    if (!is_wanted(id)) continue;
    for (const LostLease& lease : will.leases) latest[lease.name] = lease;
  }
  for (const Host& host : hosts) {
    if (!is_wanted(host.id)) continue;
    if (host.offer) list.hosts.push_back(*host.offer);
    for (const Guest* guest : host.guests) {
      if (guest->state != Guest::kRunning) continue;
      LostLease& lease = latest[guest->lease.name] = guest->lease;
      if (lease.state != GuestState::kPaused) lease.state = GuestState::kRunning;
      lease.estate = lease.host_id = host.id;
      lease.host_name = host.name;
    }
  }
  for (auto& [name, lease] : latest) list.leases.push_back(std::move(lease));
  return list;
}

size_t TestFleet::count(Guest::State state) const {
  return std::ranges::count(guests, state, &Guest::state);
}

Duration TestFleet::run_until_none_is_lost(Duration limit) {
  const Time began = env.now();
  while (count(Guest::kRunning) + count(Guest::kStopped) < guests.size() &&
         env.now() < began + limit)
    env.run_for(100ms);
  return env.now() - began;
}

size_t TestFleet::lines_with(std::string_view text) {
  std::ranges::move(env.logged(), std::back_inserter(log_));
  return std::ranges::count_if(
      log_, [&](const std::string& line) { return line.find(text) != std::string::npos; });
}

Task<Expected<Estates>> TestFleet::Host::watch_estates(uint64_t seen) {
  co_await fleet_.changed_.until([&] { return fleet_.token_ != seen; });
  co_await fleet_.env.scheduler().sleep(fleet_.env.scheduler().random_up_to(250ms));
  Estates all{fleet_.token_};
  for (const auto& [estate, will] : fleet_.wills_) {
    const uint32_t size = will.leases.size();
    all.estates.push_back({estate, size, size, will.token});
    all.estates.back().host_name = fleet_.host(estate).name;
  }
  co_return all;
}

Task<Expected<LostList>> TestFleet::Host::lost(LostQuery query) {
  co_await fleet_.round_trip();
  if (query.scope == LostQuery::Scope::kGuests && !is_old) {
    fleet_.wills_read += query.estates.size();
    LostList list = fleet_.list_guests(query.estates);
    for (const HostId other : query.estates)
      std::ranges::copy(fleet_.host(other).stopped, std::back_inserter(list.leases));
    co_return list;
  }
  LostList list;
  for (const HostId estate : query.estates) {
    if (query.unchecked && fleet_.wills_.contains(estate))
      std::ranges::copy(fleet_.wills_[estate].leases, std::back_inserter(list.leases));
  }
  for (const std::string& lease : query.names) {
    const Guest& guest = *fleet_.by_name_[lease];
    if (guest.state == Guest::kLost && std::ranges::count(query.estates, guest.lease.estate) > 0)
      list.leases.push_back(guest.lease);
  }
  fleet_.names_checked += query.names.size();
  co_return list;
}

Task<Expected<>> TestFleet::Host::offer_room(HostFacts facts) {
  facts.host_id = id;
  if (!is_old) offer = std::move(facts);
  co_return {};
}

Task<Expected<Status>> TestFleet::Host::own_status() {
  co_await fleet_.round_trip();
  co_return status_now(false);
}

Task<Expected<Status>> TestFleet::Host::status() {
  co_await fleet_.round_trip();
  if (status_takes > 0s) co_await fleet_.env.scheduler().sleep(status_takes);
  ++fleet_.statuses;
  co_return status_now(true);
}

Status TestFleet::Host::status_now(bool with_hosts) const {
  Status status{.host_name = name, .host_id = id};
  status.timers = {1, 34, 36, to_seconds(kDrainTime)};
  for (size_t disk = 0; disk < 3; ++disk)
    status.disks.push_back({.state = lacks[disk] ? "unreachable" : "ok"});
  status.host_ids = fleet_.hosts.size();
  if (!with_hosts) return status;
  for (const Host& host : fleet_.hosts) {
    status.hosts.push_back(
        {.id = host.id,
         .name = host.name,
         .state = host.is_up ? "live" : "dead",
         .renewed_ago_s = host.is_silent ? 35.0 : 0.0,
         .lacks = places_in(host.lacks),
         .cordoned = host.cordoned,
         .leases = host.counted_leases,
         .joined_at = host.joined_at,
         .renewed_at = host.is_up ? Generation(fleet_.env.elapsed().count()) : host.died_at});
  }
  return status;
}

Task<Expected<std::vector<LostLease>>> TestFleet::Host::guests_here() {
  co_await fleet_.env.scheduler().sleep(1ms);
  std::vector<LostLease> here;
  here.reserve(guests.size());
  for (const Guest* guest : guests) here.push_back(guest->lease);
  co_return here;
}

Task<Expected<uint64_t>> TestFleet::Host::rescue(LostLease lease, Duration wait) {
  Guest& guest = *fleet_.by_name_[lease.name];
  const auto is_lost = [&] {
    return guest.state == Guest::kLost && guest.lease.generation == lease.generation;
  };
  const Time deadline = fleet_.env.now() + wait;
  co_await fleet_.round_trip();
  fleet_.ballots += is_lost() ? 1 : 0;
  do {
    co_await fleet_.round_trip();
    if (!is_lost()) co_return error(ErrorCode::kOutdated);
    if (cordoned || fleet_.env.now() > deadline) co_return error(ErrorCode::kUnavailable);
  } while (guest.holds_up_claims || fleet_.env.now() < fleet_.wills_[lease.estate].drained ||
           (arrays_of(lease) & fleet_.stalled).any());
  fleet_.move(guest, Guest::kRescued, id);
  EXPECT_LE(used(), memory) << name << " has no room for " << lease.name;
  guest.lease.power_cuts = lease.power_cuts;
  co_return guest.lease.generation = fleet_.next_generation();
}

Task<Expected<Definition>> TestFleet::Host::definition(std::string lease, uint64_t /*generation*/) {
  co_await fleet_.round_trip();
  co_return Definition{fleet_.by_name_[lease]->lease.guest};
}

Task<Expected<>> TestFleet::Host::settle(std::string lease, uint64_t /*generation*/,
                                         Success /*start*/) {
  Guest& guest = *fleet_.by_name_[lease];
  EXPECT_EQ(guest.state, Guest::kStarting) << lease << " does not run";
  guest.state = Guest::kRunning;
  guest.lease.tries = 0;
  co_await fleet_.round_trip();
  co_return {};
}

Task<Expected<>> TestFleet::Host::give_back(std::string lease, uint64_t /*generation*/,
                                            std::string /*why*/) {
  Guest& guest = *fleet_.by_name_[lease];
  if (guest.state != Guest::kRescued) co_return error(ErrorCode::kRefused);
  fleet_.lose(guest);
  co_await fleet_.round_trip();
  co_return {};
}

Task<Expected<std::vector<OpenRescue>>> TestFleet::Host::open_rescues() {
  co_await fleet_.env.scheduler().sleep(1ms);
  std::vector<OpenRescue> open;
  for (const Guest* guest : guests) {
    if (guest->state != Guest::kRunning)
      open.push_back(
          {guest->lease.name, guest->lease.generation, guest->state == Guest::kStarting});
  }
  std::ranges::sort(open, {}, &OpenRescue::name);
  co_return open;
}

uint64_t TestFleet::Host::used() const {
  uint64_t sum = 0;
  for (const Guest* guest : guests) sum += guest->lease.guest.memory_bytes;
  return sum;
}

uint64_t TestFleet::Host::room(uint64_t promised, uint64_t /*unclaimed*/) const {
  return memory - std::min(memory, promised);
}

Task<Result<>> TestFleet::Host::start(std::string lease, uint64_t generation,
                                      Definition /*definition*/, bool /*is_at_home*/) {
  Guest& guest = *fleet_.by_name_[lease];
  EXPECT_TRUE(guest.state == Guest::kRescued && guest.host == id &&
              guest.lease.generation == generation)
      << name << " has not won " << lease;
  EXPECT_EQ(guest.lease.defined, Defined::kReady) << lease;
  EXPECT_LE(guest.lease.hosts_lost, fleet_.config.give_up_after + fleet_.outages_) << lease;
  ++guest.starts;
  guest.started = fleet_.env.now();
  co_await fleet_.env.scheduler().sleep(fleet_.start_time / 2);
  if (fails_starts || (lacks & arrays_of(guest.lease)).any()) co_return failure("it failed");
  guest.state = Guest::kStarting;
  co_await fleet_.env.scheduler().sleep(fleet_.start_time / 2);
  if (guest.kills_its_host) fleet_.doomed_.push_back(id);
  co_return {};
}

}  // namespace tenure::ha
