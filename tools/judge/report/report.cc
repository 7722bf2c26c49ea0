#include "judge/report/report.h"

#include <algorithm>
#include <map>

#include "judge/report/report_parts.h"

namespace tenure::judge {
namespace {

Json report_verdict(const Verdict& verdict) {
  Json promises = Json::array();
  for (size_t i = 0; i < kPromises; ++i) {
    const bool judged =
        static_cast<Promise>(i + 1) != Promise::kMajority || verdict.majority_judged;
    promises.push_back({{"promise", i + 1}, {"judged", judged}, {"breaches", verdict.counts[i]}});
  }
  Json breaches = Json::array();
  for (const Breach& breach : verdict.breaches) {
    Json records = Json::array();
    for (const Record& record : breach.records) records.push_back(Json::parse(to_json(record)));
    breaches.push_back({{"promise", breach.promise}, {"what", breach.what}, {"records", records}});
  }
  return {{"held", verdict.held()},
          {"promises", promises},
          {"breaches", breaches},
          {"partial_grants", verdict.partial_grants},
          {"late_writes", verdict.late_writes},
          {"skew", to_seconds(verdict.skew)},
          {"close_calls", verdict.close_calls},
          {"excused_by_skew", verdict.excused_by_skew},
          {"notes", verdict.notes}};
}

Json report_cluster(const Cluster& cluster) {
  return {{"hosts", cluster.hosts},
          {"disks", cluster.disks},
          {"seed", cluster.seed},
          {"duration", to_seconds(cluster.duration)},
          {"renew", to_seconds(cluster.timers.renew)},
          {"fence", to_seconds(cluster.timers.fence)}};
}

Json report_resets(const History& history) {
  std::vector<DownRecord> downs = history.downs;
  std::ranges::sort(downs, {}, [](const DownRecord& down) { return std::pair(down.t, down.host); });
  Json resets = Json::array();
  for (const DownRecord& down : downs) {
    if (down.why != Why::kReset) continue;
    resets.push_back({{"host", down.host}, {"boot", down.boot}, {"t", to_seconds(down.t)}});
  }
  return resets;
}

Json report_joins(const Workload& workload, const History& history) {
  std::map<std::pair<HostNumber, Boot>, Duration> first_join;
  for (const JoinedRecord& joined : history.joins) {
    Duration& first = first_join.try_emplace({joined.host, joined.boot}, kForever).first->second;
    first = std::min(first, joined.t);
  }
  std::vector<Duration> times;
  size_t never = 0;
  for (const StartedRecord& started : history.starts) {
    const Event* event = workload.event_at(started.line);
    if (!event) continue;
    auto joined = first_join.find({started.host, started.boot});
    if (joined == first_join.end()) {
      ++never;
    } else {
      times.push_back(joined->second - event->at);
    }
  }
  Json json = spread(std::move(times));
  json["never_joined"] = never;
  return json;
}

Json report_skipped(const Workload& workload, const History& history) {
  std::map<std::string, size_t> by_action;
  for (const SkippedRecord& skipped : history.skips) {
    const Event* event = workload.event_at(skipped.line);
    if (event) ++by_action[std::string(name_of(event->action))];
  }
  return {
      {"requests", std::ranges::count(history.results, Outcome::kSkipped, &ResultRecord::outcome)},
      {"events", history.skips.size()},
      {"events_by_kind", by_action}};
}

}  // namespace

Json spread(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  auto rank = [&](size_t percent) {
    if (samples.empty()) return Json();
    return Json(to_seconds(samples[(samples.size() * percent + 99) / 100 - 1]));
  };
  return {{"count", samples.size()}, {"p50", rank(50)}, {"p99", rank(99)}, {"worst", rank(100)}};
}

Report make_report(const Workload& workload, const History& history, const Verdict& verdict) {
  const std::vector<LeaseLog> logs = logs_by_lease(history, Downs(history));
  Report report;
  report["cluster"] = report_cluster(workload.cluster);
  report["verdict"] = report_verdict(verdict);
  report["tags"] = report_tags(workload, history);
  report["resets"] = report_resets(history);
  report["joins"] = report_joins(workload, history);
  report["failovers"] = report_failovers(workload, history, logs);
  report["restarts"] = report_restarts(workload, history, logs);
  report["release_to_grant"] = report_release_gaps(workload, logs);
  report["handovers"] = report_handovers(workload, history, logs);
  report["skipped"] = report_skipped(workload, history);
  report["image_writes"] = history.writes.size();
  report["io"] = report_io(workload, history);
  return report;
}

}  // namespace tenure::judge
