#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sim/world/world.h"

namespace tenure::sim {

// How long a host may take to connect again.
inline constexpr Duration kReconnect = 300ms;

enum class Part : uint8_t { kWholeHost, kDaemon, kFeeder, kClients };

// Something that a host or a disk suffered.
struct Trouble {
  enum class Kind : uint8_t {
    kStall,
    kBlip,  // Connections broke, and could be made again at once.
    kErrors,
    kDiskDown,
    kSlowdown,  // No worse than hosts must endure.
    kOtherDiskFault,
    kHang,     // Of a whole host.
    kRestart,  // A daemon was killed, and another was started.
    kOtherHostFault,
  };

  Kind kind;
  Hosts hosts;  // Empty for all.
  Disks disks;
  Instant from;
  Instant to;  // kForever until it is known.
};

// Breaks things, and keeps the record of it. Faults on a host that is down do nothing.
class Faults {
 public:
  // How long each host takes to see that its connection broke.
  using Notice = std::function<Duration(HostNumber)>;

  explicit Faults(World& world);

  // The workload line for the history's records of the next faults. Without it, each has its own.
  void set_line(judge::Line line) { line_ = line; }

  void cut(const Hosts& hosts, const Disks& disks, Cut cut, Duration length,
           Traffic traffic = Traffic::kAll);
  // Errors for only the requests that touch those sectors.
  void fail_sectors(const Hosts& hosts, const Disks& disks, Range sectors, Duration length,
                    Traffic traffic = Traffic::kWrites);
  void hold_sectors(HostNumber host, const Disks& disks, Hold hold, Duration length);
  void stall(const Disks& disks, Duration length, Traffic traffic = Traffic::kAll);
  void slow(const Disks& disks, Speed speed, Duration length);
  // Holds up only the host's next write to each disk, if it is sent soon.
  void delay_write(HostNumber host, const Disks& disks, Duration length);
  void blip(const Hosts& hosts, const Disks& disks);
  // For a while, the hosts' address for that place leads to another disk, which they share. It is
  // returned. A host that is diverted already stays as it is.
  std::shared_ptr<const Storage> divert(Hosts hosts, DiskNumber disk, const Storage& other,
                                        Duration length);
  // Each host notices at its own time, within `notice`.
  void kill_disk(DiskNumber disk, Duration notice = 1ms);
  void start_disk(DiskNumber disk);
  // Both of those.
  void crash_disk(DiskNumber disk, Duration notice, Duration length);
  // It restarts at once, as the copy is, and is in doubt.
  void restore_disk(DiskNumber disk, const Storage& copy, const Notice& notice);
  // The same, but no connection breaks.
  void roll_back_unseen(DiskNumber disk, const Storage& copy);
  // For what the disk's contents cause: it is as good as down until end_doubt().
  void begin_doubt(DiskNumber disk);
  void end_doubt(DiskNumber disk);
  void doubt_for_good(DiskNumber disk);
  // The same for a disk that some host counts no write on, from now and for that long.
  void note_no_vote(DiskNumber disk, Duration length);

  void kill_host(HostNumber host);
  void freeze(HostNumber host, Part part, Duration length);
  void kill_daemon(HostNumber host, std::optional<Duration> restart_after);
  void kill_feeder(HostNumber host, std::optional<Duration> restart_after);

  const std::vector<Trouble>& troubles() const { return troubles_; }
  // When the last fault that has a set length is over.
  Instant calm_at() const { return calm_at_; }

 private:
  // A fault that lasts until it is lifted.
  struct Open {
    size_t trouble;
    judge::Line line;
  };

  judge::Line next_line() { return line_ != 0 ? line_ : ++own_lines_; }
  void note(Trouble::Kind kind, const Hosts& hosts, const Disks& disks, Duration length);
  void impose(judge::Action action, std::optional<judge::Outage> outage, Duration length,
              Step lift);

  World& world_;
  Context& context_;
  judge::Line line_ = 0;
  judge::Line own_lines_ = 0;
  std::vector<Trouble> troubles_;
  std::vector<std::optional<Open>> killed_;  // By disk.
  std::vector<std::optional<size_t>> doubted_;
  std::map<DiskNumber, size_t> voteless_;
  Instant calm_at_{};
};

}  // namespace tenure::sim
