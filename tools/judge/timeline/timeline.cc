#include "judge/timeline/timeline.h"

#include <algorithm>
#include <map>
#include <set>

#include "judge/timeline/sections.h"

namespace tenure::judge::timeline {
namespace {

constexpr size_t kMostAlarms = 5;

Duration end_of(const History& history) {
  if (history.end) return history.end->t;
  Duration last{};
  const auto note = [&](const auto&... lists) {
    const auto each = [&](const auto& list) {
      for (const auto& record : list) last = std::max(last, record.t);
    };
    (each(lists), ...);
  };
  note(history.joins, history.downs, history.results, history.endings, history.faults, history.io);
  return last;
}

std::string disk_event(const Event& event) {
  constexpr std::array kStarts{"", "back, empty", "back, from the snapshot"};
  switch (event.action) {
    case Action::kStartDisk:
      return kStarts.at(static_cast<size_t>(event.disk_state));
    case Action::kSnapshotDisk:
      return "snapshot";
    case Action::kRepairDisk:
      return "repair";
    case Action::kRemoveDisk:
      return "vote out";
    case Action::kAddDisk:
      return "vote in";
    case Action::kReplaceDisk:
      return "replace";
    case Action::kCorrupt:
      return fmt::format("sector {} damaged", event.sector);
    default:
      return "";
  }
}

// Each record counts from the one before, so a disk's first, which has the format, is left out.
void add_traffic(const Run& run, std::map<DiskNumber, Row>& rows) {
  std::vector<IoRecord> io = run.history.io;
  std::ranges::sort(io, {}, [](const IoRecord& each) { return std::pair(each.disk, each.t); });
  for (size_t i = 0; i < io.size(); ++i) {
    std::vector<Layer>& layers = rows[io[i].disk].layers;
    if (layers.empty()) {
      layers.push_back({Ink::kTraffic, Level(run.window)});
      continue;
    }
    const double mib = (io[i].read_bytes + io[i].written_bytes) / double{1 << 20};
    const Duration since = io[i - 1].t;
    layers[0].level.add(since, io[i].t, mib / to_seconds(std::max<Duration>(io[i].t - since, 1s)));
  }
}

std::string title_of(const History& history, const Workload* workload) {
  std::set<HostNumber> hosts;
  for (const JoinedRecord& join : history.joins) hosts.insert(join.host);
  if (workload == nullptr) return counted(hosts.size(), "host");
  const Cluster& cluster = workload->cluster;
  return fmt::format("{} on {}, with a fence time of {} s", counted(cluster.hosts, "host"),
                     counted(cluster.disks, "disk"), to_seconds(cluster.timers.fence));
}

void add_verdict(const History& history, const Verdict* verdict, Chart& chart) {
  chart.notes.push_back(fmt::format(
      "In all: {}, {} and {}.{}",
      counted(std::ranges::count(history.results, Outcome::kGranted, &ResultRecord::outcome),
              "grant"),
      counted(std::ranges::count(history.downs, Why::kKilled, &DownRecord::why), "power cut"),
      counted(std::ranges::count(history.downs, Why::kReset, &DownRecord::why), "watchdog reset"),
      verdict != nullptr && verdict->held() ? " No promise was broken." : ""));
  if (verdict == nullptr)
    return chart.alarms.push_back("The history has no end, so it is not judged.");
  for (const Breach& breach : verdict->breaches) {
    chart.alarms.push_back(
        fmt::format("Promise {} was broken: {}", static_cast<int>(breach.promise), breach.what));
  }
  if (!verdict->held() && (chart.alarms.empty() || chart.alarms.size() > kMostAlarms)) {
    chart.alarms.resize(std::min(chart.alarms.size(), kMostAlarms));
    chart.alarms.emplace_back("tenure-lab check lists all that went wrong.");
  }
}

}  // namespace

std::string ranges_of(std::vector<uint32_t> numbers) {
  std::ranges::sort(numbers);
  std::string text;
  for (size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    text += fmt::format("{}{}", first > 0 ? ", " : "", numbers[first]);
    if (last > first) text += fmt::format("{}{}", last == first + 1 ? ", " : "-", numbers[last]);
  }
  return text;
}

Section disks_section(const Run& run) {
  std::map<DiskNumber, Row> rows;
  Row elsewhere{"other faults"};
  add_traffic(run, rows);
  for (const Fault& fault : run.faults) {
    if (fault.hosts.empty())
      (fault.disks.empty() ? elsewhere : rows[fault.disks[0]]).bars.push_back(fault.bar);
  }
  for (size_t i = 0; run.workload != nullptr && i < run.workload->events.size(); ++i) {
    const Event& event = run.workload->events[i];
    const std::string label = disk_event(event);
    if (label.empty() ||
        std::ranges::count(run.history.skips, event.line, &SkippedRecord::line) > 0)
      continue;
    for (const DiskNumber disk : event.disks)
      rows[disk].marks.push_back({event.at, Sign::kDiskEvent, label});
  }
  Section section{"Disks"};
  double peak = 0;
  for (const auto& [disk, row] : rows) peak = std::max(peak, row.peak());
  for (auto& [disk, row] : rows) {
    row.title = fmt::format("disk {}", disk);
    if (!row.layers.empty()) row.title += fmt::format(", peak {} MiB/s", figure(row.peak()));
    row.full = peak;
    row.thin = true;
    section.rows.push_back(std::move(row));
  }
  if (!elsewhere.bars.empty()) section.rows.push_back(std::move(elsewhere));
  return section;
}

Section requests_section(const Run& run) {
  Row waiting{.title = "waiting for an answer", .layers = {{Ink::kWaiting, Level(run.window)}}};
  Row answers{.title = "answers",
              .layers = {{Ink::kGrants, Level(run.window)}, {Ink::kRefusals, Level(run.window)}}};
  for (const ResultRecord& result : run.history.results) {
    if (result.outcome == Outcome::kSkipped) continue;
    waiting.layers[0].level.add(result.asked, result.t);
    answers.layers[result.outcome == Outcome::kGranted ? 0 : 1].level.add_event(result.t);
  }
  waiting.note = fmt::format("peak {}", figure(waiting.peak()));
  answers.note = fmt::format("peak {} a second", figure(answers.peak()));
  // A few are clearer in their leases' rows.
  if (run.history.results.size() <= kMostRows) return {};
  return {"Requests, of all hosts", {waiting, answers}};
}

Result<Chart> chart_of(const History& history, const Workload* workload, const Verdict* verdict,
                       const Options& options) {
  const Duration from = options.from.value_or(0s);
  const Window window{from, options.to.value_or(std::max<Duration>(end_of(history), 1s))};
  if (window.to <= window.from) {
    return failure("there is no time from {} s to {} s", to_seconds(window.from),
                   to_seconds(window.to));
  }
  const Run run{history, workload, options, window, Downs(history), faults_of(history, workload)};
  Chart chart{window, title_of(history, workload)};
  add_verdict(history, verdict, chart);
  chart.sections = {disks_section(run), hosts_section(run), leases_section(run),
                    requests_section(run)};
  if (!chart.sections.back().rows.empty()) {
    chart.notes.back() +=
        fmt::format(" Heights and peaks are averages over {} s.",
                    figure(to_seconds(window.to - window.from) / Level::kColumns));
  }
  return chart;
}

}  // namespace tenure::judge::timeline
