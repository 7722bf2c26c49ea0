#include <algorithm>
#include <map>

#include "base/in_quotes.h"
#include "judge/timeline/sections.h"

namespace tenure::judge::timeline {
namespace {

constexpr size_t kMostBars = 400;  // For one lease. More are drawn as levels.
constexpr size_t kMostLosers = 6;
constexpr size_t kSlowestShown = 3;

// From a holder's going down until the lease was held again.
struct Gap {
  const DownRecord* down;
  const Holding* next;  // Null if it never was.

  Duration end() const { return next != nullptr ? next->grant->t : kForever; }
  Duration length() const { return end() - down->t; }
};

struct Lease {
  const LeaseLog* log;
  std::vector<Gap> gaps;

  Ink ink_of(const Holding& holding) const {
    return std::ranges::count(gaps, &holding, &Gap::next) > 0 ? Ink::kTakenOver : Ink::kHeld;
  }
};

using Group = std::vector<const Lease*>;

// A reader that goes down leaves no gap while another holds on.
Lease lease_of(const LeaseLog& log) {
  Lease lease{&log};
  const Holding* last_to_end = nullptr;
  for (const Holding& holding : log.holdings) {
    if (last_to_end != nullptr && last_to_end->down != nullptr &&
        last_to_end->end() <= holding.grant->t)
      lease.gaps.push_back({last_to_end->down, &holding});
    if (last_to_end == nullptr || holding.end() >= last_to_end->end()) last_to_end = &holding;
  }
  if (last_to_end != nullptr && last_to_end->down != nullptr)
    lease.gaps.push_back({last_to_end->down, nullptr});
  return lease;
}

std::string takeover_times(const Group& group) {
  std::vector<double> times;
  for (const Lease* lease : group) {
    for (const Gap& gap : lease->gaps) {
      if (gap.next != nullptr) times.push_back(to_seconds(gap.length()));
    }
  }
  if (times.empty()) return "";
  const auto [least, most] = std::ranges::minmax(times);
  const std::string from = most - least < 0.1 ? "" : fmt::format("{:.1f} to ", least);
  return fmt::format("taken over in {}{:.1f} s", from, most);
}

Row level_row(const Run& run, const Group& group, std::string title) {
  Row row{.title = std::move(title), .note = takeover_times(group)};
  for (const Ink ink : {Ink::kHeld, Ink::kTakenOver, Ink::kOrphaned})
    row.layers.push_back({ink, Level(run.window)});
  for (const Lease* lease : group) {
    for (const Holding& holding : lease->log->holdings) {
      row.layers[lease->ink_of(holding) == Ink::kHeld ? 0 : 1].level.add(holding.grant->t,
                                                                         holding.end());
    }
    for (const Gap& gap : lease->gaps) row.layers[2].level.add(gap.down->t, gap.end());
  }
  if (row.note.empty()) row.note = fmt::format("peak {} held", figure(row.peak()));
  return row;
}

Bar bar_of(const Holding& holding, Ink ink) {
  const ResultRecord& grant = *holding.grant;
  return {grant.t,
          holding.end(),
          ink,
          {fmt::format("host {}, {} {}{}", grant.host, grant.election ? "term" : "generation",
                       grant.generation, grant.shared ? ", shared" : ""),
           fmt::format("host {}", grant.host)}};
}

Bar bar_of(const Gap& gap) {
  if (gap.next == nullptr) return {gap.down->t, kForever, Ink::kOrphaned, {"not held again"}};
  const std::string length = fmt::format("{:.1f} s", to_seconds(gap.length()));
  return {gap.down->t, gap.end(), Ink::kOrphaned, {"taken over in " + length, length}};
}

Row lease_row(const Run& run, const Lease& lease) {
  Row row{.title = in_quotes(lease.log->name)};
  for (const Holding& holding : lease.log->holdings) {
    if (run.window.touches(holding.grant->t, holding.end()))
      row.bars.push_back(bar_of(holding, lease.ink_of(holding)));
    if (row.bars.size() > kMostBars) return level_row(run, {&lease}, row.title);
  }
  for (const Gap& gap : lease.gaps) row.bars.push_back(bar_of(gap));
  for (const WriteRecord* write : lease.log->writes) row.marks.push_back({write->t, Sign::kWrite});
  for (const ResultRecord* refusal : lease.log->refusals) {
    row.marks.push_back({refusal->t, Sign::kRefusal,
                         fmt::format("host {}: {}", refusal->host, name_of(refusal->outcome))});
  }
  return row;
}

Duration slowest_takeover(const Lease* lease) {
  Duration slowest{};
  for (const Gap& gap : lease->gaps) {
    if (gap.next != nullptr) slowest = std::max(slowest, gap.length());
  }
  return slowest;
}

// Those that lost a holder are grouped by that host, if such hosts are few.
std::vector<Row> shared_rows(const Run& run, const std::vector<Lease>& leases) {
  std::map<HostNumber, Group> by_loser;
  Group lost;
  Group moved;
  Group kept;
  for (const Lease& lease : leases) {
    if (!lease.gaps.empty()) by_loser[lease.gaps.front().down->host].push_back(&lease);
    const bool once = lease.log->holdings.size() == 1;
    (!lease.gaps.empty() ? lost : once ? kept : moved).push_back(&lease);
  }
  std::vector<Row> rows;
  const auto add = [&](const Group& group, const std::string& words) {
    if (group.size() == 1) rows.push_back(lease_row(run, *group[0]));
    if (group.size() > 1)
      rows.push_back(level_row(run, group, counted(group.size(), "lease") + words));
  };
  if (by_loser.size() > kMostLosers) {
    add(lost, " of " + counted(by_loser.size(), "host"));
  } else {
    for (const auto& [host, group] : by_loser) add(group, fmt::format(" of host {}", host));
  }
  std::erase_if(lost, [&](const Lease* lease) {
    return slowest_takeover(lease) == 0s ||
           (by_loser.size() <= kMostLosers && by_loser[lease->gaps[0].down->host].size() == 1);
  });
  std::ranges::sort(lost, std::greater(), slowest_takeover);
  for (size_t i = 0; i < std::min(lost.size(), kSlowestShown); ++i)
    rows.emplace_back(lease_row(run, *lost[i])).note = "one of the slowest takeovers";
  add(moved, " held several times");
  add(kept, " held once");
  return rows;
}

bool is_wanted(const LeaseLog& log, const Options& options) {
  if (!options.leases.empty()) return std::ranges::count(options.leases, log.name) > 0;
  return std::ranges::any_of(log.holdings, [&](const Holding& holding) {
    return options.hosts.empty() || std::ranges::count(options.hosts, holding.grant->host) > 0;
  });
}

}  // namespace

Section leases_section(const Run& run) {
  const std::vector<LeaseLog> logs = logs_by_lease(run.history, run.downs);
  std::vector<Lease> leases;
  for (const LeaseLog& log : logs) {
    if (is_wanted(log, run.options)) leases.push_back(lease_of(log));
  }
  std::ranges::sort(leases, {}, [](const Lease& lease) { return lease.log->name; });
  Section section{"Leases"};
  if (leases.size() > kMostRows && run.options.leases.empty()) {
    section.rows = shared_rows(run, leases);
    return section;
  }
  for (const Lease& lease : leases) section.rows.push_back(lease_row(run, lease));
  return section;
}

}  // namespace tenure::judge::timeline
