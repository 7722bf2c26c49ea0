#include "judge/checks/outages.h"

#include <algorithm>

#include "judge/checks/holdings.h"

namespace tenure::judge {
namespace {

bool causes_outage(Action action) {
  return action == Action::kCut || action == Action::kStall || action == Action::kKillDisk;
}

bool is_request(Action action) { return action <= Action::kCampaign; }

bool lists(const std::vector<uint32_t>& numbers, uint32_t number) {
  return std::ranges::find(numbers, number) != numbers.end();
}

}  // namespace

Outages::Outages(const History& history, const Workload* workload)
    : history_(history), workload_(workload) {
  for (const FaultRecord& fault : history.faults) {
    if (!fault.on) lifts_.emplace(fault.line, &fault);
  }
  if (workload) {
    disk_count_ = workload->cluster.disks;
    for (const Event& event : workload->events) {
      if (event.action == Action::kStartDisk) disk_starts_.push_back(&event);
    }
  }

  for (const FaultRecord& fault : history.faults) {
    if (!fault.on) continue;
    const Event* event = workload ? workload->event_at(fault.line) : nullptr;
    if (fault.outage) {
      disk_count_ = std::max(disk_count_, fault.outage->disk_count);
      const bool lets_in = fault.action == Action::kStall || fault.outage->lands;
      for (DiskNumber disk : fault.outage->disks) {
        add({fault.t, lifted(fault, disk), disk, &fault, lets_in, fault.outage->traffic},
            fault.outage->hosts);
      }
    } else if (event && !is_request(event->action)) {
      if (causes_outage(event->action)) add_from_workload(fault, *event);
    } else if (!fault.action || causes_outage(*fault.action)) {
      complete_ = false;
    }
  }
}

void Outages::add(const Span& span, const std::vector<HostNumber>& hosts) {
  if (span.until <= span.from) return;
  if (hosts.empty()) of_every_host_.push_back(span);
  for (HostNumber host : hosts) of_one_host_[host].push_back(span);
}

void Outages::add_from_workload(const FaultRecord& fault, const Event& event) {
  const std::vector<HostNumber> hosts = event.all_hosts ? hosts_up(fault.t) : event.hosts;
  if (event.action == Action::kCut && hosts.empty()) return;

  const bool lets_in = event.action == Action::kStall;
  for (DiskNumber disk : event.disks) {
    // No event is issued early, so the workload's times bound what the records leave open.
    Duration until = lifted(fault, disk);
    if (until == kForever && event.length) until = event.at + *event.length;
    // A disk that starts again may also have forgotten its cuts and stalls.
    auto restart = std::ranges::find_if(disk_starts_, [&](const Event* start) {
      return start->line > event.line && lists(start->disks, disk);
    });
    if (restart != disk_starts_.end()) until = std::min(until, (*restart)->at);
    add({fault.t, until, disk, &fault, lets_in, event.traffic}, hosts);
  }
}

Duration Outages::lifted(const FaultRecord& fault, DiskNumber disk) const {
  Duration first = kForever;
  for (auto [lift, last] = lifts_.equal_range(fault.line); lift != last; ++lift) {
    const FaultRecord& off = *lift->second;
    if (!off.outage || lists(off.outage->disks, disk)) first = std::min(first, off.t);
  }
  return first;
}

std::vector<HostNumber> Outages::hosts_up(Duration at) const {
  const Cluster& cluster = workload_->cluster;
  std::vector<Boot> joined(cluster.hosts, 1);
  std::vector<Boot> down(cluster.hosts, 0);
  for (HostNumber host : cluster.down) joined[host] = 0;
  auto note_latest = [&](const auto& records, std::vector<Boot>& latest) {
    for (const auto& record : records) {
      if (record.t > at || record.host >= cluster.hosts) continue;
      latest[record.host] = std::max(latest[record.host], record.boot);
    }
  };
  note_latest(history_.joins, joined);
  note_latest(history_.downs, down);

  std::vector<HostNumber> up;
  for (HostNumber host = 0; host < cluster.hosts; ++host) {
    if (joined[host] > down[host]) up.push_back(host);
  }
  return up;
}

const Outages::SpansByDisk& Outages::spans_of(HostNumber host) {
  auto [entry, is_new] = sorted_.try_emplace(host, disk_count_);
  if (!is_new) return entry->second;

  std::vector<Span> spans = std::move(of_one_host_[host]);
  spans.insert(spans.end(), of_every_host_.begin(), of_every_host_.end());
  std::ranges::sort(spans, {}, &Span::from);
  for (const Span& span : spans) {
    if (span.disk < disk_count_) entry->second[span.disk].push_back(span);
  }
  return entry->second;
}

const Outages::Span* Outages::outage_throughout(const std::vector<Span>& spans, Duration from,
                                                Duration until) {
  const Span* first = nullptr;
  Duration reach = Duration::min();
  Duration path_shut = Duration::min();  // Until then, none of the call's writes is in the array.
  for (const Span& span : spans) {
    // A fault that ends just as the next begins leaves an instant in which a disk can answer.
    if (span.from >= reach) {
      if (span.from > from) break;
      first = &span;
    }
    if (!span.lets_requests_in && (span.from <= from || span.from < path_shut)) {
      path_shut = std::max(path_shut, span.until);
    } else if (!span.lets_requests_in && span.traffic == Traffic::kWrites) {
      continue;  // A write that is already in the array is past this cut, and reads pass.
    }
    reach = std::max(reach, span.until);
  }
  return first != nullptr && first->from < until && until < reach ? first : nullptr;
}

std::optional<Outages::Isolation> Outages::isolation(HostNumber host, Duration from,
                                                     Duration until) {
  if (of_every_host_.empty() && !of_one_host_.contains(host)) return std::nullopt;

  std::vector<const Span*> out;
  for (const std::vector<Span>& spans : spans_of(host)) {
    if (const Span* span = outage_throughout(spans, from, until)) out.push_back(span);
  }
  const size_t enough = disk_count_ - disk_count_ / 2;
  if (out.size() < enough) return std::nullopt;

  std::ranges::sort(out, {}, &Span::from);
  Isolation isolation{.since = out[enough - 1]->from};
  for (const Span* span : out) {
    if (std::ranges::count(isolation.faults, span->fault) == 0) {
      isolation.faults.push_back(span->fault);
    }
  }
  return isolation;
}

}  // namespace tenure::judge
