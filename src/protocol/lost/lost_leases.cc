#include "protocol/lost/lost_leases.h"

#include "protocol/guests.h"
#include "protocol/lost/census.h"
#include "protocol/lost/lifetimes.h"

namespace tenure::wills {
namespace {

constexpr Duration kSlowReceipt = 100ms;
constexpr Duration kCopyAgainAfter = 1s;
// Rescues that are settled within this time share two versions of the will. It is longer for each
// other rescue that is open.
constexpr Duration kSettleTogether = 100ms;
constexpr Duration kLongestSettling = 3s;

// The fields of a rescue's note. Its item is there as an index of one.
template <typename Rescue>
auto noted(Rescue& rescue, auto& packed) {
  auto& trial = rescue.trial;
  return std::tie(packed, rescue.found.estate, rescue.stage, rescue.is_redefined, trial.generation,
                  trial.id, trial.revision, trial.epoch, trial.host_name, trial.tries,
                  trial.hosts_lost, trial.power_cuts, rescue.was_taken, rescue.has_ended);
}

using enum AcquireResult::Outcome;

tl::unexpected<AcquireResult> refusal(AcquireResult::Outcome outcome, std::string reason) {
  return tl::make_unexpected(AcquireResult{.outcome = outcome, .reason = std::move(reason)});
}

// From the pulses that this host has seen anyway. After a power cut, a read of them all by every
// host would cost the disks more than the guests do.
Lifetimes lifetimes_in(const Roster& roster, HostId self) {
  Lifetimes lifetimes;
  for (const HostStatus& host : roster.hosts()) {
    const bool renews = host.id == self || (host.state == HostStatus::State::kLive &&
                                            host.silence < host.span.fence / 2);
    lifetimes.add(host.id, renews, host.joined_at, host.renewed_at);
  }
  return lifetimes;
}

}  // namespace

LostLeases::LostLeases(Disks& disks, Roster& roster, Membership& member, FindTaken find_taken)
    : disks_(disks),
      roster_(roster),
      member_(member),
      find_taken_(std::move(find_taken)),
      reader_(disks, roster),
      estates_(disks, roster, reader_),
      will_(disks, reader_, estates_, member, pen_),
      migrations_(member, estates_, scribe_, disks.cluster(), changed_),
      news_(disks, roster, reader_, estates_, pen_),
      sweeper_(disks, roster, reader_, will_, pen_) {}

void LostLeases::start(const Holdings& kept) {
  holdings_ = kept;
  std::erase_if(holdings_,
                [](const auto& each) { return each.first.starts_with(kOwnLeasePrefix); });
  for (auto [lease, note] : member_.notebook().inherited(Notebook::Kind::kRescue)) {
    Rescue& rescue = rescues_[lease];
    std::string packed;
    std::apply([&](auto&... fields) { note.get(fields...); }, noted(rescue, packed));
    rescue.found.item = decode_index(packed, {}, disks_.layout()).value().items.at(0);
    rescue.heard_by = scheduler_.now() + kTimeToHear;
  }
  for (auto& [lease, holding] : holdings_)
    holding.is_deferred = is_rescuing(lease) && !is_at(lease, Rescue::Stage::kGranted);
  migrations_.start(holdings_);
  Holdings listed = holdings_;
  for (auto& [lease, holding] : listed)
    holding.rests = holding.rests && !migrations_.stays_listed(lease);
  will_.start(listed);
  estates_.keep_fresh();
  for (const auto& [lease, rescue] : std::map(rescues_)) {
    if (rescue.stage == Rescue::Stage::kSettling) {
      tasks_.spawn(settle_unasked(lease));
    } else if (rescue.stage == Rescue::Stage::kGranted) {
      finish_signing(lease);
    } else if (!holdings_.contains(lease) || rescue.stage == Rescue::Stage::kUngranted) {
      tasks_.spawn(give_back(lease));
    } else {
      tasks_.spawn(resume_rescue(rescue));
    }
  }
}

Task<> LostLeases::resume_rescue(Rescue rescue) {
  co_await will_.set_aside(rescue.found, Room::kPromised);
  const std::string& lease = rescue.found.item.lease;
  if (!is_rescuing(lease)) will_.free_aside(lease);
}

// On slow disks other work gives way to a takeover. A rescue is that takeover.
Task<> LostLeases::hurry_through_takeovers() {
  const IoQueue& queue = disks_[0].queue();
  if (!queue.is_takeover_on() || !scheduler_.defends("rescues-are-takeovers")) co_return;
  const Disks::Hurry hurry(disks_);
  while (queue.is_takeover_on()) co_await scheduler_.sleep_until(queue.end_of_a_rest());
}

Task<LostList> LostLeases::list(LostQuery query) {
  LostList list;
  if (query.scope == LostQuery::Scope::kGuestsHere) {
    list.leases = guests(false);
  } else {
    list =
        co_await (query.scope == LostQuery::Scope::kGuests ? list_guests(query) : list_lost(query));
  }
  list.scope = query.scope;
  co_return list;
}

Task<bool> LostLeases::was_held_by(LostLease lost, Incarnation holder) {
  const std::optional<Estates::Whole> will = co_await estates_.read_whole(lost.host_id);
  if (!will || will->head.revision != disks_.cluster().revision ||
      Incarnation{will->head.epoch, will->head.salt} != holder)
    co_return false;
  co_return std::ranges::any_of(will->index.items, [&](const Item& item) {
    return item.lease == lost.name && item.generation == lost.generation && !item.inherited;
  });
}

Task<LostList> LostLeases::list_guests(LostQuery query) {
  Tasks hurrying;
  if (!query.estates.empty()) hurrying.spawn(hurry_through_takeovers());
  if (!query.unchecked) co_await estates_.read_verdicts();
  Census census(disks_, reader_, estates_, query.estates);
  LostList down = co_await list_lost(query);
  LostList all = co_await census.count(std::move(down));
  if (query.unchecked) co_return all;

  // A paused guest's lease is on offer. That of one that has ended is not.
  std::vector<std::string> resting;
  for (const LostLease& guest : all.leases) {
    if (guest.state == GuestState::kPaused) resting.push_back(guest.name);
  }
  if (resting.empty()) co_return all;
  Taken taken = co_await find_taken_(std::move(resting));
  std::erase_if(all.leases, [&](const LostLease& guest) {
    return guest.state == GuestState::kPaused && taken[guest.name] != guest.generation;
  });
  co_return all;
}

Task<LostList> LostLeases::list_lost(LostQuery query) {
  Tasks hurrying;
  if (!query.estates.empty()) hurrying.spawn(hurry_through_takeovers());
  std::set<std::string> sought;
  Taken taken;
  // A taker's entry goes only after its receipt has come. So the receipts are read again.
  for (;;) {
    auto [list, without_trials] = co_await estates_.list(query, news_.is_watching());
    std::erase_if(without_trials, [&](const auto& name) { return !sought.insert(name).second; });
    if (without_trials.empty() || query.unchecked ||
        !scheduler_.defends("an-entry-stands-for-a-trial")) {
      const auto is_taken = [&](const LostLease& lease) { return taken.contains(lease.name); };
      if (std::erase_if(list.leases, is_taken) > 0) news_.remind_watchers();
      hold_back_parked(list.leases);
      co_return std::move(list);
    }
    taken.merge(co_await find_taken_(std::move(without_trials)));
  }
}

// A lease that does not seem lost may be so by a verdict that this host has yet to read.
Task<std::optional<Estates::Lost>> LostLeases::find_lost(const AcquireRequest& asked) {
  for (const bool is_last : {false, true}) {
    std::optional<Estates::Lost> lost = co_await estates_.look_up(asked.lease);
    if (lost && (asked.if_lost == kAnyGeneration || asked.if_lost == lost->lease.generation))
      co_return lost;
    if (!is_last) co_await estates_.read_verdicts();
  }
  co_return std::nullopt;
}

// A rescuer must be able to pass the guest on if it dies itself.
Task<Answered<Estates::Lost>> LostLeases::admit(const AcquireRequest& asked) {
  const bool rescues = asked.if_lost != kAnyGeneration;
  std::optional<Estates::Lost> lost = co_await find_lost(asked);
  if (!lost)
    co_return refusal(kOutdated, rescues ? "it is not lost at that generation" : "it is not lost");
  if (rescues && scheduler_.defends("rescue-sets-room-aside") &&
      co_await will_.set_aside(*lost, Room::kNew) == Will::Copy::kNoRoom)
    co_return refusal(kRefused, kNoRoom);
  co_return std::move(*lost);
}

Task<Answered<>> LostLeases::before_ballot(const AcquireRequest& asked) {
  Tasks hurrying;
  hurrying.spawn(hurry_through_takeovers());
  co_await catch_up(asked.lease);
  co_return (co_await admit(asked)).map([](const auto&) {});
}

void LostLeases::prepare(const std::string& lease, Generation granted_as) {
  if (!is_rescuing(lease) && preparing_.insert(lease).second)
    looking_ahead_[lease].spawn(look_ahead(lease, granted_as));
}

void LostLeases::read_ahead(const std::string& lease) {
  const auto read = [](Estates& all, std::string name) -> Task<> { co_await all.find(name); };
  tasks_.spawn(read(estates_, lease));
}

bool LostLeases::is_held_up(const std::string& lease) const {
  return reader_.lacks_a_peers_disk() && !is_signing(lease) && !is_rescuing(lease) &&
         scheduler_.defends("winner-without-wills-withdraws");
}

Task<> LostLeases::await_wills(std::string lease) { co_await estates_.look_up(std::move(lease)); }

// On slow disks a write that followed the drain would queue behind the fleet for seconds. So there
// it goes first, unless it would hide a guest from its rescuers meanwhile.
Task<> LostLeases::look_ahead(std::string lease, Generation granted_as) {
  const std::vector<Estates::Found> items = co_await estates_.find(lease);
  const auto is_plain = [](const auto& found) { return found.item.defined == Defined::kNone; };
  if (granted_as != 0 && !items.empty() && std::ranges::all_of(items, is_plain) &&
      disks_.latency_in_a_crowd() > kSlowReceipt)
    co_await sign(lease, granted_as);
  preparing_.erase(lease);
  changed_.notify();
}

void LostLeases::note_end_of_claim(const std::string& lease) {
  if (looking_ahead_.erase(lease) == 0) return;
  preparing_.erase(lease);
  if (is_at(lease, Rescue::Stage::kUngranted)) tasks_.spawn(give_back(lease));
}

Task<Answered<>> LostLeases::before_grant(const AcquireRequest& asked, Generation generation) {
  const std::string& lease = asked.lease;
  // The giver of an offer has seen to its receipts.
  if (asked.presents != 0 || lease.starts_with(kOwnLeasePrefix) ||
      (asked.shared && scheduler_.defends("share-writes-no-receipt")))
    co_return {};
  while (preparing_.contains(lease)) co_await changed_.wait();
  if (is_at(lease, Rescue::Stage::kUngranted)) {
    if (find_rescue(lease, generation) != nullptr) {
      signing_.insert(lease);
      co_return {};
    }
    tasks_.spawn(give_back(lease));
  }
  if (is_behind(lease)) co_await catch_up(lease);
  if (asked.if_lost != 0) {
    Answered<Estates::Lost> lost = co_await admit(asked);
    if (!lost && scheduler_.defends("rescue-looks-again-after-its-ballot"))
      co_return tl::make_unexpected(std::move(lost.error()));
    if (lost && asked.if_lost != kAnyGeneration) {
      lost->lease.power_cuts = std::max(lost->lease.power_cuts, asked.power_cuts);
      co_await begin_rescue(std::move(*lost), generation, Rescue::Stage::kOpen);
      co_return {};
    }
  }
  if (asked.starts_guest && scheduler_.defends("a-start-is-a-rescue") &&
      !(co_await estates_.find(lease)).empty()) {
    std::optional<Estates::Lost> lost = co_await estates_.look_up(lease);
    if (lost && lost->item.defined != Defined::kNone) {
      if (scheduler_.defends("a-start-judges-the-last-death"))
        lost->lease.power_cuts = lifetimes_in(roster_, member_.id()).power_cuts_of(lost->lease);
      co_await begin_rescue(std::move(*lost), generation, Rescue::Stage::kOpen);
      co_return {};
    }
  }
  if (!asked.tentative) co_await sign(lease, generation);
  co_return {};
}

// 0 if it is not.
Generation LostLeases::held(const std::string& lease) const {
  return holdings_.contains(lease) ? holdings_.at(lease).generation : 0;
}

// Takes the lease off the list for that grant, unless it has been made and is released meanwhile.
Task<> LostLeases::sign(std::string lease, Generation generation) {
  const bool is_made = held(lease) == generation;
  std::vector<Estates::Found> items = co_await estates_.find(lease);
  std::optional<Estates::Lost> lost;
  if (!items.empty() && scheduler_.defends("receipt-follows-its-grant")) {
    // Only a guest's count of tries is worth a read.
    if (items.size() == 1 && !items.front().item.was_defined) {
      lost = estates_.as_lost(items.front());
    } else {
      lost = co_await estates_.look_up(lease);
    }
  }
  if (is_made && held(lease) != generation) co_return;
  if (items.empty() || !scheduler_.defends("grant-writes-a-receipt")) co_return;
  if (!is_made && !preparing_.contains(lease)) signing_.insert(lease);
  co_await (lost ? begin_rescue(*lost, generation, Rescue::Stage::kUngranted)
                 : write_receipts(std::move(items)));
}

bool LostLeases::is_at(const std::string& lease, Rescue::Stage stage) const {
  return is_rescuing(lease) && rescues_.at(lease).stage == stage;
}

// Until that ends, the lease is behind, and its definition cannot be changed.
void LostLeases::finish_signing(const std::string& lease) {
  Rescue& rescue = rescues_.at(lease);
  rescue.stage = Rescue::Stage::kGranted;
  rescue.is_redefined = true;
  rescue.heard_by = scheduler_.now() + kTimeToHear;
  note(rescue);
  tasks_.spawn(sign_once_heard(rescue));
}

Task<> LostLeases::sign_once_heard(Rescue granted) {
  const std::string& lease = granted.found.item.lease;
  if (scheduler_.defends("receipt-awaits-its-taker"))
    co_await await_taker(lease, Rescue::Stage::kGranted);
  if (Rescue& now = rescues_.at(lease); now.taker == Taker::kUnanswered) {
    now.stage = Rescue::Stage::kUngranted;
    note(now);
    co_return co_await give_back(lease);
  }
  co_await write_receipts({granted.found});
  end_rescue(lease, granted.trial.generation);
}

// Returns once the grant is known to be in use, has been released, or has left that stage.
Task<> LostLeases::await_taker(std::string lease, Rescue::Stage stage) {
  const Generation generation = held(lease);
  while (is_at(lease, stage) && generation != 0 && held(lease) == generation) {
    const Rescue& rescue = rescues_.at(lease);
    const bool is_ending = stage == Rescue::Stage::kOpen && rescue.has_ended;
    const Time due = rescue.taker == Taker::kRuns && !is_ending ? rescue.heard_by : kNever;
    if (scheduler_.now() >= due || rescue.has_been_up()) break;
    co_await changed_.wait(due);
  }
}

bool LostLeases::note_taker(const std::string& lease, Taker taker) {
  Rescue* const rescue = find_rescue(lease, held(lease));
  if (rescue == nullptr) return false;
  rescue->taker = taker;
  if (rescue->stage == Rescue::Stage::kGranted) rescue->heard_by = scheduler_.now() + kTimeToHear;
  changed_.notify();
  return true;
}

void LostLeases::note_run(const std::string& lease, Time began, Time ended) {
  if (Rescue* const rescue = find_rescue(lease, held(lease)))
    std::tie(rescue->began, rescue->ended) = std::pair(began, ended);
  changed_.notify();
}

void LostLeases::note_start(const std::string& lease, Generation generation, Time up_at,
                            bool was_held) {
  if (Rescue* const rescue = find_rescue(lease, generation))
    std::tie(rescue->up_at, rescue->was_held) = std::pair(up_at, was_held);
}

void LostLeases::note_attendance(const std::string& lease, Generation generation) {
  if (Rescue* const rescue = find_rescue(lease, generation)) rescue->is_attended = true;
}

// The taker of the offer can find only an item that has been on a majority.
void LostLeases::keep_listed(const std::string& lease, bool keeps) {
  if (held(lease) == 0) return;
  const Item* const item = will_.item(lease);
  keeps |= mark_of(lease).at != 0 && scheduler_.defends("a-marked-guest-stays-listed");
  migrations_.keep_listed(lease, keeps && item != nullptr && item->sure &&
                                     scheduler_.defends("a-migrating-guest-stays-listed"));
  if (holdings_.at(lease).rests && !migrations_.stays_listed(lease)) will_.rest(lease);
}

// An offer or a definition shows that an ordinary grant has been heard of.
void LostLeases::note_use(const std::string& lease) {
  if (is_at(lease, Rescue::Stage::kGranted) && note_taker(lease, Taker::kRuns))
    rescues_.at(lease).heard_by = kLongAgo;
}

Task<> LostLeases::before_confirming(std::string lease) {
  const Generation generation = held(lease);
  while (is_at(lease, Rescue::Stage::kGivingBack)) co_await changed_.wait();
  if (generation != 0 && held(lease) == generation && holdings_.at(lease).is_deferred &&
      !is_rescuing(lease))
    co_await sign(lease, generation);
}

void LostLeases::confirm(const std::string& lease) {
  if (held(lease) == 0 || !holdings_.at(lease).is_deferred) return;
  if (is_at(lease, Rescue::Stage::kUngranted)) {
    finish_signing(lease);
  } else if (is_rescuing(lease)) {
    return;
  }
  holdings_.at(lease).is_deferred = false;
  // A definition, a settling or a take-back may have given it an item, which this would drop.
  if (will_.item(lease) != nullptr && scheduler_.defends("a-confirmation-keeps-the-item")) return;
  will_.add(lease, holdings_.at(lease));
}

Task<> LostLeases::begin_rescue(Estates::Lost lost, Generation generation, Rescue::Stage stage) {
  const std::string& lease = lost.lease.name;
  std::vector<Estates::Found> others = co_await estates_.find(lease);
  std::erase_if(others, [&](const Estates::Found& found) {
    return found.estate == lost.estate && found.item.receipt == lost.item.receipt;
  });
  if (!others.empty()) co_await write_receipts(std::move(others));

  scheduler_.reached("lost: began a rescue");
  const Holder self = member_.as_holder(generation);
  const Trial trial{
      .generation = generation,
      .id = self.id,
      .revision = disks_.cluster().revision,
      .epoch = self.epoch,
      .host_name = self.host_name,
      .tries = lost.lease.tries + 1,
      .hosts_lost = static_cast<uint8_t>(std::min(lost.lease.hosts_lost, 255U)),
      .ends_definition = stage == Rescue::Stage::kUngranted || lost.item.defined == Defined::kNone,
      .power_cuts =
          static_cast<uint8_t>(std::min({lost.lease.power_cuts, lost.lease.hosts_lost, 127U}))};
  const Rescue& rescue = rescues_[lease] = {
      .found = lost, .trial = trial, .stage = stage, .found_at = scheduler_.now()};
  note(rescue);
  co_await write_trial(rescue);
}

Task<> LostLeases::write_receipts(std::vector<Estates::Found> items) {
  std::vector<Extent> receipts;
  receipts.reserve(items.size());
  for (const Estates::Found& found : items)
    receipts.push_back(encode_receipt(disks_.cluster(), found.estate, found.item));
  scheduler_.reached("lost: wrote a receipt");
  co_await scribe_.write(std::move(receipts));
  for (const Estates::Found& found : items) {
    estates_.note_receipt(found);
    will_.note_receipt(found);
    sweeper_.look_back_at(found);
    news_.note_write(found.estate, false);
  }
}

Task<> LostLeases::write_trial(Rescue rescue) {
  const auto& [estate, item] = rescue.found;
  if (item.trial == kNoSlot) co_return;
  co_await scribe_.write({encode_trial(disks_.cluster(), estate, item, rescue.trial)});
  sweeper_.look_back_at(rescue.found);
  news_.note_write(estate, rescue.trial.given_back);
}

void LostLeases::note(const Rescue& rescue) {
  const std::string packed = encode_index({.items = {rescue.found.item}});
  const auto put = [&](const auto&... fields) {
    member_.notebook().put(Notebook::Kind::kRescue, rescue.found.item.lease, fields...);
  };
  std::apply(put, noted(rescue, packed));
}

// The generation that a grant has now. Its rescuer and its trial know only the first.
Generation LostLeases::renewed(const std::string& lease, Generation generation) const {
  const auto holding = holdings_.find(lease);
  const bool is_the_first =
      generation != 0 && holding != holdings_.end() && holding->second.reserved_as == generation;
  return is_the_first ? holding->second.generation : generation;
}

LostLeases::Rescue* LostLeases::find_rescue(const std::string& lease, Generation generation) {
  const auto found = rescues_.find(lease);
  if (found == rescues_.end() ||
      renewed(lease, found->second.trial.generation) != renewed(lease, generation))
    return nullptr;
  return &found->second;
}

void LostLeases::end_rescue(const std::string& lease, Generation generation) {
  if (find_rescue(lease, generation) == nullptr) return;
  rescues_.erase(lease);
  will_.free_aside(lease);
  member_.notebook().erase(Notebook::Kind::kRescue, lease);
  changed_.notify();
}

Task<> LostLeases::give_back(std::string lease) {
  scheduler_.reached("lost: gave a rescue back");
  Rescue& rescue = rescues_.at(lease);
  if (rescue.is_own()) co_return end_rescue(lease, rescue.trial.generation);
  rescue.stage = Rescue::Stage::kGivingBack;
  rescue.trial.given_back = true;
  rescue.trial.ends_definition = rescue.found.item.defined == Defined::kNone;
  // A full will may have put the trial's slot to another use, and it could hold a receipt by now.
  if (Item& item = rescue.found.item;
      !item.was_defined && scheduler_.now() > rescue.found_at + disks_.timers().fence / 4 &&
      scheduler_.defends("a-lent-slot-is-left-alone")) {
    const auto has_the_slot = [&](const Item& now) {
      return now.lease == lease && now.trial == item.trial;
    };
    const std::optional<Estates::Whole> will = co_await estates_.read_whole(rescue.found.estate);
    if (!will || std::ranges::none_of(will->index.items, has_the_slot)) item.trial = kNoSlot;
  }
  co_await write_trial(rescue);
  end_rescue(lease, rescue.trial.generation);
}

Task<> LostLeases::await_rescuer(std::string lease) {
  rescues_.at(lease).stage = Rescue::Stage::kEnded;
  const auto is_heard = [&] { return !is_at(lease, Rescue::Stage::kEnded); };
  if (!co_await changed_.until(is_heard, scheduler_.now() + kTimeToHear)) co_await give_back(lease);
}

// The old item stands for the guest until its definition can be read, or is not needed any more.
Task<> LostLeases::await_copy(const Rescue& rescue) {
  const std::string& lease = rescue.found.item.lease;
  const auto is_held = [&] {
    return is_rescuing(lease) && held(lease) == renewed(lease, rescue.trial.generation);
  };
  while (is_held() && will_.item(lease) == nullptr &&
         co_await will_.set_aside(rescue.found, Room::kPromised) != Will::Copy::kWhole) {
    if (!is_held() || holdings_.at(lease).rests || !scheduler_.defends("rescue-awaits-its-copy"))
      break;
    co_await released_.wait(scheduler_.now() + kCopyAgainAfter);
  }
}

// Without a change, it keeps the definition. It goes on to the receipt even if a change is refused,
// since the old definition may be stale by then.
Task<Result<bool>> LostLeases::settle(std::string lease, std::optional<Will::Change> change) {
  scheduler_.reached("lost: settled a rescue");
  Rescue& open = rescues_.at(lease);
  open.stage = Rescue::Stage::kSettling;
  open.is_redefined = open.is_redefined || change;
  note(open);
  if (open.is_own() && holdings_.contains(lease) && holdings_.at(lease).rests) will_.rest(lease);
  changed_.notify();
  const Rescue rescue = open;
  const Generation generation = rescue.trial.generation;
  if (!change) {
    if (scheduler_.now() >= next_settling_) {
      next_settling_ = scheduler_.now() +
                       std::min<Duration>(kSettleTogether * std::ssize(rescues_), kLongestSettling);
    }
    if (holdings_.contains(lease) && !holdings_.at(lease).rests)
      co_await released_.wait(next_settling_);
    co_await await_copy(rescue);
    if (find_rescue(lease, generation) == nullptr) co_return true;
    change.emplace();
  }
  change->hosts_lost = rescue.trial.hosts_lost;
  change->power_cuts = rescue.trial.power_cuts;
  if (rescue.is_own()) change->parked.emplace();
  if (!scheduler_.defends("rescue-is-listed-before-its-receipt"))
    co_await write_receipts({rescue.found});
  const Result<bool> changed =
      co_await will_.change(lease, renewed(lease, generation), std::move(*change));
  if (!rescue.is_own()) co_await write_receipts({rescue.found});
  end_rescue(lease, generation);
  co_return changed;
}

Task<> LostLeases::settle_unasked(std::string lease) {
  std::ignore = co_await settle(std::move(lease), std::nullopt);
}

void LostLeases::note_grant(const AcquireRequest& asked, const Holding& holding, HostId giver) {
  if (asked.lease.starts_with(kOwnLeasePrefix)) return;
  Holding& noted = holdings_[asked.lease] = holding;
  // Any other value may change, and would take room that definitions need.
  if (asked.value.starts_with('\0') && asked.user == 0) noted.label = asked.value;
  migrations_.keep_listed(asked.lease, false);
  migrations_.note_giver(asked.lease, asked.starts_guest ? giver : 0);
  const bool signs = is_at(asked.lease, Rescue::Stage::kUngranted);
  if (signs) finish_signing(asked.lease);
  noted.is_deferred = asked.tentative || (is_rescuing(asked.lease) && !signs);
  will_.add(asked.lease, noted);
}

void LostLeases::note_end_of_bid(const std::string& lease) {
  signing_.erase(lease);
  looking_ahead_.erase(lease);
  preparing_.erase(lease);
  if (!is_rescuing(lease)) return will_.free_aside(lease);
  if (!holdings_.contains(lease)) note_release(lease);
}

void LostLeases::note_rest(const std::string& lease, bool offered) {
  if (holdings_.contains(lease)) holdings_.at(lease).rests = true;
  released_.notify();
  if (offered ? !migrations_.stays_listed(lease) : !parks(lease)) will_.rest(lease);
  if (offered) note_use(lease);
  if (!is_at(lease, Rescue::Stage::kOpen)) return;
  if (offered) return tasks_.spawn(settle_unasked(lease));
  rescues_.at(lease).has_ended = true;
  note(rescues_.at(lease));
}

void LostLeases::note_release(const std::string& lease) {
  holdings_.erase(lease);
  failed_unparks_.erase(lease);
  changed_.notify();
  released_.notify();
  will_.drop(lease);
  migrations_.keep_listed(lease, false);
  migrations_.note_giver(lease, 0);
  if (is_at(lease, Rescue::Stage::kOpen) && was_taken(lease) && rescues_.at(lease).is_attended &&
      scheduler_.defends("an-ended-rescue-awaits-its-rescuer"))
    return tasks_.spawn(await_rescuer(lease));
  if (is_at(lease, Rescue::Stage::kOpen) || is_at(lease, Rescue::Stage::kUngranted))
    tasks_.spawn(give_back(lease));
}

bool LostLeases::is_behind(const std::string& lease) const {
  const auto rescue = rescues_.find(lease);
  return (will_.is_unlisting(lease) && scheduler_.defends("release-waits-for-the-will")) ||
         migrations_.owes_receipt(lease) ||
         (rescue != rescues_.end() && rescue->second.stage != Rescue::Stage::kOpen);
}

Task<> LostLeases::catch_up(const std::string& lease) {
  while (is_behind(lease)) {
    if (will_.is_unlisting(lease)) {
      co_await will_.await_unlisted(lease);
    } else {
      co_await changed_.wait();
    }
  }
}

void LostLeases::note_renewal(const std::string& lease, Generation generation,
                              Generation reserved_as) {
  Holding& holding = holdings_.at(lease);
  holding.took_back = std::exchange(holding.generation, generation);
  holding.reserved_as = reserved_as;
  holding.is_deferred = is_rescuing(lease);
  will_.add(lease, holding);
}

void LostLeases::note_taken(const std::string& lease, DiskSet image_disks) {
  Holding& holding = holdings_.at(lease);
  holding.image_disks = image_disks;
  if (scheduler_.defends("will-has-the-takers-disks")) will_.set_image_disks(lease, image_disks);
  if (!is_at(lease, Rescue::Stage::kOpen)) return;
  if (!rescues_.at(lease).is_own()) will_.add(lease, holding);
  rescues_.at(lease).was_taken = true;
  note(rescues_.at(lease));
}

Task<Answered<>> LostLeases::change(std::string lease, Generation generation,
                                    std::optional<Will::Change> change) {
  const Generation meant = generation != 0 ? generation : held(lease);
  // The hook would not speak of a guest that had ended in its migration.
  if (change && mark_of(lease).is_an_arrivals() && !is_rescuing(lease) && !change->parked &&
      scheduler_.defends("the-hook-ends-an-arrival"))
    change->parked.emplace();
  // libvirt's hook takes the definition off whenever a guest stops. A parked guest must keep it.
  if (change && change->defined == Defined::kNone && !change->parked && is_guest_lease(lease) &&
      parks(lease) && !was_taken(lease) &&
      scheduler_.defends("a-parked-guest-keeps-its-definition"))
    co_return {};
  // A guest that dies before it hears of its grant, or has failed, must not pass for one that runs.
  if (!change) co_await await_taker(lease, Rescue::Stage::kOpen);
  if (change && change->defined == Defined::kReady && is_at(lease, Rescue::Stage::kOpen) &&
      !parks(lease) && scheduler_.defends("a-refused-definition-settles-no-rescue") &&
      !co_await will_.has_room_for(lease, change->definition))
    co_return refusal(kRefused, kNoRoom);
  note_use(lease);
  while (is_at(lease, Rescue::Stage::kGranted) || migrations_.owes_receipt(lease))
    co_await changed_.wait();
  if (const Rescue* const rescue = find_rescue(lease, meant);
      !change && rescue != nullptr && rescue->stage != Rescue::Stage::kGivingBack &&
      rescue->has_been_up()) {
    co_await settle_unasked(lease);
    co_return {};  // Even if it has been released.
  }
  const auto holding = holdings_.find(lease);
  Result<bool> changed = false;
  if (holding != holdings_.end() && renewed(lease, meant) == holding->second.generation) {
    changed = true;
    if (rescues_.contains(lease)) {
      changed = co_await settle(lease, std::move(change));
    } else if (change) {
      changed = co_await will_.change(lease, holding->second.generation, std::move(*change));
    } else if (parks(lease) && mark_of(lease).stage > ParkMark::Stage::kAsked) {
      changed = false;  // Its start has failed.
    }
  }
  if (!changed) co_return refusal(kRefused, changed.error());
  if (*changed) co_return {};
  co_return refusal(kOutdated, generation == 0
                                   ? "this host does not hold that lease alone"
                                   : "this host does not hold that generation of the lease");
}

Task<Answered<>> LostLeases::note_pages(std::string lease, Generation generation,
                                        bool are_ordinary) {
  if (is_rescuing(lease)) co_return refusal(kRefused, "its rescue has not been settled");
  Will::Change change{.has_ordinary_pages = are_ordinary};
  if (co_await will_.change(std::move(lease), generation, std::move(change)) == true) co_return {};
  co_return refusal(kOutdated, "this host does not hold that generation of the lease");
}

// A change can replace a body while it is being read.
Task<Answered<Definition>> LostLeases::definition(std::string lease, Generation generation) {
  for (uint64_t tried = 0;;) {
    Estates::Found found{member_.id()};
    const auto holding = holdings_.find(lease);
    if (holding == holdings_.end() ||
        (generation != 0 && renewed(lease, generation) != holding->second.generation)) {
      const AcquireRequest asked{.lease = lease,
                                 .if_lost = generation != 0 ? generation : kAnyGeneration};
      const std::optional<Estates::Lost> lost = co_await find_lost(asked);
      if (!lost) co_return refusal(kOutdated, "that grant is neither lost nor held on this host");
      found = *lost;
    } else if (const Rescue* rescue = find_rescue(lease, holding->second.generation);
               rescue != nullptr && !rescue->is_redefined) {
      found = rescue->found;
      if (auto copy = will_.recall(lease); copy && found.item.defined == Defined::kReady)
        co_return std::move(*copy);
    } else if (const Item* own = will_.item(lease)) {
      found.item = *own;
    }
    const Item& item = found.item;
    if (item.defined != Defined::kReady) {
      co_return refusal(kRefused, item.defined == Defined::kNone
                                      ? "it has no definition"
                                      : "its definition is marked as changing");
    }
    if (std::exchange(tried, item.body.tag) == item.body.tag)
      co_return refusal(kUnavailable, "no disk that answers has its definition");
    if (auto body = co_await reader_.read_body(found.estate, item.body))
      co_return Definition{item.guest, std::move(*body)};
  }
}

std::vector<LostLease> LostLeases::guests(bool only_defined) const {
  std::vector<LostLease> guests;
  for (const auto& [lease, holding] : holdings_) {
    const bool is_rescue = is_rescuing(lease) && !is_at(lease, Rescue::Stage::kGranted);
    const Item unlisted{.label = holding.label};
    const bool has_lost_item = is_rescue && !rescues_.at(lease).is_own();
    const Item* item = has_lost_item ? &rescues_.at(lease).found.item : will_.item(lease);
    if (item == nullptr) item = &unlisted;
    if (only_defined ? item->defined == Defined::kNone : !is_guest(lease, item->defined)) continue;
    const GuestState held = holding.rests ? GuestState::kPaused : GuestState::kRunning;
    LostLease& guest =
        guests.emplace_back(item->as_lease(member_.id(), is_rescue ? GuestState::kStarting : held));
    guest.name = lease;
    guest.generation = holding.generation;
    guest.host_name = member_.as_holder(holding.generation).host_name;
    guest.image_disks = places_in(holding.image_disks);
    if (const Entry* const entry = member_.ledger().find(lease)) guest.pid = entry->pid;
    if (failed_unparks_.contains(lease)) guest.last_failure = failed_unparks_.at(lease);
    if (guest.state == GuestState::kLost)
      guest.last_failure = item->parked.is_an_arrivals() ? kEndedInItsMigration : kWasUnparked;
  }
  return guests;
}

std::vector<OpenRescue> LostLeases::rescues() const {
  std::vector<OpenRescue> open;
  for (const auto& [lease, rescue] : rescues_) {
    if (rescue.stage == (holdings_.contains(lease) ? Rescue::Stage::kOpen : Rescue::Stage::kEnded))
      open.push_back({lease, rescue.trial.generation});
  }
  return open;
}

}  // namespace tenure::wills
