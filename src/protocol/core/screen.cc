#include "protocol/core/screen.h"

#include "protocol/io/group_pages.h"

namespace tenure {
namespace {

using Role = Slot::Role;

constexpr std::array kRolesOfEntries{Role::kAny, Role::kReader, Role::kInLine};

bool seeks(const Sought& sought, Role role) {
  return role == Role::kAny || (role == Role::kReader && sought.readers) ||
         (role == Role::kInLine && sought.waiters);
}

}  // namespace

bool Screen::Cell::is_fresh() const {
  const auto has_its_nonce = [this](const auto& one) { return one && one->nonce == note->nonce; };
  return note && (has_its_nonce(flag) || has_its_nonce(earlier_flag));
}

bool Screen::Group::matches() const {
  return std::ranges::any_of(cells, [](const Cell& one) { return one.note && one.note->matches; });
}

bool Screen::Group::awaits_note(size_t place, Generation since) const {
  const std::optional<Flag>& flag = cells[place].flag;
  return is_open && !passed_on[place] && flag && flag->date > since && !matches();
}

Screen::Screen(const Disks& disks, size_t row, uint32_t groups, std::vector<Quarry> quarries)
    : scheduler_(disks.scheduler()),
      layout_(disks.layout()),
      row_(row),
      quarries_(std::move(quarries)),
      groups_(groups) {}

bool Screen::matches(const Note& note) const {
  return std::ranges::any_of(quarries_, [&](const Quarry& quarry) {
    return std::ranges::any_of(kRolesOfEntries, [&](Role role) {
      return seeks(quarry.sought, role) && note.matches(Slot::key_of(quarry.sought.key, role));
    });
  });
}

void Screen::take_notes(const Reading& reading) {
  const bool heeds_damage = scheduler_.defends("bad-cell-is-stale");
  for (const size_t place : places_in(reading.answered())) {
    for (uint32_t group = 0; group < size(); ++group) {
      const SectorNo sector = layout_.note(row_, group);
      const bool is_intact = reading.intact(sector)[place];
      if (!groups_[group].is_open || (!is_intact && heeds_damage)) continue;
      const Note note = is_intact ? decode_note(reading.copy(place, sector)) : Note();
      groups_[group].cells[place].note = {note.nonce, note.floor, matches(note)};
      for (const auto& [sought, sight] : quarries_) {
        sight->watched |= note.matches(Slot::key_of(sought.key, Role::kWatcher));
        sight->awaited |= note.matches(Slot::key_of(sought.key, Role::kInLine));
      }
    }
  }
}

void Screen::take_flags(const Reading& reading) {
  const bool heeds_damage = scheduler_.defends("bad-cell-is-stale");
  answered_ = reading.answered();
  const std::vector<uint32_t> places = places_in(answered_);
  for (uint32_t number = 0; number < size(); ++number) {
    Group& group = groups_[number];
    if (!group.is_open) continue;
    const SectorNo sector = layout_.flag(row_, number);
    for (const size_t place : places) {
      Cell& cell = group.cells[place];
      cell.earlier_flag = std::exchange(cell.flag, std::nullopt);
      if (!heeds_damage) cell.flag = Flag();
      if (reading.intact(sector)[place]) cell.flag = decode_flag(reading.copy(place, sector));
      if (!cell.is_fresh() || cell.note->matches) continue;
      group.passed_on.set(place);
      floor_ = std::max(floor_, cell.note->floor);
    }
    group.is_open = (answered_ & ~group.passed_on).any();
  }
}

void Screen::take_pages(const Reading& reading,
                        std::optional<std::pair<HostId, Incarnation>> spared) {
  const std::vector<uint32_t> places = places_in(reading.answered());
  for (const uint32_t number : open()) {
    if (!reading.ranges().covers(layout_.pages(row_, number)) ||
        !reading.ranges().covers(records_of_group(layout_, number)))
      continue;
    std::vector<std::optional<Page>> pages;
    for (HostId id = layout_.first_in(number); id <= layout_.last_in(number); ++id) {
      for (const size_t place : places) {
        const auto is_the_same = [&](SectorNo sector) {
          return std::ranges::equal(reading.copy(place, sector), reading.copy(places[0], sector));
        };
        if (place != places[0] && is_the_same(layout_.page(id, row_)) &&
            is_the_same(layout_.record(id)))
          continue;
        const std::optional<Page>& page =
            pages.emplace_back(sound_page(scheduler_, layout_, reading, reading, place, id, row_));
        if (!page || spared != std::pair(id, page->stamp.incarnation())) search_page(id, page);
      }
    }
    Group& group = groups_[number];
    group.is_open = false;
    group.may_match = group.matches() && matches(Note::of(0, pages));
    read_.push_back(number);
  }
}

void Screen::search_page(HostId id, const std::optional<Page>& page) {
  if (page) floor_ = std::max(floor_, page->floor);
  for (const auto& [sought, sight] : quarries_) {
    bool shows = !page && scheduler_.defends("bad-page-matches");
    for (const Slot slot : page ? page->slots_of(sought.key) : std::span<const Slot>()) {
      shows |= seeks(sought, slot.role());
      sight->watched |= slot.role() == Role::kWatcher;
      sight->awaited |= slot.role() == Role::kInLine;
    }
    if (shows) sight->suspects->push_back(id);
  }
}

void Screen::begin_again() {
  for (Group& group : groups_) {
    for (Cell& cell : group.cells) cell = {cell.note};
    group = {group.cells};
  }
  read_.clear();
}

Screen::Groups Screen::open() const {
  Groups open;
  for (uint32_t group = 0; group < size(); ++group) {
    if (groups_[group].is_open) open.push_back(group);
  }
  return open;
}

Screen::Groups Screen::matching() const {
  Groups groups = open();
  std::erase_if(groups, [this](uint32_t group) { return !groups_[group].matches(); });
  return groups;
}

// Notes take longest to reach a far disk, which says nothing of how crowded the row is.
size_t Screen::awaiting_notes(Generation since) const {
  size_t least = size();
  for (const size_t place : places_in(answered_)) {
    const auto awaits = [&](const Group& group) { return group.awaits_note(place, since); };
    least = std::min<size_t>(least, std::ranges::count_if(groups_, awaits));
  }
  return least;
}

bool Screen::awaits_a_note(uint32_t group, Generation since, DiskSet disks) const {
  return std::ranges::any_of(places_in(answered_ & disks),
                             [&](size_t d) { return groups_[group].awaits_note(d, since); });
}

DiskSet Screen::worth_refreshing(uint32_t group, Generation since) const {
  DiskSet disks;
  for (const size_t place : places_in(answered_)) {
    const Cell& cell = groups_[group].cells[place];
    disks[place] = cell.is_fresh() ? cell.note->matches && !groups_[group].may_match
                                   : !cell.flag || cell.flag->date <= since;
  }
  return disks;
}

}  // namespace tenure
