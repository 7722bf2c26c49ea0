#include "lab/cluster/arrays.h"

#include <asio/post.hpp>
#include <fstream>

#include "disk/nbd/export_name.h"
#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure::lab {
namespace {

using judge::Action;
using judge::DiskNumber;
using judge::Event;

constexpr const char* kFormatLog = "format.log";

disk::Speed speed_of(const judge::DiskSpeed& speed) {
  return {speed.latency_ms.value_or(0), speed.jitter_ms.value_or(0), speed.iops.value_or(0),
          speed.mib_s.value_or(0)};
}

disk::CutMode mode_of(judge::CutMode mode) {
  if (mode == judge::CutMode::kError) return disk::CutMode::kError;
  if (mode == judge::CutMode::kLoseReplies) return disk::CutMode::kLoseReplies;
  return disk::CutMode::kSilent;
}

disk::Command fault_of(const Event& event, const std::string& id,
                       const std::vector<judge::HostNumber>& hosts) {
  const bool only_writes = event.traffic == judge::Traffic::kWrites;
  if (event.action == Action::kCut) return disk::Cut{id, hosts, mode_of(event.mode), only_writes};
  if (event.action == Action::kSlow) return disk::Slow{id, speed_of(event.speed), only_writes};
  return disk::Stall{id, only_writes};
}

}  // namespace

Placement Placement::all_here(uint32_t disks) {
  Placement placement;
  for (DiskNumber number = 0; number < disks; ++number) {
    placement.endpoints.emplace_back(asio::ip::address_v4::loopback(), 0);
    placement.here.push_back(number);
  }
  return placement;
}

Arrays::Arrays(Bench& bench, const judge::Cluster& cluster, const Placement& placement, bool sync)
    : bench_(bench), cluster_(cluster), here_(placement.here) {
  const disk::Speed speed = speed_of(cluster.disk);
  const bool has_spares = cluster.spare_disks > 0 || cluster.spare_luns;
  if (has_spares && (bench.storage != Storage::kStandIn || here_.size() < cluster.disks))
    throw std::runtime_error("spare disks and LUNs need --storage stand-in, on one machine");
  for (DiskNumber number = 0; number < cluster.disks + cluster.spare_disks; ++number) {
    std::vector<std::string> options{fmt::format("--latency-ms={}", speed.latency_ms),
                                     fmt::format("--jitter-ms={}", speed.jitter_ms),
                                     fmt::format("--iops={}", speed.iops),
                                     fmt::format("--mib-s={}", speed.mib_s),
                                     fmt::format("--queue={}", name_of(cluster.queue)),
                                     fmt::format("--seed={}", cluster.seed * kMaxDisks + number)};
    arrays_.emplace_back(bench, DiskSite{number, placement.endpoints[number], sync},
                         std::move(options));
  }
}

Command Arrays::format_command() const {
  // Every sector is written, and the usual wills would take 6 GiB at 800 hosts.
  constexpr uint32_t kMostHostsWithUsualWills = 200;
  Command format{.arguments = {bench_.first_programs / "tenure", "format",
                               fmt::format("--hosts={}", cluster_.hosts)},
                 .log = kFormatLog};
  if (cluster_.hosts > kMostHostsWithUsualWills)
    format.arguments.emplace_back("--will-size=512KiB");
  return format;
}

void Arrays::set_up(judge::DiskState contents, Done done) {
  Command ask_size = format_command();
  ask_size.arguments.emplace_back("--size");
  if (bench_.storage == Storage::kLoop4k) ask_size.arguments.emplace_back("--sector-size=4096");
  bench_.launcher.start(std::move(ask_size), [=, this](int code) {
    if (code != 0 || !(std::ifstream(kFormatLog) >> bytes_)) {
      throw exit_error("tenure format --size", code, kFormatLog);
    }
    const auto start = [&](DiskNumber disk, Done serving) {
      arrays_[disk].start(array_bytes(), contents, std::move(serving));
    };
    for_all(here_, start, done);
  });
}

void Arrays::format(Done done) {
  Command command = format_command();
  auto& arguments = command.arguments;
  if (cluster_.profile.empty()) {
    arguments.push_back(fmt::format("--renew={}", to_seconds(cluster_.timers.renew)));
    arguments.push_back(fmt::format("--fence={}", to_seconds(cluster_.timers.fence)));
  } else {
    arguments.push_back("--timers=" + cluster_.profile);
  }
  // A format takes spare IDs for as long as there is room.
  const std::string lun = cluster_.spare_luns ? disk::lun_suffix(0, bytes_) : "";
  for (const Array& array : each()) arguments.push_back(array.address(lun));
  bench_.launcher.start(std::move(command), [done = std::move(done)](int code) {
    if (code != 0) throw exit_error("tenure format", code, kFormatLog);
    done();
  });
}

