#include "protocol/lost_calls.h"

#include "base/labels.h"
#include "base/words.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/requests/leases.h"
#include "protocol/requests/refusal.h"

namespace tenure {
namespace {

using wills::LostLeases;
using Stage = wills::ParkMark::Stage;

constexpr size_t kMaxKindBytes = 32;
constexpr size_t kMaxFailureBytes = 200;
constexpr Duration kPatienceWithObstacles = 3s;
// A client gives up on the daemon after 30 s.
constexpr Duration kPatience = 25s;
// As a lone request has. A receipt that lands after a refusal still ends the listing.
constexpr Duration kPatienceWithReceipts = 12s;
// However long the ballots have taken, the client must hear before it gives up.
constexpr Duration kMostOverdue = 27s;
constexpr Duration kLeastForReceipts = 2s;
// A call returns within 15 s of its wait's end unless a disk is slow, and a refusal takes a moment.
constexpr Duration kLastLook = 14500ms;
constexpr Duration kLookEvery = 100ms;

tl::unexpected<AcquireResult> refuse(std::string reason) {
  return tl::make_unexpected(refused(std::move(reason)));
}

Result<> check(const Definition& definition, const Disks& all) {
  // A guest that has run since before a disk left still names it.
  const DiskSet disks = all.step().places.any() ? ~DiskSet() : all.all();
  const GuestFacts& guest = definition.guest;
  if (definition.body.size() > kMaxDefinitionBytes) {
    return failure("the definition is {} bytes long, and the limit is {}", definition.body.size(),
                   kMaxDefinitionBytes);
  }
  if (std::ranges::any_of(guest.image_disks,
                          [&](uint32_t disk) { return disk >= kMaxDisks || !disks[disk]; }))
    return failure("no such image disk: the disks are numbered {}", describe_places(disks));
  const auto is_text = [](const std::string& text, size_t most) {
    return text.size() <= most && utf8::is_valid(text.begin(), text.end()) &&
           text.find('\0') == std::string::npos;
  };
  for (const std::string* text : {&guest.needs, &guest.apart, &guest.caveat}) {
    if (is_text(*text, kMaxLeaseNameBytes)) continue;
    return failure("a guest's needs, group and caveat must be UTF-8 with no NUL, of up to {} bytes",
                   kMaxLeaseNameBytes);
  }
  if (is_text(guest.name, kMaxLeaseNameBytes) && is_text(guest.kind, kMaxKindBytes)) return {};
  return failure("a guest's name and kind must be UTF-8 with no NUL, of up to {} and {} bytes",
                 kMaxLeaseNameBytes, kMaxKindBytes);
}

}  // namespace

std::optional<AcquireResult> LostCalls::refusal() const {
  if (leases_.lost() != nullptr) return std::nullopt;
  if (leases_.is_open()) return refused(std::string(kNoRoomForWills));
  return unavailable(obstacle_().value_or("this host has no ID"));
}

Wanted LostCalls::usual_patience() const {
  return [this, began = scheduler_.now()] {
    return scheduler_.now() < began + (obstacle_() ? kPatienceWithObstacles : kPatience);
  };
}

// A change of a definition is never given up halfway.
template <typename T, typename Start>
Task<> LostCalls::answer(Start start, Done<T> done, Wanted worth_waiting) {
  co_await scheduler_.yield();
  if (const std::optional<AcquireResult> why = refusal()) co_return done(tl::make_unexpected(*why));
  if (!worth_waiting) co_return done(co_await start(*leases_.lost()));
  std::optional<Answered<T>> result;
  const auto reading = [&]() -> Task<Chore<>> {
    result = co_await start(*leases_.lost());
    co_return {};
  };
  std::ignore = co_await while_wanted(scheduler_, worth_waiting, reading());
  if (result) co_return done(std::move(*result));
  done(tl::make_unexpected(unavailable(obstacle_().value_or(
      "a disk is slow or does not answer, and the others may not have caught up yet"))));
}

void LostCalls::list(LostQuery query, Done<LostList> done) {
  const auto start = [query = std::move(query)](LostLeases& lost) -> Task<Answered<LostList>> {
    for (const std::string& name : query.names) {
      if (const Result<> named = check_lease_name(name); !named) co_return refuse(named.error());
    }
    if (query.scope > LostQuery::Scope::kGuestsHere ||
        (query.scope != LostQuery::Scope::kLost && (!query.names.empty() || query.only_defined)))
      co_return refuse("a list of guests needs a known scope, and only host IDs narrow it");
    co_return co_await lost.list(query);
  };
  tasks_.spawn(answer(start, std::move(done), usual_patience()));
}

Task<Answered<Estates>> LostCalls::await_change(uint64_t seen) {
  co_await scheduler_.yield();
  while (!leases_.is_open()) co_await scheduler_.sleep(kLookEvery);
  if (const std::optional<AcquireResult> why = refusal()) co_return tl::make_unexpected(*why);
  co_return co_await leases_.lost()->await_change(seen);
}

// A copy of a guest can stay on a host, paused, after its lease has moved on.
Answered<> LostCalls::check_no_other_rescue(const std::string& lease,
                                            std::optional<Generation> own) const {
  if (!own || leases_.is_reserved(lease, 0) != true || leases_.lost()->held(lease) == own)
    return {};
  return tl::make_unexpected(AcquireResult{.outcome = AcquireResult::Outcome::kOutdated,
                                           .reason = "it has run elsewhere since"});
}

void LostCalls::define(std::string lease, Generation generation, Definition definition, Done<> done,
                       std::optional<Generation> own_rescue, bool arrives) {
  std::vector<uint32_t>& disks = definition.guest.image_disks;
  std::ranges::sort(disks);
  disks.erase(std::unique(disks.begin(), disks.end()), disks.end());
  const auto start = [=, this](LostLeases& lost) -> Task<Answered<>> {
    if (const Result<> checked = check(definition, disks_); !checked)
      co_return refuse(checked.error());
    if (Answered<> may = check_no_other_rescue(lease, own_rescue); !may) co_return may;
    wills::Will::Change change{Defined::kReady, definition};
    if (arrives) change.parked = lost.mark_of_an_arrival();
    co_return co_await lost.change(lease, generation, std::move(change));
  };
  tasks_.spawn(answer(start, std::move(done)));
}

// Where there is no room for definitions, none can be stale.
void LostCalls::mark(std::string lease, Generation generation, Defined defined, Done<> done,
                     std::optional<Generation> own_rescue, std::string caveat) {
  Definition why{{.caveat = std::move(caveat)}};
  if (!check(why, disks_)) why = {};  // A refusal would leave a stale definition in use.
  if (leases_.is_open() && leases_.lost() == nullptr)
    done = [done = std::move(done)](const Answered<>&) { done({}); };
  const auto start = [=, this](LostLeases& lost) -> Task<Answered<>> {
    if (Answered<> may = check_no_other_rescue(lease, own_rescue); !may) co_return may;
    Answered<> changed = co_await lost.change(lease, generation, {{defined, why}});
    co_await release_if_unmarked(lease);
    co_return changed;
  };
  tasks_.spawn(answer(start, std::move(done)));
}

void LostCalls::definition(std::string lease, Generation generation, Done<Definition> done) {
  const auto start = [=](LostLeases& lost) { return lost.definition(lease, generation); };
  tasks_.spawn(answer(start, std::move(done), usual_patience()));
}

void LostCalls::settle_as_of(std::string lease, Generation generation, Time up_at, bool was_held,
                             Done<> done) {
  const auto start = [=, this](LostLeases& lost) -> Task<Answered<>> {
    if (up_at != Time()) lost.note_start(lease, generation, up_at, was_held);
    if (was_held && is_untaken(lease, generation) && lost.was_taken(lease))
      std::ignore = leases_.release(lease, ImageWrites::kEnded, [] {});
    for (const Time end = scheduler_.now() + kPatience; is_untaken(lease, generation);) {
      if (scheduler_.now() >= end) co_return refuse("nothing has taken that lease");
      co_await scheduler_.sleep(kLookEvery);
    }
    co_return co_await lost.change(lease, generation, std::nullopt);
  };
  tasks_.spawn(answer(start, std::move(done)));
}

void LostCalls::note_pages(std::string lease, Generation generation, bool are_ordinary,
                           Done<> done) {
  const auto start = [=](LostLeases& lost) {
    return lost.note_pages(lease, generation, are_ordinary);
  };
  tasks_.spawn(answer(start, std::move(done)));
}

void LostCalls::give_back(std::string lease, Generation generation, Done<> done) {
  const auto start = [=, this](LostLeases&) -> Task<Answered<>> {
    const std::optional<bool> reserved = leases_.is_reserved(lease, generation);
    if (reserved == false) co_return refuse("a process holds that lease");
    co_await await_callback<bool>(scheduler_, [&](auto written) {
      const auto ended = std::bind_front(written, true);
      reserved ? void(leases_.release(lease, ImageWrites::kEnded, ended))
               : leases_.await_written(lease, ended);
    });
    co_return {};
  };
  tasks_.spawn(answer(start, std::move(done)));
}

void LostCalls::note_failure(const std::string& lease, Generation generation,
                             std::string_view why) {
  if (leases_.lost() != nullptr)
    leases_.lost()->note_failure(lease, generation, cut_to(why, kMaxFailureBytes));
}

Result<> LostCalls::offer_room(std::optional<HostFacts> facts) {
  if (facts && parse_labels(facts->labels) != facts->labels)
    return failure("labels must be in order, with commas between, in up to {} bytes",
                   kMaxLabelsBytes);
  if (leases_.lost() != nullptr) leases_.lost()->offer_room(std::move(facts));
  return {};
}

void LostCalls::park(std::string lease, Generation generation, bool parks, Done<> done) {
  const auto start = [=](LostLeases& lost) {
    return lost.mark_parked(lease, generation, parks ? Stage::kAsked : Stage::kDue);
  };
  tasks_.spawn(answer(start, std::move(done)));
}

bool LostCalls::parks(const std::string& lease) const {
  return leases_.lost() != nullptr && leases_.lost()->parks(lease);
}

std::optional<AcquireResult> LostCalls::reopen(const std::string& lease, Generation generation) {
  return leases_.reopen(lease, generation);
}

Task<> LostCalls::release_if_unmarked(std::string lease) {
  if (!leases_.is_parked(lease) || parks(lease)) co_return;
  co_await await_callback<bool>(scheduler_, [&](auto written) {
    std::ignore = leases_.release(lease, ImageWrites::kEnded, std::bind_front(written, true));
  });
}

// A grant takes a lease off the list, and one that writes to no image waits for no drain.
uint64_t LostCalls::forget(std::string lease, Done<> done) {
  if (parks(lease)) {
    const auto unmark = [=, this](LostLeases& lost) -> Task<Answered<>> {
      Answered<> unmarked = co_await lost.mark_parked(lease, lost.held(lease), Stage::kNone);
      co_await release_if_unmarked(lease);
      co_return unmarked;
    };
    tasks_.spawn(answer(unmark, std::move(done)));
    return 0;
  }
  const auto release = [=, this](AcquireResult result) {
    if (result.outcome != AcquireResult::Outcome::kGranted)
      return done(tl::make_unexpected(std::move(result)));
    leases_.release(lease, ImageWrites::kEnded, [done] { done({}); });
  };
  return leases_.acquire(
      {.lease = lease, .image_disks = DiskSet(), .if_lost = kAnyGeneration, .is_admitted = true},
      release);
}

void LostCalls::stop_forgetting(uint64_t request) { leases_.cancel(request); }

void LostCalls::confirm(std::vector<std::string> leases, Time wait_ends, Done<> done) {
  if (leases_.lost() == nullptr) done = [done = std::move(done)](const Answered<>&) { done({}); };
  const auto start = [leases, this](LostLeases& lost) -> Task<Answered<>> {
    std::vector<Task<>> each;
    each.reserve(leases.size());
    std::map<std::string, Generation> grants;
    for (const std::string& lease : leases) {
      grants[lease] = lost.held(lease);
      each.push_back(lost.before_confirming(lease));
    }
    co_await run_together(scheduler_, std::move(each));
    for (const auto& [lease, generation] : grants) {
      if (lost.held(lease) == generation) lost.confirm(lease);
    }
    co_return {};
  };
  const Time began = scheduler_.now();
  const Time until = std::max(wait_ends, began) + kPatienceWithReceipts;
  const Time last = std::max(wait_ends + kMostOverdue, began + kLeastForReceipts);
  // Claims that ripened may have left less than the least patience. Only a rescue needs it all.
  const auto is_out_of_time = [=, this, due = wait_ends + kLastLook] {
    return began + kLookEvery < due && scheduler_.now() >= due && disks_.slow().none() &&
           std::ranges::none_of(
               leases,
               [&](const std::string& lease) { return leases_.lost()->is_rescuing(lease); });
  };
  tasks_.spawn(answer(start, std::move(done), [=, this, usual = usual_patience()] {
    if (leases_.are_wills_overdue(began, wait_ends) || scheduler_.now() > last) return false;
    if (is_out_of_time()) return false;
    return usual() || (scheduler_.now() < until && scheduler_.defends("receipts-outlast-a-stall"));
  }));
}

bool LostCalls::note_taker(const std::string& lease, Taker taker) {
  return leases_.lost() != nullptr && leases_.lost()->note_taker(lease, taker);
}

void LostCalls::note_run(const std::string& lease, Time began, Time ended) {
  if (leases_.lost() != nullptr) leases_.lost()->note_run(lease, began, ended);
}

void LostCalls::note_attendance(const std::string& lease, Generation generation) {
  if (leases_.lost() != nullptr) leases_.lost()->note_attendance(lease, generation);
}

void LostCalls::keep_listed(const std::string& lease, bool keeps) {
  if (leases_.lost() != nullptr) leases_.lost()->keep_listed(lease, keeps);
}

void LostCalls::note_arrival(const std::string& lease) {
  if (leases_.lost() != nullptr) leases_.lost()->note_arrival(lease);
}

void LostCalls::note_end(const std::string& lease) {
  if (leases_.lost() != nullptr) leases_.lost()->note_rest(lease, false);
}

bool LostCalls::is_relisting(const std::string& lease) const {
  return leases_.lost() != nullptr && leases_.lost()->is_relisting(lease);
}

void LostCalls::reserve_again(const std::string& lease) { leases_.reserve_again(lease); }

bool LostCalls::is_open(const std::string& lease, Generation generation) const {
  const std::optional<bool> reserved = leases_.is_reserved(lease, generation);
  return reserved && (*reserved || leases_.lost()->is_rescuing(lease));
}

bool LostCalls::is_untaken(const std::string& lease, Generation generation) const {
  return leases_.is_reserved(lease, generation) == true;
}

std::vector<LostLease> LostCalls::guests() const {
  return leases_.lost() != nullptr ? leases_.lost()->guests() : std::vector<LostLease>();
}

std::vector<OpenRescue> LostCalls::rescues() const {
  if (leases_.lost() == nullptr) return {};
  std::vector<OpenRescue> open = leases_.lost()->rescues();
  for (OpenRescue& rescue : open)
    rescue.taken = leases_.is_reserved(rescue.name, rescue.generation) != true;
  return open;
}

}  // namespace tenure
