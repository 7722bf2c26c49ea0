// Lock traffic, by disk.

#include <algorithm>

#include "judge/report/report_parts.h"

namespace tenure::judge {
namespace {

constexpr std::array<std::pair<const char*, uint64_t IoRecord::*>, 4> kCounters = {{
    {"reads", &IoRecord::reads},
    {"writes", &IoRecord::writes},
    {"read_bytes", &IoRecord::read_bytes},
    {"written_bytes", &IoRecord::written_bytes},
}};

Json disk_json(DiskNumber disk, const std::vector<IoRecord>& records, Duration length) {
  Json json{{"disk", disk}};
  Json per_second;
  Json peak;
  Json series{{"t", Json::array()}};
  for (const IoRecord& record : records) series["t"].push_back(to_seconds(record.t));
  for (auto [name, counter] : kCounters) {
    uint64_t total = 0;
    uint64_t most = 0;
    Json& values = series[name] = Json::array();
    for (const IoRecord& record : records) {
      total += record.*counter;
      most = std::max(most, record.*counter);
      values.push_back(record.*counter);
    }
    json[name] = total;
    per_second[name] = length > 0s ? total / to_seconds(length) : 0.0;
    peak[name] = most;
  }
  json["per_second"] = std::move(per_second);
  json["peak"] = std::move(peak);
  json["series"] = std::move(series);
  return json;
}

}  // namespace

Json report_io(const Workload& workload, const History& history) {
  std::vector<std::vector<IoRecord>> by_disk(workload.cluster.disks);
  Duration length{};
  for (const IoRecord& record : history.io) {
    // Before time 0, the disks were formatted and the hosts joined.
    if (record.t <= 0s || record.disk >= by_disk.size()) continue;
    by_disk[record.disk].push_back(record);
    length = std::max(length, record.t);
  }

  Json disks = Json::array();
  for (DiskNumber disk = 0; disk < by_disk.size(); ++disk) {
    std::ranges::sort(by_disk[disk], {}, &IoRecord::t);
    disks.push_back(disk_json(disk, by_disk[disk], length));
  }
  return disks;
}

}  // namespace tenure::judge
