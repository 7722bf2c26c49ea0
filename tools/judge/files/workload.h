#pragma once

// What clients ask for and what breaks, and when. docs/dev/workloads.md describes the file.

#include <cstdint>
#include <filesystem>
#include <iosfwd>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "disk/queue/policy.h"
#include "protocol/timers.h"

namespace tenure::judge {

using disk::QueuePolicy;

using HostNumber = uint32_t;  // A host's place in the test, from 0. Not its host ID.
using DiskNumber = uint32_t;  // From 0.
using Line = uint32_t;        // Of the workload file, from 1.

// A value that is left out means no limit.
struct DiskSpeed {
  std::optional<double> latency_ms;
  std::optional<double> jitter_ms;
  std::optional<double> iops;
  std::optional<double> mib_s;

  bool operator==(const DiskSpeed&) const = default;
};

struct Cluster {
  uint32_t hosts = 0;
  uint32_t disks = 3;
  uint64_t seed = 0;
  Duration duration{};
  DiskSpeed disk;
  QueuePolicy queue = QueuePolicy::kFifo;
  std::vector<HostNumber> down;     // Not started.
  std::string profile = "default";  // Empty if the file gave `renew` and `fence` instead.
  Timers timers = *Timers::profile("default");
  uint32_t spare_disks =
      0;                    // For `grow`. They follow the others, and have no images and no faults.
  bool spare_luns = false;  // Each array has a second LUN, for `replace_disk`.

  bool operator==(const Cluster&) const = default;
};

enum class Action : uint8_t {
  kAcquire,
  kRelease,
  kHandover,
  kCampaign,
  kKillHost,
  kStartHost,
  kStopHost,
  kFreezeHost,
  kKillDaemon,
  kCut,
  kStall,
  kSlow,
  kSnapshotDisk,
  kKillDisk,
  kStartDisk,
  kRepairDisk,
  kCorrupt,
  kRemoveDisk,
  kAddDisk,
  kReplaceDisk,
  kGrow,
  kShrink,
  kRaiseLevel,
  kUpgradeHost,
};

// The operator gives these on some host.
inline bool is_a_command(Action action) {
  return action == Action::kRepairDisk ||
         (action >= Action::kRemoveDisk && action <= Action::kRaiseLevel);
}

enum class HostState : uint8_t { kIntact, kEmpty, kClone };
enum class DiskState : uint8_t { kIntact, kEmpty, kSnapshot };
enum class Frozen : uint8_t { kWholeHost, kDaemon, kClients };
enum class CutMode : uint8_t { kSilent, kError, kLoseReplies };
enum class Traffic : uint8_t { kAll, kWrites };

// As the file spells it.
std::string_view name_of(Action action);
std::string_view name_of(CutMode mode);

// One line of the file. Fields that its action does not take keep their defaults.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields are grouped by meaning.
struct Event {
  Line line = 0;
  Duration at{};
  Action action = Action::kAcquire;
  std::string tag;

  bool all_hosts = false;  // Every host that is up at the time; `hosts` is then empty.
  std::vector<HostNumber> hosts;
  std::vector<DiskNumber> disks;    // "all" is spelled out.
  std::vector<std::string> leases;  // For a campaign, its one election.

  Duration wait{};               // acquire, handover
  std::optional<Duration> hold;  // acquire, campaign; unset means for good
  std::optional<Duration> write_every;
  bool together = false;
  bool shared = false;
  HostNumber from = 0;  // handover
  HostNumber to = 0;

  // "for". Always set for freeze_host, cut, stall and slow. For kill_daemon, unset means never.
  std::optional<Duration> length;

  bool after_renewal = false;  // kill_host: wait for each host's next renewal, and kill it then.
  std::optional<uint32_t> host_id;  // start_host
  HostState host_state = HostState::kIntact;
  HostNumber clone_of = 0;
  double clock_rate = 1;
  Frozen only = Frozen::kWholeHost;           // freeze_host
  CutMode mode = CutMode::kSilent;            // cut
  Traffic traffic = Traffic::kAll;            // cut, stall, slow: "only"
  DiskSpeed speed;                            // slow
  DiskState disk_state = DiskState::kIntact;  // start_disk
  uint64_t sector = 0;                        // corrupt

  bool operator==(const Event&) const = default;
};

struct Workload {
  Cluster cluster;
  std::vector<Event> events;  // In order of time, and of line.

  // Null if that line holds no event.
  const Event* event_at(Line line) const;

  bool operator==(const Workload&) const = default;
};

// An error starts with "line N: ", or with "FILE: line N: ".
Result<Workload> parse_workload(std::string_view text);
Result<Workload> read_workload(const std::filesystem::path& file);

void write_workload(const Workload& workload, std::ostream& out);

// The disk that holds the lease's image.
DiskNumber image_disk(std::string_view lease, uint32_t disks);

}  // namespace tenure::judge
