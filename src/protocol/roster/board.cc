#include "protocol/roster/board.h"

#include <algorithm>

#include "protocol/layout/cell.h"

namespace tenure {
namespace {

bool covers(const NoticePage& page, const NoticePage& losses) {
  return std::ranges::equal(page, losses, [](const Notice& notice, const Notice& loss) {
    return notice.claimed >= loss.claimed && notice.highest >= loss.highest;
  });
}

}  // namespace

Board::Board(Disks& disks, std::function<void(HostId)> on_news)
    : disks_(disks),
      on_news_(std::move(on_news)),
      pages_(page_of(disks.layout().host_ids) + 2),
      retired_at_(pages_.size() * Layout::kNoticesPerPage + 1, kLongAgo) {
  ids_open_on_.fill(disks.layout().ungated_ids());
  if (disks.step().is_taken()) marks_ = {.level = kFeatureLevel, .step = disks.step()};
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(write_due(place)); });
}

bool Board::learn(HostId id, const Notice& notice) {
  Notice& known = pages_[page_of(id)].notices[Layout::place_in_notice_page(id)];
  const Notice before = known;
  known.merge(notice);
  if (!known.has_the_verdict_of(before)) retired_at_[id] = disks_.scheduler().now();
  highest_ = std::max(highest_, known.highest);
  if (known == before) return false;
  if (known.laggard && id <= disks_.layout().host_ids) laggards_.insert(id);
  if (known.retired != 0 && !known.saw_every_grant) {
    doubted_.insert(id);
  } else {
    doubted_.erase(id);
  }
  on_news_(id);
  return true;
}

uint32_t Board::tally_of_laggards() const {
  uint32_t tally = 0;
  for (const HostId id : laggards_) tally += 1 + (*this)[id].retired;
  return tally;
}

void Board::absorb(const Reading& reading) {
  if (reading.contains(disks_.layout().marks())) absorb_marks(reading);
  if (disks_.layout().gated_ids > 0 && reading.ranges().covers(disks_.layout().head()))
    absorb_gates(reading);
  const Range notices = disks_.layout().notices(1, disks_.layout().open_ids());
  for (const Range range : reading.ranges()) {
    const SectorNo first = std::max(range.first, notices.first);
    for (SectorNo end = std::min(range.end(), notices.end()); end > first; --end)
      absorb_page(reading, notices.end() - end);
  }
}

void Board::absorb_gates(const Reading& reading) {
  const Layout& layout = disks_.layout();
  const auto showing = [&](uint32_t gate) {
    return reading.at_least(layout.gate(gate), kOpenGate);
  };
  for (uint32_t gate = 0; gate < Layout::kGates; ++gate) {
    if (showing(gate).any()) disks_.note_open_gate(gate);
  }
  for (const size_t place : places_in(reading.answered())) {
    HostId& open = ids_open_on_[place] = layout.ungated_ids();
    while (open < layout.open_ids() && showing(layout.gate_of(open + 1))[place])
      open = layout.last_behind(layout.gate_of(open + 1));
    gates_.lacking[place] =
        open < layout.open_ids() && disks_.scheduler().defends("gates-are-mended");
  }
}

void Board::open_gate(uint32_t gate) {
  disks_.note_open_gate(gate);
  make_due(gates_, disks_.all());
}

void Board::absorb_page(const Reading& reading, size_t index) {
  const SectorNo sector = sector_of(index);
  Page& page = pages_[index];
  std::array<std::optional<NoticePage>, kMaxDisks> copies;

  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!reading.intact(sector)[place]) continue;
    const NoticePage& copy = copies[place].emplace(decode_notices(reading.copy(place, sector)));
    if (copy == page.notices) continue;
    if (disks_.scheduler().defends("verdicts-carry-the-queue"))
      disks_.note_queue(decode_deepest_queue(reading.copy(place, sector)));
    for (size_t i = 0; i < copy.size(); ++i) learn(index * copy.size() + i + 1, copy[i]);
  }
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!reading.answered()[place]) continue;
    page.lacking[place] = copies[place] != page.notices;
    page.lacking_losses[place] = !covers(copies[place].value_or(NoticePage()), page.losses);
  }
}

