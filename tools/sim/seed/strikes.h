#pragma once

#include <string_view>
#include <vector>

#include "sim/seed/contents.h"
#include "sim/world/faults.h"

namespace tenure::sim {

// Whom a fault is aimed at, and the disk that they are using at that moment.
struct Target {
  HostNumber host;
  DiskNumber disk;
};

// The kinds of fault that a seed chooses from. Each draws its own details.
class Strikes {
 public:
  struct Kind {
    std::string_view name;
    void (Strikes::*strike)(Target);
  };

  Strikes(World& world, Faults& faults, ContentFaults& contents)
      : world_(world), random_(world.context().random), faults_(faults), contents_(contents) {}

  static std::vector<Kind> kinds(bool forgetting);
  static std::vector<Kind> rare_kinds(bool forgetting);
  static std::vector<Kind> cache_kinds();
  // Calls off the later steps of faults that have several.
  void stop() { stopped_ = true; }
  void restart(Target target);

 private:
  void crash(Target target);
  void power_loss(Target target);
  void leave(Target target);
  void freeze(Target target);
  void nap(Target target);
  void oversleep(Target target);
  void kill_daemon(Target target);
  void restart_with_writes_queued(Target target);
  void kill_feeder(Target target);
  void squeeze_feeder(Target target);
  void cut(Target target);
  void near_miss(Target target);
  void split(Target target);
  void late_write(Target target);
  void die_with_writes_queued(Target target);
  void stall(Target target);
  void slow(Target target);
  void narrow(Target target);
  void crowd(Target target);
  void straggle(Target target);
  void blip(Target target);
  void crash_disk(Target target);
  void wrong_disk(Target target);
  void wrong_path(Target target);
  void old_disk(Target target);
  void forget_a_grant(Target target);
  void empty_disk(Target target);
  void replace_disk(Target target);
  void corrupt_sector(Target target);

  void fail_sectors(Target target);
  void hide_a_forgotten_grant(Target target);
  void two_old_disks(Target target);
  Range sectors_of(HostNumber host);

  void bad_cells(Target target);
  void late_cells(Target target);

  Duration length();
  std::optional<Duration> length_or_never();
  Disks disks_around(DiskNumber disk);
  Hosts hosts_around(HostNumber host);
  Cut any_cut();
  Traffic any_traffic();
  void freeze_feeder_to_the_brink(HostNumber host, uint32_t times);
  void later(Duration delay, Step step);

  World& world_;
  Random& random_;
  Faults& faults_;
  ContentFaults& contents_;
  bool stopped_ = false;
};

}  // namespace tenure::sim
