#include <algorithm>
#include <map>

#include "judge/timeline/sections.h"

namespace tenure::judge::timeline {
namespace {

constexpr size_t kMostGroups = 10;

struct Life {
  Duration started = kForever;
  Duration joined = kForever;
  const DownRecord* down = nullptr;
};

struct Host {
  std::map<Boot, Life> lives;
  std::vector<size_t> faults;
};

// Hosts with the same story share a row.
struct Story {
  std::vector<size_t> faults;
  std::vector<Why> downs;
  size_t boots = 0;

  auto operator<=>(const Story&) const = default;
  bool is_quiet() const { return faults.empty() && downs.empty(); }
};

using Hosts = std::map<HostNumber, Host>;

Hosts gather(const Run& run) {
  Hosts hosts;
  for (const JoinedRecord& join : run.history.joins) {
    Duration& joined = hosts[join.host].lives[join.boot].joined;
    joined = std::min(joined, join.t);
  }
  for (const StartedRecord& start : run.history.starts)
    hosts[start.host].lives[start.boot].started = start.t;
  for (const DownRecord& down : run.history.downs)
    hosts[down.host].lives[down.boot].down = run.downs.of(down.host, down.boot);
  for (size_t i = 0; i < run.faults.size(); ++i) {
    for (const HostNumber host : run.faults[i].hosts) hosts[host].faults.push_back(i);
  }
  const std::vector<HostNumber>& wanted = run.options.hosts;
  std::erase_if(hosts, [&](const auto& host) {
    return !wanted.empty() && std::ranges::count(wanted, host.first) == 0;
  });
  return hosts;
}

Story story_of(const Host& host) {
  Story story{.faults = host.faults, .boots = host.lives.size()};
  for (const auto& [boot, life] : host.lives) {
    if (life.down != nullptr) story.downs.push_back(life.down->why);
  }
  return story;
}

Sign sign_of(Why why) {
  return why == Why::kReset ? Sign::kReset : why == Why::kKilled ? Sign::kKilled : Sign::kStopped;
}

// A fault that is never lifted ends with the last of the boots that it struck.
Bar bar_of(const Fault& fault, const Hosts& hosts, const std::vector<HostNumber>& numbers) {
  Bar bar = fault.bar;
  if (bar.ink != Ink::kFrozen) return bar;
  Duration last = bar.from;
  for (const HostNumber number : numbers) {
    Duration end = kForever;
    for (const auto& [boot, life] : hosts.at(number).lives) {
      if (life.down != nullptr && life.down->t >= bar.from) end = std::min(end, life.down->t);
    }
    last = std::max(last, end);
  }
  bar.to = std::min(bar.to, last);
  return bar;
}

Row row_of(const Run& run, const Hosts& hosts, const std::vector<HostNumber>& numbers,
           const std::vector<size_t>& faults) {
  const bool one = numbers.size() == 1;
  Row row{.title = one ? fmt::format("host {}", numbers[0]) : counted(numbers.size(), "host"),
          .note = one ? "" : ranges_of(numbers),
          .layers = {{Ink::kUp, Level(run.window)}, {Ink::kJoining, Level(run.window)}},
          .full = static_cast<double>(numbers.size()),
          .thin = one};
  for (const HostNumber number : numbers) {
    for (const auto& [boot, life] : hosts.at(number).lives) {
      const Duration end = life.down != nullptr ? life.down->t : kForever;
      row.layers[0].level.add(life.joined, end);
      row.layers[1].level.add(life.started, std::min(life.joined, end));
      if (life.down != nullptr) row.marks.push_back({end, sign_of(life.down->why)});
    }
  }
  for (const size_t fault : faults) row.bars.push_back(bar_of(run.faults[fault], hosts, numbers));
  return row;
}

Row faults_row(const Run& run, const Hosts& hosts, const std::vector<HostNumber>& numbers) {
  Row row{.title = "their faults",
          .layers = {{Ink::kCut, Level(run.window)}, {Ink::kFrozen, Level(run.window)}}};
  for (const HostNumber number : numbers) {
    for (const size_t fault : hosts.at(number).faults) {
      const Bar bar = bar_of(run.faults[fault], hosts, {number});
      row.layers[bar.ink == Ink::kCut ? 0 : 1].level.add(bar.from, bar.to);
    }
  }
  row.note = fmt::format("peak {} at once", figure(row.peak()));
  return row;
}

// The quiet ones come last. Before them, resets matter most, and then numbers.
std::vector<Row> shared_rows(const Run& run, const Hosts& hosts) {
  std::map<Story, std::vector<HostNumber>> by_story;
  for (const auto& [number, host] : hosts) by_story[story_of(host)].push_back(number);
  std::vector<std::pair<Story, std::vector<HostNumber>>> groups(by_story.begin(), by_story.end());
  std::ranges::sort(groups, {}, [](const auto& group) {
    const auto& [story, numbers] = group;
    return std::tuple(-std::ranges::count(story.downs, Why::kReset), -std::ssize(numbers),
                      -std::ssize(story.downs), numbers.front());
  });
  std::vector<Row> rows;
  std::vector<HostNumber> others;
  std::vector<HostNumber> quiet;
  for (const auto& [story, numbers] : groups) {
    if (!story.is_quiet() && rows.size() < kMostGroups) {
      rows.push_back(row_of(run, hosts, numbers, story.faults));
    } else {
      std::ranges::copy(numbers, std::back_inserter(story.is_quiet() ? quiet : others));
    }
  }
  if (!others.empty()) {
    rows.emplace_back(row_of(run, hosts, others, {})).title += " with other faults";
    if (Row faults = faults_row(run, hosts, others); faults.peak() > 0) rows.push_back(faults);
  }
  if (!quiet.empty()) rows.emplace_back(row_of(run, hosts, quiet, {})).title += " with no fault";
  return rows;
}

}  // namespace

Section hosts_section(const Run& run) {
  const Hosts hosts = gather(run);
  Section section{"Hosts"};
  if (hosts.size() > kMostRows && run.options.hosts.empty()) {
    section.rows = shared_rows(run, hosts);
    return section;
  }
  for (const auto& [number, host] : hosts)
    section.rows.push_back(row_of(run, hosts, {number}, host.faults));
  return section;
}

}  // namespace tenure::judge::timeline