void Board::absorb_marks(const Reading& reading) {
  const SectorNo sector = disks_.layout().marks();
  std::array<std::optional<Marks>, kMaxDisks> copies;
  Marks found;
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!reading.intact(sector)[place]) continue;
    found.merge(copies[place].emplace(decode_marks(reading.copy(place, sector))));
  }
  learn(found);
  for (const size_t place : places_in(disks_.usable())) hear_of(Step(disks_[place].label().step));
  marks_seen_on_ |= reading.answered();
  marks_read_ = disks_.scheduler().now();
  for (size_t place = 0; place < disks_.size(); ++place) {
    // Their authors repeat these, and nothing is lost with them.
    if (std::optional<Marks>& copy = copies[place]) {
      copy->compared = marks_.compared;
      skipped_on_[place] = std::exchange(copy->skipped, marks_.skipped);
      copy->no_leave = marks_.no_leave;
      copy->checker = marks_.checker;
      copy->auditor = marks_.auditor;
      copy->summons = marks_.summons;
    }
    if (reading.answered()[place]) pages_.back().lacking[place] = copies[place] != marks_;
  }
}

void Board::learn(const Marks& marks) {
  const Marks before = marks_;
  marks_.merge(marks);
  if (marks_.setting != before.setting) disks_.adopt(marks_.setting);
  disks_.adopt(marks_.limit);
  if (const Step& step = marks_.step; step.follows(before.step)) {
    heard_a_step_.notify();
    if (!joined_ && step.follows(disks_.step()) && step.fits(disks_.cluster().disks) &&
        disks_.scheduler().defends("a-joiner-follows-steps"))
      follow_at_once(step);
  }
  for (size_t place = 0; place < disks_.size(); ++place) {
    uint32_t& newest = marks_.copies[place];
    if (disks_[place].session() != 0) newest = std::max(newest, disks_[place].label().copy);
    disks_[place].note_copies(newest, marks_.admitted[place]);
    // The loss may have broken no connection of ours.
    if (marks_seen_on_.any() && marks_.lost[place] > before.lost[place])
      disks_[place].restart_session();
    disks_[place].standing().set_stale(marks_.stale(place) && disks_.all()[place]);
  }
  disks_.set_gone(disks_.where([this](size_t d) { return marks_.gone(d); }));
}

// A host that has missed a joint step may have audited only the disks of the other side.
void Board::follow_at_once(const Step& step) {
  const size_t formatted = disks_.cluster().disks;
  const Step own = disks_.step();
  disks_.adopt(step);
  const bool was_in_use = own.is_joint() && step.is_within_a_notch_of(own, formatted);
  if (was_in_use || step.side(formatted) == own.side(formatted)) return;
  for (const size_t place : places_in(disks_.usable())) disks_[place].restart_session();
}

// A daemon of an earlier level knows of no steps, and must not join.
void Board::hear_of(const Step& step) {
  if (step.follows(marks_.step)) learn(Marks{.level = kFeatureLevel, .step = step});
}

void Board::set_armed(bool armed) {
  armed_ = armed;
  for (size_t place = 0; place < disks_.size(); ++place) disks_[place].set_armed(armed);
  if (armed) return mend();
  for (size_t index = 0; index + 1 < pages_.size(); ++index)
    pages_[index].lacking |= std::exchange(pages_[index].due, {});
  gates_.lacking |= std::exchange(gates_.due, {});
  due_ = pages_.back().due;
}

void Board::note_joined() {
  joined_ = true;
  set_armed(true);
}

void Board::note_loss(HostId id, const Notice& notice) {
  Page& page = pages_[page_of(id)];
  const Notice before = loss(id);
  page.losses[Layout::place_in_notice_page(id)].merge(notice);
  if (loss(id) != before) page.lacking_losses = disks_.all();
}

void Board::drop_loss(HostId id) {
  Page& page = pages_[page_of(id)];
  page.losses[Layout::place_in_notice_page(id)] = {};
  if (page.losses == NoticePage()) page.lacking_losses.reset();
}

