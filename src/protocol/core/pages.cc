#include "protocol/core/pages.h"

#include <algorithm>
#include <deque>

namespace tenure {
namespace {

constexpr HostId kIdsInAPiece = 360;
constexpr size_t kPiecesAtOnce = 12;
// A few milliseconds' work.
constexpr size_t kMatchesInATurn = 30'000;
constexpr Duration kSweepEvery = 1s;

}  // namespace

Pages::Pages(Disks& disks, const Roster& roster, uint64_t salt)
    : disks_(disks), roster_(roster), next_disk_(salt) {
  tasks_.spawn(keep_forgetting());
}

const Page* Pages::find(HostId id, size_t row) const {
  const std::optional<Stamp> named = roster_.record(id).page_stamp(row);
  const auto found = named ? rows_[row].find(id) : rows_[row].end();
  if (found == rows_[row].end()) return nullptr;
  const auto& [as_of, page] = found->second;
  if (as_of.incarnation() != named->incarnation()) return nullptr;
  if (as_of < *named && scheduler_.defends("page-is-as-new-as-its-record")) return nullptr;
  used_.set(row);
  return &page;
}

bool Pages::lacks(HostId id, size_t row) const {
  return roster_.record(id).page_stamp(row) && find(id, row) == nullptr;
}

// A page that is newer than the record may have dropped an entry whose generation only its own
// floor covers. That host stays a suspect, and Areas::read brings the floor.
bool Pages::rules_out(HostId id, const LeaseKey& key, EntryState state) const {
  const Page* page = find(id, row_of(key));
  if (page == nullptr || page->may_show(key, state)) return false;
  return page->stamp <= roster_.record(id).stamp || !scheduler_.defends("newer-page-has-a-floor");
}

bool Pages::may_show(HostId id, const LeaseKey& key, EntryState state) const {
  return roster_.filters().matches(id, Filter::positions(key, state)) && !rules_out(id, key, state);
}

std::vector<HostId> Pages::showing(const LeaseKey& key, std::span<const EntryState> states,
                                   const Sight& sight) const {
  std::vector<HostId> ids;
  if (sight.suspects) {
    std::ranges::copy_if(*sight.suspects, std::back_inserter(ids), [&](HostId id) {
      return std::ranges::any_of(states, [&](EntryState one) { return may_show(id, key, one); });
    });
    return ids;
  }
  for (const EntryState state : states) {
    const std::vector<HostId> matches = roster_.filters().matches(Filter::positions(key, state));
    matches_ += matches.size();
    std::ranges::remove_copy_if(matches, std::back_inserter(ids),
                                [&](HostId id) { return rules_out(id, key, state); });
  }
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

// Any sleep lets the event loop deliver the disks' answers, and run the timers that are due.
Task<> Pages::await_turn() {
  while (matches_ > kMatchesInATurn && scheduler_.defends("batch-leaves-time-for-pulses")) {
    const uint64_t turn = turns_;
    co_await scheduler_.sleep(1us);
    if (turn != turns_) continue;
    scheduler_.reached("pages: left time for pulses");
    ++turns_;
    matches_ = 0;
  }
}

Pages::IdsByRow Pages::by_row(const Wanted& wanted) {
  IdsByRow ids;
  for (const auto& [id, rows] : wanted) {
    for (uint64_t bits = rows.to_ullong(); bits != 0; bits &= bits - 1)
      ids[std::countr_zero(bits)].push_back(id);
  }
  return ids;
}

Ranges Pages::ranges_of(size_t row, std::span<const HostId> ids) const {
  Ranges ranges;
  for (size_t i = 0; i < ids.size(); ++i) {
    const bool is_near = i > 0 && ids[i] - ids[i - 1] <= kRequestCost;
    const HostId from = is_near ? ids[i - 1] : ids[i];
    ranges.add({disks_.layout().page(from, row), ids[i] - from + 1});
  }
  return ranges;
}

size_t Pages::cost_of(const Wanted& wanted) const {
  size_t cost = 0;
  for (const std::vector<HostId>& ids : by_row(wanted)) cost += tenure::cost_of(ranges_of(0, ids));
  return cost;
}

// A long row is read in pieces, which the disks take by turns.
Task<> Pages::read(Wanted wanted) {
  std::deque<std::pair<size_t, std::vector<HostId>>> pieces;
  const IdsByRow ids = by_row(wanted);
  for (size_t row = 0; row < Layout::kRows; ++row) {
    for (auto first = ids[row].begin(); first != ids[row].end();) {
      const auto end = std::lower_bound(first, ids[row].end(), *first + kIdsInAPiece);
      pieces.emplace_back(row, std::vector(std::exchange(first, end), end));
    }
  }
  const auto take_pieces = [&]() -> Task<> {
    while (!pieces.empty()) {
      auto [row, piece] = std::move(pieces.front());
      pieces.pop_front();
      co_await read_piece(row, std::move(piece), disks_.by_turns(next_disk_++));
    }
  };
  std::vector<Task<>> readers;
  std::ranges::generate_n(std::back_inserter(readers), std::min(kPiecesAtOnce, pieces.size()),
                          std::ref(take_pieces));
  co_await run_together(scheduler_, std::move(readers));
}

Task<> Pages::read_piece(size_t row, std::vector<HostId> ids, DiskSet preferred) {
  const auto copy_in = [&](const Reading& reading, HostId id) {
    return reading.newest(disks_.layout().page(id, row), roster_.record(id).stamp.incarnation());
  };
  for (const From from : {From::kOne, From::kMajority}) {
    ReadOptions options(from, Lane::kBallot, preferred);
    options.enough = [&](const Reading& reading) {
      return std::ranges::all_of(ids, [&](HostId id) {
        const std::optional<SectorView> copy = copy_in(reading, id);
        return copy && stamp_of(*copy) >= roster_.record(id).page_stamp(row);
      });
    };
    const Reading reading = co_await tenure::read(disks_, ranges_of(row, ids), options);
    learn(reading, row, ids);
    std::erase_if(ids, [&](HostId id) { return !lacks(id, row); });
    if (ids.empty()) break;
    scheduler_.reached("pages: a copy was behind its record");
  }
}

void Pages::learn(const Reading& reading, size_t row, std::span<const HostId> ids) {
  for (const HostId id : ids) {
    const SectorNo sector = disks_.layout().page(id, row);
    if (!reading.contains(sector) || !roster_.record(id).page_stamp(row)) continue;
    const std::optional<SectorView> copy = reading.newest(sector, roster_.incarnation(id));
    if (copy && (lacks(id, row) || stamp_of(*copy) > rows_[row][id].as_of))
      learn(id, row, stamp_of(*copy), decode_page(*copy));
  }
}

void Pages::learn(HostId id, size_t row, Stamp as_of, Page page) {
  rows_[row][id] = {as_of, std::move(page)};
  used_.set(row);
  learned_.notify();
}

Task<> Pages::keep_forgetting() {
  const auto has_any = [this] {
    return std::ranges::any_of(rows_, [](const auto& row) { return !row.empty(); });
  };
  for (;;) {
    co_await learned_.until(has_any);
    used_.reset();
    co_await scheduler_.sleep(kSweepEvery);
    for (const Rows pinned : pins_) used_ |= pinned;
    for (size_t row = 0; row < Layout::kRows; ++row) {
      if (!used_[row]) rows_[row] = std::unordered_map<HostId, Known>();
    }
  }
}

}  // namespace tenure
