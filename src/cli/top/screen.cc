#include "cli/top/screen.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/printable.h"
#include "cli/guests/guest_view.h"

namespace tenure::cli {
namespace {

using Lines = std::vector<ScreenLine>;

struct Mark {
  char letter;
  const char* word;
  Tone tone;
};
// The worst first. A host has the first that fits it.
constexpr std::array<Mark, 8> kMarks{{{'X', "dead", Tone::kBad},
                                      {'L', "late", Tone::kBad},
                                      {'D', "short of a disk", Tone::kWarning},
                                      {'S', "slow", Tone::kWarning},
                                      {'!', "with guests at risk", Tone::kWarning},
                                      {'c', "cordoned", Tone::kPlain},
                                      {'-', "left", Tone::kPlain},
                                      {'.', "ok", Tone::kGood}}};
constexpr size_t kMarksWithNames = 4;
constexpr size_t kMostNamed = 12;
constexpr size_t kLeastGuestRows = 4;
constexpr size_t kLeastToWrap = 80;  // These two are in columns.
constexpr size_t kLeastForAllFacts = 120;

struct Cell {
  const Status::Host* host;
  size_t mark;
};

// One for each name, in order. A host that has come back may have left a dead ID behind.
std::vector<Cell> cells_of(const FleetLook& look) {
  const Status& status = *look.status;
  std::vector<bool> has_risks(status.host_ids + 1);
  for (const Guest& guest : look.guests ? look.guests->guests : std::span<const Guest>()) {
    if (guest.is_at_risk() && guest.lease->host_id < has_risks.size())
      has_risks[guest.lease->host_id] = true;
  }
  std::vector<Cell> cells;
  for (const Status::Host& host : status.hosts) {
    const bool runs = has_id(host);
    const std::array fits{host.state == "dead",
                          is_late(status, host),
                          runs && !host.lacks.empty(),
                          runs && !host.slow_disks.empty(),
                          runs && host.id < has_risks.size() && has_risks[host.id],
                          runs && host.cordoned,
                          !runs,
                          true};
    cells.emplace_back(&host, std::ranges::find(fits, true) - fits.begin());
  }
  std::ranges::sort(cells, [](const Cell& one, const Cell& other) {
    return one.host->name == other.host->name ? one.host->renewed_ago_s < other.host->renewed_ago_s
                                              : is_before_by_name(one.host->name, other.host->name);
  });
  const auto is_former = [](const Cell& one, const Cell& next) {
    return one.host->name == next.host->name && !has_id(*next.host);
  };
  cells.erase(std::ranges::unique(cells, is_former).begin(), cells.end());
  return cells;
}

// It is the map's legend too.
void count_hosts(const std::vector<Cell>& cells, size_t columns, Lines& lines) {
  constexpr std::string_view kTitle = "Hosts:   ";
  lines.push_back({{std::string(kTitle)}});
  size_t width = kTitle.size();
  for (size_t mark = 0; mark < kMarks.size(); ++mark) {
    const auto count = std::ranges::count(cells, mark, &Cell::mark);
    if (count == 0) continue;
    const auto& [letter, word, tone] = kMarks.at(mark);
    const std::string text = fmt::format("{} {} ({})  ", count, word, letter);
    if (width + text.size() > columns && columns >= kLeastToWrap) {
      lines.push_back({{std::string(width = kTitle.size(), ' ')}});
    }
    width += text.size();
    lines.back().push_back({text, tone});
  }
}

void name_hosts_in_trouble(const std::vector<Cell>& cells, Lines& lines) {
  for (size_t mark = 0; mark < kMarksWithNames; ++mark) {
    std::vector<std::string> names;
    size_t all = 0;
    for (const Cell& cell : cells) {
      if (cell.mark == mark && ++all <= kMostNamed) names.push_back(printable(cell.host->name));
    }
    const auto& [letter, word, tone] = kMarks.at(mark);
    if (all > 0) lines.push_back({{fmt::format("{}: {}", letter, some_of(names, all)), tone}});
  }
}

// If the hosts do not fit, each cell shows the worst of a few.
void draw_map(std::span<const Cell> cells, size_t columns, size_t rows, Lines& lines) {
  if (cells.size() > columns * rows && rows > 1) --rows;
  const size_t each = (cells.size() + columns * rows - 1) / (columns * rows);
  for (size_t drawn = 0; !cells.empty(); ++drawn) {
    const std::span<const Cell> some = cells.first(std::min(each, cells.size()));
    cells = cells.subspan(some.size());
    const Mark& mark = kMarks.at(std::ranges::min(some, {}, &Cell::mark).mark);
    if (drawn % columns == 0) lines.emplace_back();
    lines.back().push_back({std::string(1, mark.letter), mark.tone});
  }
  if (each > 1) lines.push_back({{fmt::format("Each cell shows the worst of {} hosts.", each)}});
}

void list_disks(const Status& status, Lines& lines) {
  for (size_t number = 0; const Status::Disk& disk : status.disks) {
    number += is_present(disk) ? 0 : 1;
    if (!is_present(disk)) continue;
    const bool timed = disk.latency_s && disk.state != "unreachable";
    lines.push_back(
        {{fmt::format("Disk {}:  ", number++)},
         {fmt::format("{:<11}", disk.state), disk.state == "ok" ? Tone::kGood : Tone::kBad},
         {fmt::format("{:>10}  {}  {}",
                      timed ? fmt::format("{:.1f} ms", *disk.latency_s * 1000) : "-",
                      printable(disk.address), printable(disk.detail))}});
    if (!votes(disk))
      lines.push_back({{std::string(9, ' ') + describe_vote(disk, number - 1), Tone::kWarning}});
  }
}

// Those that are down come first, and among them the highest priorities. Then they go by name.
std::vector<const Guest*> guests_in_trouble(const FleetLook& look) {
  if (!look.guests) return {};
  std::vector<const Guest*> guests = select(*look.guests, {.only_problems = true});
  std::ranges::sort(guests, std::greater<>(), [&](const Guest* guest) {
    return std::tuple(guest->state, guest->lease->guest.priority,
                      look.guests->guests.data() - guest);
  });
  return guests;
}

// Returns which of them it has shown, unless that is all.
std::string list_guests(std::span<const Guest* const> guests, size_t rows, Viewport& viewport,
                        Lines& lines) {
  const size_t shown = std::min(guests.size(), rows - std::min<size_t>(rows, 2));
  const size_t first = viewport.first_guest = std::min(viewport.first_guest, guests.size() - shown);
  viewport.shown_guests = shown;
  if (shown == 0) return "";
  const std::vector<std::string> table =
      guest_table(guests.subspan(first, shown), viewport.columns < kLeastForAllFacts);
  lines.emplace_back();
  lines.push_back({{table.front(), Tone::kHeading}});
  for (size_t i = 0; i < shown; ++i)
    lines.push_back({{table[i + 1], guests[first + i]->is_down() ? Tone::kBad : Tone::kWarning}});
  if (shown == guests.size()) return "";
  return fmt::format("  arrows: {}-{} of {}", first + 1, first + shown, guests.size());
}

}  // namespace

Lines lay_out(const FleetLook& look, Viewport& viewport, Time now) {
  const auto age = [&](Time read) { return fmt::format("{:.0f} s", to_seconds(now - read)); };
  if (!look.status)
    return {{{"Cluster: unknown: " + printable(look.status.error().message), Tone::kBad}}};
  const std::string& word = look.health.word;
  const Tone tone = word == "healthy"    ? Tone::kGood
                    : word == "degraded" ? Tone::kWarning
                                         : Tone::kBad;
  const std::vector<Cell> cells = cells_of(look);
  const std::vector<const Guest*> guests = guests_in_trouble(look);
  Lines lines{{{"Cluster: "}, {word, tone}, {": " + printable(look.health.why)}}};
  count_hosts(cells, viewport.columns, lines);
  lines.push_back({{"Guests:  "},
                   look.guests
                       ? Phrase{sum_up_guests(*look.guests)}
                       : Phrase{"unknown: " + printable(look.guests.error().message), Tone::kBad}});
  list_disks(*look.status, lines);
  lines.emplace_back();

  Lines named;
  name_hosts_in_trouble(cells, named);
  const size_t last_row = std::max<size_t>(viewport.rows, 2) - 1;
  const auto rows_left = [&](size_t kept) {
    return last_row - std::min(last_row, lines.size() + kept);
  };
  const size_t kept =
      named.size() + (guests.empty() ? 0 : 2 + std::min(guests.size(), kLeastGuestRows));
  draw_map(cells, std::max<size_t>(viewport.columns, 1), std::max<size_t>(rows_left(kept), 1),
           lines);
  std::ranges::move(named, std::back_inserter(lines));
  const std::string scrolled = list_guests(guests, rows_left(0), viewport, lines);
  lines.resize(last_row);
  lines.push_back({{fmt::format("q quits  r reads{}  Age: hosts {}, guests {}", scrolled,
                                age(look.hosts_read), age(look.guests_read)),
                    Tone::kHeading}});
  lines.resize(viewport.rows);
  return lines;
}

}  // namespace tenure::cli
