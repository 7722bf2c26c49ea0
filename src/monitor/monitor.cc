#include "monitor/monitor.h"

#include "inspect/event_logs.h"
#include "inspect/parts.h"
#include "wire/translate.h"

namespace tenure::monitor {
namespace {

constexpr Duration kCheckPatience = 1s;
constexpr Duration kRestAfterCheck = 1s;

// However many hosts are scraped, their checks together read a disk only every few seconds.
Duration rest_between_scrapes_checks(const Vitals& vitals) {
  return vitals.cluster ? 4s * vitals.cluster->layout.open_ids() : 0s;
}

}  // namespace

Monitor::Monitor(Scheduler& scheduler, Node& node, DiskPlaces& disks)
    : scheduler_(scheduler), node_(node) {
  for (size_t place = 0; place < kMaxDisks; ++place)
    checks_.emplace_back(scheduler, node, disks[place], place);
  tasks_.spawn(keep_looking());
}

Task<> Monitor::keep_looking() {
  for (;;) {
    const Time due = scheduler_.now() + HealthLog::kLookEvery;
    co_await scheduler_.sleep_until(due);
    const Duration overslept = scheduler_.now() - due;
    tallies_.loop_delay.add(overslept);
    const Vitals vitals = node_.vitals();
    health_.look(vitals, overslept);
    for (size_t place = 0; place < vitals.disks.size(); ++place) {
      const DiskStatus::State state = vitals.disks[place].status.state;
      if (state == DiskStatus::State::kEmpty || state == DiskStatus::State::kForeign)
        checks_[place].forget();
    }
  }
}

void Monitor::renewed(const Renewal& renewal) {
  const Duration took = health_.renewed(renewal, node_.vitals());
  tallies_.renewals.add(took);
  if (took >= HealthLog::kLate) ++tallies_.late_renewals;
}

void Monitor::decided(std::optional<ErrorCode> refusal, Duration waited, size_t leases) {
  for (size_t i = 0; i < leases; ++i) tallies_.acquires[refusal].add(waited);
}

void Monitor::check_sectors() { check_sectors(node_.vitals(), kRestAfterCheck); }

void Monitor::check_sectors(const Vitals& vitals, Duration rest) {
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    if (vitals.disks[place].status.is_usable()) checks_[place].start(*vitals.cluster, rest);
  }
}

void Monitor::complete(Status status, std::function<void(Status)> done) {
  tasks_.spawn(complete_later(std::move(status), std::move(done)));
}

Task<> Monitor::complete_later(Status status, std::function<void(Status)> done) {
  for (SectorCheck& check : checks_) co_await check.await_end_within(kCheckPatience);
  for (size_t place = 0; place < status.disks.size(); ++place) {
    Status::Disk& disk = status.disks[place];
    if (disk.state != name_of(DiskStatus::State::kEmpty)) continue;
    if (co_await with_deadline(scheduler_, scheduler_.now() + kCheckPatience,
                               checks_[place].finds_other_data()) == true) {
      disk.state = name_of(DiskStatus::State::kForeign);
      disk.detail = "it is not a Tenure disk: it holds other data";
    }
  }
  const Vitals vitals = node_.vitals();
  if (!vitals.cluster) co_return done(std::move(status));
  status.cluster = inspect::cluster_name(vitals.cluster->origin);
  // Only the wills of hosts that have ended are read by grants: see WillReader::is_sure.
  const bool has_wills = vitals.cluster->revision > 0 ||
                         std::ranges::any_of(status.hosts, [](const Status::Host& host) {
                           return host.state != "live" || host.epoch > 1;
                         });
  for (size_t place = 0; place < std::min(vitals.disks.size(), status.disks.size()); ++place) {
    // The check's own reads may have failed since the status was made.
    if (!vitals.places[place]) continue;
    if (const DiskStatus& now = vitals.disks[place].status;
        status.disks[place].state == name_of(DiskStatus::State::kOk)) {
      status.disks[place].state = name_of(now.state);
      status.disks[place].detail = now.detail;
    }
    status.disks[place].latency_s = to_seconds(vitals.disks[place].delay);
    if (const Time settles = vitals.disks[place].settles; has_wills && settles > scheduler_.now())
      status.disks[place].settles_in_s = to_seconds(settles - scheduler_.now());
    if (const auto& stray = checks_[place].stray_write();
        stray && status.disks[place].detail.empty())
      status.disks[place].detail = "it " + *stray;
    if (checks_[place].is_under_way() && status.disks[place].detail.empty())
      status.disks[place].detail = "its sectors are still being checked";
    inspect::list_bad_sectors(checks_[place].bad(), vitals.cluster->layout, status.disks[place]);
  }
  if (vitals.renewed) {
    const Duration age = scheduler_.now() - *vitals.renewed;
    status.renewed_ago_s = to_seconds(age);
    for (Status::Host& host : status.hosts) {
      if (host.id == vitals.id && host.epoch == vitals.epoch) host.renewed_ago_s = to_seconds(age);
    }
  }
  done(std::move(status));
}

void Monitor::read_events(const wire::AskEvents& question, OnEvents done) {
  tasks_.spawn(answer(question, std::move(done)));
}

Task<> Monitor::answer(wire::AskEvents question, OnEvents done) {
  const std::optional<Cluster> cluster = node_.vitals().cluster;
  if (!cluster) co_return done(failure("this host has not found a majority of its disks open"));
  const inspect::ReadDisk read = std::bind_front(&Monitor::read_if_it_answers, this);
  const WallTime since{Duration(question.since_us)};
  done(co_await inspect::read_event_logs(scheduler_, *cluster, node_.vitals().places, read, since,
                                         question.first));
}

Task<Buffer> Monitor::read_if_it_answers(size_t place, Range range) {
  using enum DiskStatus::State;
  const DiskStatus::State state = node_.vitals().disks[place].status.state;
  if (state == kUnreachable || state == kEmpty || state == kForeign) co_return nullptr;
  const Time deadline = scheduler_.now() + inspect::kPatienceWithEvents;
  co_return (co_await with_deadline(scheduler_, deadline, node_.read(place, range)))
      .value_or(nullptr);
}

std::string Monitor::metrics(const HostFacts& host) {
  Figures figures{host, tallies_, node_.vitals(), node_.hosts(), leases_.held(), scheduler_.now()};
  for (const SectorCheck& check : checks_) figures.bad_sectors.push_back(check.bad().size());
  check_sectors(figures.vitals, rest_between_scrapes_checks(figures.vitals));
  return as_metrics(figures);
}

}  // namespace tenure::monitor
