#include "ha/service.h"

#include "base/labels.h"
#include "ha/insist.h"
#include "ha/wording.h"

namespace tenure::ha {
namespace {

// A view costs a read of the table of hosts. So it is fetched only when there are guests to place,
// and rarely by a host that is far down their lines.
constexpr Duration kViewForPlacing = 5s;
constexpr Duration kLongestRest = 30s;
constexpr Duration kGuessLasts = 1min;
constexpr Duration kRestAfterError = 1s;
constexpr Duration kOfferEvery = 5s;
// After the drain. On disks that are slower still, guests go by their lines alone.
constexpr Duration kPatienceWithSurveys = 3s;

}  // namespace

Service::Service(Scheduler& scheduler, LocalDaemon& daemon, Hypervisor& hypervisor,
                 const HaConfig& config)
    : scheduler_(scheduler),
      daemon_(daemon),
      hypervisor_(hypervisor),
      labels_(config.labels),
      placer_({config.give_up_after, std::bind_front(&Hypervisor::can_start, &hypervisor),
               labels_in(labels_)}),
      rescues_(scheduler, daemon, hypervisor, placer_, config, [this] { wake(); }) {
  tasks_.spawn(serve());
}

void Service::wake() {
  woken_ = true;
  changed_.notify();
}

Task<> Service::watch_estates() {
  for (uint64_t seen = 0;;) {
    news_ = co_await insist(scheduler_, "watch for lost guests",
                            [&] { return daemon_.watch_estates(seen); });
    seen = news_->token;
    wake();
  }
}

uint64_t Service::limit(const std::vector<LostLease>& here) const {
  uint64_t promised = 0;
  for (const LostLease& guest : here) promised += guest.guest.memory_bytes;
  return hypervisor_.limit(promised);
}

// The daemon writes only what has changed. One of release 0.4.1 writes nothing, and then no packing
// counts on this host.
Task<> Service::keep_offering() {
  for (;;) {
    const std::vector<LostLease> here = co_await rescues_.guests_here();
    // Those that `tenure unpark` has asked for, or that have ended in a migration.
    for (const LostLease& guest : here) {
      if (guest.state == GuestState::kLost && !rescues_.has(guest.name))
        rescues_.begin(guest, true);
    }
    const uint64_t memory = limit(here);
    offered_ = {memory, offered_[0]};
    HostFacts facts{.memory_bytes = memory - std::min(memory, rescues_.hidden_memory(here)),
                    .labels = labels_,
                    .starts_libvirt = hypervisor_.can_start(std::string(kLibvirt)),
                    .starts_commands = hypervisor_.can_start("command"),
                    .spare_bytes = std::max(hypervisor_.most(), memory) - memory};
    std::ignore = co_await daemon_.offer_room(std::move(facts));
    co_await scheduler_.sleep(kOfferEvery);
  }
}

Task<> Service::serve() {
  // The watch answers once this host has joined. Until then, a view would only slow the joins.
  tasks_.spawn(watch_estates());
  co_await changed_.until([this] { return woken_; });
  tasks_.spawn(keep_offering());
  // A host that has guests already has not just booted.
  const bool has_booted = (co_await rescues_.guests_here()).empty();
  if (has_booted) placer_.note_boot();
  if (!has_booted || !co_await guess_at_an_outage())
    co_await insist(scheduler_, "see the hosts", [this] { return look_around(); });
  scheduler_.log(LogLevel::kInfo, "watching for lost guests");
  for (Time guess_ends = kNever;;) {
    woken_ = false;
    const bool is_needed =
        news_ && placer_.set_estates(std::exchange(news_, {})->estates, scheduler_.now());
    Time next = kNever;
    if (placer_.has_estates()) next = co_await take_a_step(is_needed);
    if (scheduler_.now() >= guess_ends) std::ignore = co_await look_around();
    if (!placer_.is_guessing()) {
      guess_ends = kNever;
    } else if (guess_ends == kNever || scheduler_.now() >= guess_ends) {
      guess_ends = scheduler_.now() + kGuessLasts + scheduler_.random_up_to(kGuessLasts);
    }
    co_await changed_.until([this] { return woken_; }, std::min(next, guess_ends));
  }
}

// After a power cut, the views of a large fleet would cost the disks more than its guests do.
Task<bool> Service::guess_at_an_outage() {
  const size_t estates = news_->estates.size();
  if (estates <= Line::kCrew) co_return false;
  const Expected<Status> status = co_await daemon_.own_status();
  if (!status || !status->host_id || 3 * estates <= status->host_ids) co_return false;
  placer_.guess_view(View::of(*status), estates);
  co_return true;
}

// Returns when to take the next.
Task<Time> Service::take_a_step(bool is_needed) {
  const Duration age = scheduler_.now() - viewed_;
  const bool is_placing =
      rescues_.was_refused() || is_needed || placer_.must_place(scheduler_.now());
  const bool may_have_joined = placer_.has_seen_a_mark_lapse();
  // If it fails, the old view will do.
  if (age >= view_lasts_ || (is_needed && placer_.has_missed_a_death()) || may_have_joined ||
      (is_placing && age >= std::max(kViewForPlacing, 5 * placer_.turn())))
    std::ignore = co_await look_around();
  co_await survey();
  if (std::vector<HostId> estates = placer_.to_list(scheduler_.now()); !estates.empty()) {
    LostQuery list{.estates = std::move(estates), .only_defined = true, .unchecked = true};
    co_await ask(std::move(list));
  }

  const std::vector<LostLease> here = co_await rescues_.guests_here();
  const Time now = scheduler_.now();
  Plan plan = placer_.plan(rescues_.means(here), now);
  for (const std::string& warning : plan.warnings)
    scheduler_.log(LogLevel::kWarning, "{}", warning);
  for (LostLease& guest : plan.given_up) rescues_.record(std::move(guest), false);
  for (LostLease& guest : plan.claims) rescues_.begin(std::move(guest));
  view_lasts_ = plan.view_lasts;
  if (plan.check.names.empty())
    co_return std::min(plan.next, now + std::min(view_lasts_, kLongestRest));
  co_await ask(std::move(plan.check));
  co_return now;
}

Task<> Service::survey() {
  LostQuery query{.estates = placer_.to_survey(scheduler_.now()),
                  .unchecked = true,
                  .scope = LostQuery::Scope::kGuests};
  if (query.estates.empty()) co_return;
  const Time deadline = scheduler_.now() + placer_.view().drain + kPatienceWithSurveys;
  const std::optional<Expected<LostList>> fleet =
      co_await with_deadline(scheduler_, deadline, daemon_.lost(std::move(query)));
  // If much of this host's room has just gone, its team may have read either offer, and so differ.
  // A share that it took could then be the room of a guest that matters more.
  if (limit(co_await rescues_.guests_here()) < std::ranges::max(offered_) / 8 * 7) co_return;
  if (fleet && *fleet) co_return scheduler_.log(LogLevel::kInfo, "{}", placer_.pack(**fleet));
  scheduler_.log(LogLevel::kWarning, "placing guests without knowing the other hosts' room: {}",
                 fleet ? printable(fleet->error().message) : "the disks are too slow");
}

Task<Expected<Time>> Service::look_around() {
  const Expected<Status> status = co_await daemon_.status();
  viewed_ = scheduler_.now();
  if (!status) co_return tl::make_unexpected(status.error());
  if (!status->host_id || !status->problem.empty()) {
    co_return tl::make_unexpected(
        Error{ErrorCode::kUnavailable, status->host_id ? status->problem : "this host has no ID"});
  }
  placer_.set_view(View::of(*status), viewed_);
  co_return viewed_;
}

Task<> Service::ask(LostQuery query) {
  const Time asked = scheduler_.now();
  Expected<LostList> lost = co_await daemon_.lost(query);
  placer_.note_delay(scheduler_.now() - asked);
  if (lost) co_return placer_.learn(query, std::move(lost->leases), scheduler_.now());
  scheduler_.log(LogLevel::kWarning, "cannot list lost guests: {}",
                 printable(lost.error().message));
  co_await scheduler_.sleep(kRestAfterError);
  wake();
}

}  // namespace tenure::ha