bool Board::owes_a_loss() const {
  return std::ranges::any_of(
      pages_, [this](const Page& page) { return !disks_.is_majority(~page.lacking_losses); });
}

void Board::post(HostId id, const Notice& notice) {
  learn(id, notice);
  make_due(pages_[page_of(id)], disks_.all());
}

void Board::post(const Marks& marks) {
  learn(marks);
  make_due(pages_.back(), disks_.all());
}

void Board::make_due(Page& page, DiskSet places) {
  if (!armed_ && &page != &pages_.back()) {
    page.lacking |= places;
    return;
  }
  page.due |= places;
  due_ |= places;
  posted_.notify();
}

bool Board::lacking(size_t place) const {
  return gates_.lacking[place] ||
         std::ranges::any_of(pages_, [&](const Page& page) { return page.lacking[place]; });
}

void Board::mend(size_t part, size_t parts) {
  if (gates_.lacking.any()) make_due(gates_, gates_.lacking);
  for (size_t index = part % parts; index < pages_.size(); index += parts) {
    if (Page& page = pages_[index]; page.lacking.any()) make_due(page, page.lacking);
  }
}

SectorNo Board::sector_of(size_t index) const {
  const Layout& layout = disks_.layout();
  return index + 1 < pages_.size() ? layout.notice_page(1) - index : layout.marks();
}

std::vector<Extent> Board::take_due(size_t place) {
  std::vector<Extent> extents;
  if (gates_.due[place]) {
    gates_.due[place] = gates_.lacking[place] = false;
    const Range gates = disks_.layout().open_gates();
    ExtentBuilder out(disks_.cluster().id, gates.first);
    for (uint32_t left = gates.count; left > 0; --left) encode_open_gate(out);
    extents.push_back(out.finish());
  }
  for (size_t index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (!page.due[place]) continue;
    page.due[place] = page.lacking[place] = page.lacking_losses[place] = false;
    if (&page == &pages_.back() && !marks_seen_on_[place]) {
      page.lacking[place] = true;
      continue;
    }
    ExtentBuilder out(disks_.cluster().id, sector_of(index));
    if (&page == &pages_.back()) {
      encode_marks(marks_, out);
    } else {
      encode_notices(page.notices, out);
      encode_deepest_queue(disks_.deepest_queue(), out);
    }
    extents.push_back(out.finish());
  }
  due_[place] = false;
  return extents;
}

// A daemon that has just resumed would otherwise wipe out marks that it has not seen.
Task<> Board::read_marks(size_t place) {
  const Range sector{disks_.layout().marks()};
  Reading reading(disks_.cluster(), sector, disks_.scheduler().now());
  if (Buffer found = co_await disks_[place].read(sector, Lane::kUrgent)) {
    reading.add(place, std::move(found));
    absorb_marks(reading);
  }
}

// A write that fails is not retried: the next look at the page shows whether it is still needed.
Task<> Board::write_due(size_t place) {
  Link& link = disks_[place];
  const Range pages = Range::between(sector_of(pages_.size() - 2), disks_.layout().marks() + 1);
  for (;;) {
    co_await posted_.until([&] { return due_[place]; });
    // A write that stuck in a silent disk would keep a host with no ID from disarming.
    co_await disks_.changed().until(
        [&] { return link.may_write(pages) && (joined_ || !link.trouble()); });
    // So would one to a disk that answers only reads. A probe that sticks there does not.
    if (armed_ && !joined_) {
      co_await link.write(make_probes(disks_.scheduler(), Layout::scratch(), 1), Lane::kUrgent,
                          Link::Contents::kSame);
    }
    if (pages_.back().due[place] && !marks_seen_on_[place]) co_await read_marks(place);
    // The pages are encoded after the wait for a turn, as a late one could hide more.
    co_await link.queue().admit(Lane::kUrgent);
    if (due_[place]) co_await link.write(take_due(place), Lane::kUrgent);
  }
}

}  // namespace tenure
