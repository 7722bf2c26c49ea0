#pragma once

// A cluster whose disks move to other addresses.

#include "sim/stories/stage.h"
#include "sim/world/luns.h"

namespace tenure::sim {

class Replacing : public Stage {
 public:
  static constexpr HostNumber kLeader = 3;

  explicit Replacing(uint32_t disks = 3, uint32_t hosts = 4)
      : Stage({.hosts = hosts, .disks = disks, .hostility = {.moves_disks = true}}) {
    wait(1min);  // A round waits for the verdict on any claim that was lost at the start.
  }

  std::string plug_in(DiskNumber disk) {
    crash_disk(disk, 1ms, 1ms);
    std::string address =
        add_lun(world.context(), world.array(disk), world.setup().hosts, world.blank_disk());
    wait(5s);
    return address;
  }
  Storage& old(DiskNumber disk) { return *world.context().retired_luns[disk].back(); }
  // With no contents, the host cannot connect there.
  void mislead(HostNumber host, const std::string& address, std::shared_ptr<Storage> to = {}) {
    world.context().wrong_luns[{host, address}] = std::move(to);
  }

  void begin(DiskNumber disk, const std::string& address, bool vacated = true) {
    outcome.reset();
    clients(kLeader).replace_disk(
        disk, address, vacated, [this](Result<> done) { outcome = done ? "done" : done.error(); });
  }
  std::string await_outcome() {
    world.run_until([this] { return outcome.has_value(); }, 10min);
    return outcome.value_or("the command did not return");
  }
  std::string replace(DiskNumber disk, const std::string& address, bool vacated = true) {
    begin(disk, address, vacated);
    return await_outcome();
  }
  std::string replace(DiskNumber disk) { return replace(disk, plug_in(disk)); }

  tenure::Step step_of(HostNumber host) { return world.boot(host)->step(); }
  bool leader_comes_to(DiskNumber disk, Vote vote) {
    return world.run_until([&] { return step_of(kLeader).vote(disk) == vote; }, 2min, 1ms);
  }
  bool has_the_newest(HostNumber host) {
    const ClusterStatus seen = view(host);
    return std::ranges::all_of(world.all_disks(), [&](DiskNumber disk) {
      const DiskStatus& status = seen.disks[disk];
      return status.address == newest_address(world.context(), disk) &&
             status.state == DiskStatus::State::kOk && status.vote == Vote::kVoting;
    });
  }
  bool all_come_to_the_newest(Duration limit = 4min) {
    for (const Instant end = now() + limit; now() < end; wait(5s)) {
      if (std::ranges::all_of(world.members(), [this](auto h) { return has_the_newest(h); }))
        return !world.members().empty();
    }
    return false;
  }

  std::optional<std::string> outcome;
};

}  // namespace tenure::sim
