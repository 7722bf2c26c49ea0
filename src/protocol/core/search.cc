#include "protocol/core/search.h"

#include "protocol/core/announcement.h"
#include "protocol/io/group_pages.h"
#include "protocol/roster/record_proof.h"
#include "protocol/roster/rings.h"
#include "protocol/trust/page_audit.h"

namespace tenure {
namespace {

constexpr int kMostLooks = 6;
constexpr Duration kLongestRest = 500ms;
// If every host of a fleet has so many rows in flight, the arrays' queues stay short enough for
// sweeps, and a search that meets one has read little in vain.
constexpr size_t kRowsInASlice = 2;
constexpr Duration kQueued = 10ms;
constexpr int kRoundTripsToASweep = 16;
// After this, a search takes each further slice as it finds it.
constexpr Duration kPatienceWithSweeps = 15s;
// A large fleet's roster knows few of the hosts whose areas would be read after the table.
constexpr size_t kMarginInALargeFleet = 8;
// An older head is likely to have changed, which would cost a second look.
constexpr Duration kHeadLasts = 10s;
// A grant must know of its last holder's verdict, to answer that host's will. Once an heir has
// written over the pages, only the board tells. So it first raises the table's flag, and waits.
constexpr Duration kHeirsWaitAtLeast = 1500ms;

void sort_and_unite(std::vector<HostId>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

void append(std::vector<HostId>& ids, std::span<const HostId> more) {
  ids.insert(ids.end(), more.begin(), more.end());
}

}  // namespace

Search::Search(Finder& finder, std::span<const Sought> sought, ReadOptions options)
    : finder_(finder),
      sought_(sought),
      options_(std::move(options)),
      sights_(sought.size(), Sight{std::vector<HostId>()}) {
  options_.takes_any_copy = true;
  if (!finder.uses_cache(rows_of(sought).count())) return;
  std::map<size_t, std::vector<Screen::Quarry>> rows;
  for (size_t i = 0; i < sought.size(); ++i)
    rows[row_of(sought[i].key)].push_back({sought[i], &sights_[i]});
  for (auto& [row, quarries] : rows)
    screens_.emplace_back(disks_, row, finder.open_groups(), std::move(quarries));
}

Task<Sights> Search::run(Announcement* claim) {
  claim_ = claim;
  if (early_) co_await read_early_.until([this] { return has_read_early_; });
  const Time began = scheduler_.now();
  const Generation orphaned = finder_.orphaned_before();
  const bool by_cache = co_await read_cache();
  if (claim != nullptr && claim->has_fallen()) co_return Sights();
  if (!by_cache) co_return std::vector(sought_.size(), Sight{.read_at = co_await read_table()});
  scheduler_.reached("search: by the cache");
  const Generation orphaned_now = finder_.orphaned_before();
  mend(scheduler_.defends("slow-search-mends-no-young-flag") ? std::min(orphaned, orphaned_now)
                                                             : orphaned_now);
  if (!is_hint() && scheduler_.now() > began + kHeirsWaitAtLeast)
    co_await roster_.read(layout_.board(), From::kWhole);
  co_await read_suspects();
  for (Sight& sight : sights_) {
    sight.read_at = is_hint() ? kLongAgo : began;
    sight.crowded = crowd_ > 0;
  }
  co_return std::move(sights_);
}

void Search::read_early(bool notes) {
  const bool head =
      (disks_.keeping_up() & ~finder_.head_.read_since(scheduler_.now() - kHeadLasts)).any();
  if (!screens_.empty() && (head || notes)) early_.emplace(read_ahead(head, notes)).start();
}

Task<> Search::read_ahead(bool head, bool notes) {
  const std::span screens = notes ? screens_ : std::span<Screen>();
  const bool too_early = notes && !scheduler_.defends("flags-after-claim");
  Ranges ranges = head ? layout_.head() : Ranges();
  for (const Screen& screen : screens) ranges.add(too_early ? screen.cells() : screen.notes());
  const Reading reading = co_await tenure::read(disks_, std::move(ranges), options_);
  if (head) finder_.learn_head(reading);
  for (Screen& screen : screens) screen.take_notes(reading);
  if (too_early) screens.front().take_flags(reading);
  has_notes_ = notes;
  has_read_early_ = true;
  read_early_.notify();
}

// Returns false if the table must be read after all.
Task<bool> Search::read_cache() {
  if (screens_.empty() || !finder_.uses_cache(screens_.size())) co_return false;
  for (const size_t place : places_in(disks_.cached()))
    eras_[place] = disks_[place].standing().era();
  if (!co_await read_rows() || !co_await read_open_groups()) {
    scheduler_.reached("search: gave the cache up");
    co_return false;
  }
  if (!scheduler_.defends("search-takes-floors")) co_return true;
  for (const Screen& screen : screens_) roster_.raise_floor(screen.floor());
  co_return true;
}

// Unset if too few of the disks that answered have had a voucher since the search began.
Task<std::optional<Reading>> Search::read(Ranges ranges) {
  Reading reading = co_await roster_.read(std::move(ranges), options_);
  options_.preferred = reading.answered();
  last_read_took_ = scheduler_.now() - reading.started();
  // One far disk is no sign of a crowd. A batch that went by slivers for its sake would wait for it
  // some thirty times.
  if ((far_disks() & reading.answered()).any())
    last_read_took_ = std::min(last_read_took_, disks_.latency());
  const DiskSet unbroken =
      disks_.where([this](size_t d) { return eras_[d] == disks_[d].standing().era(); });
  const bool counts = disks_.is_majority(reading.answered() & disks_.cached() & unbroken);
  if (!counts && !is_hint()) co_return std::nullopt;
  co_return reading;
}

DiskSet Search::far_disks() const {
  return scheduler_.defends("a-far-disk-is-no-crowd") ? disks_.laggards() : DiskSet();
}

// A large batch goes a slice at a time. The slices grow while the disks have no queue.
Task<bool> Search::read_rows() {
  const auto owes_note = [this](const Screen& screen) {
    return claim_ != nullptr && claim_->awaits_note(screen.row());
  };
  is_sliced_ =
      screens_.size() >= Publisher::kRowsOfALargeBatch && std::ranges::none_of(screens_, owes_note);
  const Time began = scheduler_.now();
  std::span slice = std::span(screens_).first(is_sliced_ ? kRowsInASlice : screens_.size());
  if (!co_await look(slice) || !co_await await_notes(slice)) co_return false;
  for (size_t done = slice.size(); done < screens_.size(); done += slice.size()) {
    const size_t rows = last_read_took_ > kQueued ? kRowsInASlice : 3 * slice.size();
    slice = std::span(screens_).subspan(done, std::min(rows, screens_.size() - done));
    scheduler_.reached("search: read a further slice");
    std::vector<Screen*> unread;
    for (Screen& screen : slice) {
      if (const auto own = group_to_read_whole()) screen.leave_out(*own);
      unread.push_back(&screen);
    }
    if (!co_await read_cells(std::move(unread))) co_return false;
    if (scheduler_.now() < began + kPatienceWithSweeps && !co_await await_notes(slice))
      co_return false;
  }
  co_return true;
}

Task<bool> Search::read_cells(std::vector<Screen*> screens) {
  Ranges ranges;
  for (const Screen* screen : screens) ranges.add(screen->cells());
  const std::optional<Reading> reading = co_await read(std::move(ranges));
  if (!reading) co_return false;
  for (Screen* screen : screens) {
    screen->take_notes(*reading);
    screen->take_flags(*reading);
  }
  co_return true;
}

// Reads the head, those rows' flags, and the pages that are known to be needed, in one round trip.
Task<bool> Search::look(std::span<Screen> screens) {
  for (int looks = 0; looks < kMostLooks; ++looks) {
    // A later note may leave out a host whose pages came only after the rows were read.
    const Head assumed = finder_.head_;
    const bool has_notes = std::exchange(has_notes_, false);
    const bool reads_board = !is_hint() && finder_.head_changed_ > finder_.board_read_ &&
                             scheduler_.defends("new-table-flag-reads-board");
    Ranges ranges = reads_board ? layout_.board() : Ranges();
    ranges.add(layout_.marks_and_head());
    for (Screen& screen : screens) {
      if (looks > 0) screen.begin_again();
      if (const auto own = group_to_read_whole()) screen.leave_out(*own);
      Screen::Groups groups = screen.matching();
      if (claim_ != nullptr && claim_->awaits_note(screen.row()))
        groups.push_back(layout_.group_of(finder_.member_->id()));
      std::ranges::sort(groups);
      for (const uint32_t group : groups) add_group_pages(ranges, layout_, screen.row(), group);
    }
    for (const Screen& screen : screens) ranges.add(has_notes ? screen.flags() : screen.cells());
    const std::optional<Reading> reading = co_await read(std::move(ranges));
    if (!reading) co_return false;
    if (reads_board) finder_.board_read_ = reading->started();
    if (claim_ != nullptr) claim_->show(*reading);
    finder_.learn_head(*reading);
    if ((claim_ != nullptr && claim_->has_fallen()) || roster_.size() != open_ids_) break;
    for (Screen& screen : screens) {
      if (!has_notes) screen.take_notes(*reading);
      screen.take_flags(*reading);
    }
    const bool is_strict = !is_hint() && scheduler_.defends("table-note-first");
    const auto ids = (is_strict ? assumed : finder_.head_).unpaged(*reading, open_ids_);
    if (ids || !scheduler_.defends("head-after-claim")) {
      unpaged_ = ids.value_or(unpaged_);
      take_pages(*reading);
      co_return true;
    }
    scheduler_.reached("search: the head had changed");
    const DiskSet stale = finder_.head_.stale_in(*reading);
    const SectorNo flag = layout_.table_flag();
    const DiskSet orphaned = stale & disks_.where([&](size_t d) {
      return !reading->intact(flag)[d] ||
             decode_flag(reading->copy(d, flag)).date <= finder_.orphaned_before();
    });
    for (const size_t place : places_in(finder_.mends() ? orphaned : DiskSet()))
      finder_.member_->cells().mend_table(place);
    if (orphaned.any()) break;
    if (stale.any()) co_await rest(looks);
  }
  co_return false;
}

// A claimant's own names make its group's note match in every row. For a large batch, that group's
// records are one request where its pages would be dozens.
std::optional<uint32_t> Search::group_to_read_whole() const {
  if (claim_ == nullptr || screens_.size() < Publisher::kRowsOfALargeBatch) return std::nullopt;
  const uint32_t own = layout_.group_of(finder_.member_->id());
  return layout_.last_in(own) <= open_ids_ ? std::optional(own) : std::nullopt;
}

// In a crowd, the stale groups' notes are on their way, and cost less to read than their pages.
Task<bool> Search::await_notes(std::span<Screen> screens) {
  for (const Screen& screen : screens)
    crowd_ +=
        static_cast<double>(screen.awaiting_notes(finder_.orphaned_before())) / screens_.size();
  for (int looks = 0; looks < kMostLooks; ++looks) {
    const bool is_swept = meets_a_sweep(screens);
    std::vector<Screen*> crowded;
    for (Screen& screen : screens) {
      const size_t cheaper_to_read = std::max(screen.cells().count / Grouping().group_size, 1U);
      if (is_swept || screen.awaiting_notes(finder_.orphaned_before()) > cheaper_to_read)
        crowded.push_back(&screen);
    }
    if (crowded.empty()) break;
    scheduler_.reached("search: looked again for notes");
    co_await rest(looks);
    if (!co_await read_cells(std::move(crowded))) co_return false;
  }
  co_return true;
}

// A sweep takes many round trips, and reaches each disk at another time. Batches that went on
// meanwhile would keep it waiting for seconds, and all read that group's pages in every row.
bool Search::meets_a_sweep(std::span<const Screen> screens) const {
  if (!is_sliced_ || !scheduler_.defends("batch-lets-a-sweep-finish")) return false;
  Generation since = finder_.orphaned_before();
  since -= std::min<Generation>(since, (kRoundTripsToASweep * last_read_took_).count());
  for (uint32_t group = 0; group <= layout_.group_of(open_ids_); ++group) {
    const auto awaits = [&](const Screen& screen) {
      return screen.awaits_a_note(group, since, ~far_disks());
    };
    if (std::ranges::all_of(screens, awaits)) return true;
  }
  return false;
}

Task<> Search::rest(int looks) {
  const Duration round_trip = std::max(disks_.latency(), is_sliced_ ? last_read_took_ : 0us);
  co_await scheduler_.sleep(std::min((2 << looks) * round_trip, kLongestRest));
}

Task<bool> Search::read_open_groups() {
  Ranges ranges;
  for (const Screen& screen : screens_) {
    for (const uint32_t group : screen.open())
      add_group_pages(ranges, layout_, screen.row(), group);
  }
  if (ranges.size() == 0) co_return true;
  const bool is_unsure = claim_ != nullptr && open_ids_ > Publisher::kMostIdsInACheapTable;
  const size_t cost = cost_of(ranges) / (is_unsure ? kMarginInALargeFleet : 1);
  if (finder_.table_costs_less(cost, screens_.size())) co_return false;
  std::optional<Reading> reading = co_await read(std::move(ranges));
  if (reading) take_pages(std::move(*reading));
  co_return reading.has_value();
}

// A claimant knows its own entries, but only its record speaks for its ID's earlier holders.
void Search::take_pages(Reading reading) {
  std::optional<std::pair<HostId, Incarnation>> self;
  if (claim_ != nullptr && finder_.member_->inherited().empty())
    self = {finder_.member_->id(), finder_.member_->incarnation()};
  for (Screen& screen : screens_) screen.take_pages(reading, self);
  const auto has_suspects = [](const Sight& sight) { return !sight.suspects->empty(); };
  if (std::ranges::any_of(sights_, has_suspects)) pages_.push_back(std::move(reading));
}

// A flag that has only grown old since this search read it is likely to have its note by now.
void Search::mend(Generation orphaned_before) {
  if (!finder_.mends()) return;
  for (const Screen& screen : screens_) {
    for (const uint32_t group : screen.groups_read()) {
      for (const size_t place : places_in(screen.worth_refreshing(group, orphaned_before)))
        finder_.member_->cells().mend(place, screen.row(), group);
    }
  }
}

// A disk can lose a dead holder's page with no sign but this host's own memory:
//
//   The holder                              This host
//   is granted, on disks A and B            reads its record from B, and waits
//   dies with a write in flight
//               B is rolled back, and breaks no connection
//                                           searches B and C, where no page has the lease
//
// It must still wait for that write. So whoever the roster shows to have had it is a suspect.
void Search::recall_dead_holders() {
  constexpr std::array kHoldings{EntryState::kHeld, EntryState::kClaiming, EntryState::kSharing,
                                 EntryState::kClaimingShare};
  for (HostId id = 1; id <= roster_.size(); ++id) {
    const Record& record = roster_.record(id);
    if (record.stamp.epoch == 0 || roster_.in_use(id) || roster_.drained(id) == disks_.all())
      continue;
    for (size_t i = 0; i < sought_.size(); ++i) {
      const auto shows = [&](EntryState state) {
        return record.filter.matches(Filter::positions(sought_[i].key, state));
      };
      if (std::ranges::any_of(kHoldings, shows)) sights_[i].suspects->push_back(id);
    }
  }
}

// No page speaks for an ID that is unpaged, or whose pages or record too few disks have.
Task<> Search::read_suspects() {
  if (scheduler_.defends("search-recalls-the-dead")) recall_dead_holders();
  std::vector<HostId> proved;
  for (;;) {
    // The notices that are read can tell of more of those.
    std::vector<HostId> always = unpaged_;
    if (const auto own = group_to_read_whole();
        own && scheduler_.defends("batch-suspects-its-group")) {
      for (HostId id = layout_.first_in(*own); id <= layout_.last_in(*own); ++id)
        always.push_back(id);
    }
    append(always, posted_laggards(roster_));
    append(always, roster_.hidden().ids());
    std::vector<HostId> ids;
    for (Sight& sight : sights_) {
      append(*sight.suspects, always);
      sort_and_unite(*sight.suspects);
      std::ranges::set_difference(*sight.suspects, proved, std::back_inserter(ids));
    }
    if (ids.empty()) break;
    sort_and_unite(ids);
    co_await read_records(ids);
    append(proved, ids);
    sort_and_unite(proved);
  }
  for (size_t i = 0; i < sought_.size(); ++i) {
    for (const Reading& reading : pages_)
      finder_.pages_.learn(reading, row_of(sought_[i].key), *sights_[i].suspects);
  }
}

Task<> Search::read_records(std::span<const HostId> ids) {
  Ranges ranges;
  add_records(add_notices(ranges, layout_, ids), layout_, ids);
  if (ids.size() > kRequestCost && cost_of(ranges) > cost_of(layout_.table()))
    ranges = layout_.table();
  if (is_hint()) {
    co_await roster_.read(std::move(ranges), options_);
  } else {
    co_await prove_records(disks_, roster_, std::move(ranges), options_.preferred);
  }
}

Task<Time> Search::read_table() {
  if (is_hint()) {
    co_await roster_.read(layout_.table(), options_);
    co_return kLongAgo;
  }
  finder_.board_read_ =
      co_await prove_records(disks_, roster_, layout_.table(), options_.preferred);
  co_return finder_.board_read_;
}

}  // namespace tenure
