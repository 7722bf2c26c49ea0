#pragma once

// A cluster whose number of disks changes.

#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {

inline constexpr DiskNumber kD = 3;
inline constexpr DiskNumber kE = 4;
inline constexpr DiskSet kAToC = 0b00111;
inline constexpr DiskSet kDAndE = 0b11000;
inline constexpr DiskSet kAToE = 0b11111;

inline Setup three_of_five(Setup setup = {.hosts = 4}) {
  setup.disks = 5;
  setup.kept = kAToC;
  setup.starts_small = true;
  return setup;
}
inline Setup five_that_keep(DiskSet kept, Setup setup = {.hosts = 4}) {
  setup.disks = 5;
  setup.kept = kept;
  return setup;
}
inline Setup one_of_three(Setup setup = {.hosts = 4}) {
  setup.kept = 1;
  setup.starts_small = true;
  return setup;
}

class ResizeStage : public LostStage {
 public:
  static constexpr HostNumber kLeader = 3;
  enum class Stage : uint8_t { kSmall, kWaiting, kJoint, kLarge };

  // A round waits for the verdict on any claim that was lost at the start.
  explicit ResizeStage(sim::Setup setup = three_of_five()) : LostStage(setup) { wait(1min); }

  DiskSet moving() const { return first_places(world.setup().disks) & ~world.setup().kept; }
  tenure::Step step_of(HostNumber host) { return world.boot(host)->step(); }
  Stage stage_of(HostNumber host) {
    const tenure::Step step = step_of(host);
    if (step.moving.any()) return step.is_joint() ? Stage::kJoint : Stage::kWaiting;
    const bool is_large = step.all(world.setup().formatted()).count() == world.setup().disks;
    return is_large ? Stage::kLarge : Stage::kSmall;
  }
  bool all_come_to(Stage stage, Duration limit = {}) {
    const auto is_there = [&](HostNumber host) { return stage_of(host) == stage; };
    return world.run_until(
        [&] { return !world.members().empty() && std::ranges::all_of(world.members(), is_there); },
        limit);
  }

  // Towards the other side.
  void begin_change(bool vacated = true) {
    outcome_.reset();
    const auto done = [this](Result<> result) { outcome_ = std::move(result); };
    stage_of(kLeader) == Stage::kSmall ? clients(kLeader).add_disks(moving(), done)
                                       : clients(kLeader).remove_disks(moving(), vacated, done);
  }
  // Returns as the leader adopts that step.
  void change_until(Stage stage) {
    begin_change();
    await_leader_at(stage);
  }
  void await_leader_at(Stage stage) {
    ASSERT_TRUE(world.run_until([&] { return stage_of(kLeader) == stage; }, 5min, 100us));
  }
  // Empty if it succeeded.
  std::string await_outcome() {
    world.run_until([this] { return outcome_.has_value(); }, 10min);
    return !outcome_ ? "the command did not return" : *outcome_ ? "" : outcome_->error();
  }
  std::string change(bool vacated = true) {
    begin_change(vacated);
    return await_outcome();
  }
  bool is_done() const { return outcome_.has_value(); }

  std::string name_of(HostNumber host) { return world.boot(host)->options().name; }
  std::string lease_on(DiskNumber disk) {
    for (int number = 0;; ++number) {
      std::string name = fmt::format("vm-{}", number);
      if (world.context().image_disk(name) == disk) return name;
    }
  }
  Label label_of(DiskNumber disk) {
    return decode_headers(*contents(disk).read(Layout::kHeaders.first, Layout::kHeaders.count));
  }

 private:
  std::optional<Result<>> outcome_;
};

inline void power_off(Stage& cluster) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
}

// Empty if it succeeded.
inline std::string maintain_with(Stage& cluster, MaintenanceOptions options,
                                 DiskSet listed = kAToE) {
  Maintainer run(cluster.world, ResizeStage::kLeader, std::move(options), listed);
  return run.await() ? "" : run.result()->error().reason;
}
inline std::string maintain(Stage& cluster, DiskSet without = {}, size_t listed = kMaxDisks) {
  return maintain_with(cluster, {.keep_lost = true, .without = without}, first_places(listed));
}

}  // namespace tenure::sim
