#pragma once

#include <deque>
#include <functional>
#include <map>

#include "monitor/health_log.h"
#include "monitor/lease_log.h"
#include "monitor/metrics.h"
#include "monitor/sector_check.h"
#include "protocol/io/disk_places.h"
#include "protocol/node.h"
#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure::monitor {

// Watches this host's node, for its log, its metrics and its status. It changes nothing.
class Monitor {
 public:
  Monitor(Scheduler& scheduler, Node& node, DiskPlaces& disks);

  LeaseLog& leases() { return leases_; }
  void renewed(const Renewal& renewal);
  // A request for that many leases has ended: with a grant, unless there is a `refusal`.
  void decided(std::optional<ErrorCode> refusal, Duration waited, size_t leases = 1);

  // Looks for bad sectors, if that was not done just now.
  void check_sectors();
  // Waits a little for that look, adds what only this host knows, and passes the status on.
  void complete(Status status, std::function<void(Status)> done);

  using OnEvents = std::function<void(Result<wire::EventBatch>)>;
  void read_events(const wire::AskEvents& question, OnEvents done);

  // It waits for nothing, so it answers while the disks do not.
  std::string metrics(const HostFacts& host);

 private:
  Task<> keep_looking();
  void check_sectors(const Vitals& vitals, Duration rest);
  Task<> complete_later(Status status, std::function<void(Status)> done);
  Task<> answer(wire::AskEvents question, OnEvents done);
  Task<Buffer> read_if_it_answers(size_t place, Range range);

  Scheduler& scheduler_;
  Node& node_;
  LeaseLog leases_{scheduler_};
  HealthLog health_{scheduler_};
  std::deque<SectorCheck> checks_;
  Tallies tallies_;
  Tasks tasks_;
};

}  // namespace tenure::monitor