std::string Arrays::next_address(DiskNumber disk) const {
  const uint64_t offset = disk < cluster_.disks && !on_second_lun_[disk] ? bytes_ : 0;
  return arrays_.at(disk).address("locks-{name}" + disk::lun_suffix(offset, bytes_));
}

void Arrays::shut_down(Done done) {
  shut_down_ = true;
  for_all(here_, [this](DiskNumber disk, Done gone) { arrays_[disk].stop(gone); }, done);
}

judge::Outage Arrays::outage_of(std::vector<DiskNumber> disks) const {
  return {.disks = std::move(disks), .disk_count = cluster_.disks};
}

void Arrays::impose(const Event& event, const std::vector<judge::HostNumber>& hosts, Duration until,
                    Done done) {
  const std::string id = fmt::format("line {}", event.line);
  const disk::Command fault = fault_of(event, id, hosts);
  std::optional<judge::Outage> outage;
  if (event.action != Action::kSlow) {
    outage = outage_of(event.disks);
    outage->hosts = hosts;
    outage->traffic = event.traffic;
  }
  const auto lift = [this, &event, id, outage] {
    bench_.record_fault(event, false, outage);
    for (const DiskNumber disk : event.disks) arrays_[disk].lift(id, [] {});
    bench_.say("the {} of line {} is over", name_of(event.action), event.line);
  };
  for_all(
      event.disks, [&](DiskNumber disk, Done set) { arrays_[disk].impose(id, fault, set); },
      [=, this, &event] {
        bench_.record_fault(event, true, outage);
        run_at(bench_.io, until, lift);
        done();
      });
}

void Arrays::in_turn(std::function<void(Done)> step) {
  turns_.push_back(std::move(step));
  if (turns_.size() == 1) next_turn();
}

void Arrays::next_turn() {
  if (turns_.empty() || shut_down_) return;
  turns_.front()([this] {
    asio::post(bench_.io, [this] {
      turns_.pop_front();
      next_turn();
    });
  });
}

void Arrays::change(const Event& event, Done done) {
  in_turn([this, &event, done](Done next) {
    const Done finish = [=] {
      done();
      next();
    };
    if (event.action == Action::kKillDisk) return kill(event, finish);
    if (event.action == Action::kStartDisk) return start(event, finish);
    if (event.action == Action::kCorrupt) return corrupt(event, finish);
    for_all(event.disks, [this](DiskNumber disk, Done d) { arrays_[disk].snapshot(d); }, finish);
  });
}

// The event's other disks are skipped, and counted.
std::vector<DiskNumber> Arrays::those_that(const Event& event,
                                           const std::function<bool(const Array&)>& qualify) {
  std::vector<DiskNumber> disks;
  for (const DiskNumber disk : event.disks) {
    if (qualify(arrays_[disk])) {
      disks.push_back(disk);
    } else {
      bench_.records.write(judge::SkippedRecord{now(), event.line});
      bench_.say("line {} is skipped for disk {}", event.line, disk);
    }
  }
  return disks;
}

void Arrays::kill(const Event& event, Done done) {
  const auto disks = those_that(event, &Array::up);
  if (disks.empty()) return done();
  for (const DiskNumber disk : disks) killed_by_[disk] = &event;
  for_all(
      disks, [this](DiskNumber disk, Done gone) { arrays_[disk].crash(gone); },
      [=, this, &event] {
        bench_.record_fault(event, true, outage_of(disks));
        done();
      });
}

void Arrays::start(const Event& event, Done done) {
  const auto can_start = [&](const Array& array) {
    return !array.up() && (event.disk_state != judge::DiskState::kSnapshot || array.has_snapshot());
  };
  const auto start = [&](DiskNumber disk, Done serving) {
    bench_.record_fault(*killed_by_.at(disk), false, outage_of({disk}));
    arrays_[disk].start(array_bytes(), event.disk_state, std::move(serving));
  };
  for_all(those_that(event, can_start), start, std::move(done));
}

void Arrays::corrupt(const Event& event, Done done) {
  const auto has_sector = [&](const Array& array) {
    return array.up() && event.sector < bytes_ / kSectorBytes;
  };
  const auto disks = those_that(event, has_sector);
  if (disks.empty()) return done();
  for_all(
      disks,
      [&](DiskNumber disk, Done d) {
        arrays_[disk].corrupt(event.sector + (on_second_lun_[disk] ? bytes_ / kSectorBytes : 0), d);
      },
      [this, &event, done] {
        bench_.record_fault(event, true);
        done();
      });
}

void Arrays::abort_connections(judge::HostNumber host, Done done) {
  for_all(here_, [&](DiskNumber disk, Done d) { arrays_[disk].abort_connections(host, d); }, done);
}

}  // namespace tenure::lab
