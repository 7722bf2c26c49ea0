#include "daemon/holders/mount_waits.h"

#include <algorithm>
#include <system_error>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/device_arrays.h"
#include "daemon/holders/device_calls.h"
#include "images/stacks.h"
#include "images/storage.h"
#include "protocol/kept_by_mount.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 100ms;

void note_changes(own_mounts::History& history) try {
  history.look();
} catch (const std::system_error&) {
  return;  // Each wait looks again, and reports it.
}

// An external journal or log is in no list of file systems, but is claimed like their devices.
void add_if_a_journal(const std::string& device, FileSystems& keepers) {
  const std::optional<dev_t> number = block_devices::number_within_dev(device);
  if (number && second_devices_of_host().contains(*number)) keepers.try_emplace(*number);
}

// One that is stalled counts as claimed, and holds up no other.
bool answers_unclaimed(const char* path) {
  bool stalled = false;
  const auto gives_up = [&](const std::string&, Duration asleep) { return stalled = asleep > 0s; };
  return device_calls::make_all({{is_unclaimed, path}}, gives_up).value_or(false) && !stalled;
}

void add_journals_on(const BlockDevice& image, FileSystems& keepers) {
  if (!image.is_still_there()) return;
  for (const dev_t device : devices_over(image.number))
    add_if_a_journal(device_path_of(device), keepers);
}

}  // namespace

MountWaits::MountWaits(EventLoop& loop, LockDisks lock_disks)
    : loop_(loop),
      lock_disks_(std::move(lock_disks)),
      watch_(loop.io(), [history = history_] { note_changes(*history); }) {
  note_changes(*history_);
}

MountWaits::Claim MountWaits::add(own_mounts::Claim claim) {
  if (claim.device.empty()) return std::make_shared<own_mounts::Claim>(std::move(claim));
  const auto place = claims_.insert(claims_.end(), std::move(claim));
  return {&*place, [this, place](void*) { claims_.erase(place); }};
}

void MountWaits::await(const Claim& claim, std::function<void()> ended, Delay delay) {
  next_.push_back({{*claim}, claim, std::move(ended), std::move(delay)});
  if (running_.empty()) next_round_.set(kLongAgo);
}

void MountWaits::look(std::vector<Wait>& waits, own_mounts::History& history,
                      own_mounts::Judge judge) try {
  const FileSystems listed = own_mounts::with_unlisted(history.look());
  // Each is asked about once, however many leases it keeps.
  std::map<std::pair<dev_t, uint64_t>, bool> ended;
  const auto has_ended = [&](const auto& keeper) {
    const auto [known, is_first] = ended.try_emplace({keeper.first, keeper.second.serial});
    if (!is_first) return known->second;
    FileSystems awaited{keeper};
    drop_ended(awaited, listed, answers_unclaimed);
    return known->second = awaited.empty();
  };
  for (Wait& wait : waits) {
    if (!wait.keepers) {
      FileSystems suspects = listed;
      suspects.merge(history.since(wait.claim.since));
      wait.keepers = judge.keepers(wait.claim, std::move(suspects));
      if (wait.claim.of_pool) add_if_a_journal(wait.claim.device, *wait.keepers);
      if (!wait.claim.shared) add_journals_on(wait.claim.image, *wait.keepers);
    }
    std::erase_if(*wait.keepers, has_ended);
    if (wait.keepers->empty()) continue;
    wait.cause = device_path_of(wait.keepers->begin()->first) + std::string(kKeptByMount);
  }
} catch (const std::system_error& error) {
  for (Wait& wait : waits) wait.cause = std::string("proof that it left no mount: ") + error.what();
}

own_mounts::Judge MountWaits::make_judge() const {
  // Only a new mount makes it worth finding out.
  auto is_elsewhere = [lock_disks = lock_disks_, map = image_map_,
                       arrays = std::optional<DeviceArrays>()](DiskSet disks,
                                                               dev_t device) mutable {
    if (!arrays) arrays.emplace(lock_disks, map);
    return arrays->is_on_none_of(disks, device) || arrays->is_local(device);
  };
  return {{claims_.begin(), claims_.end()}, std::move(is_elsewhere)};
}

void MountWaits::run_round() {
  std::erase_if(next_, [](const Waiter& waiter) { return waiter.owner.expired(); });
  if (next_.empty() || !running_.empty()) return;
  running_.swap(next_);
  std::vector<Wait> waits;
  std::ranges::transform(running_, std::back_inserter(waits), &Waiter::wait);
  thread_.run(IoThreads::Turn::kLater,
              [this, waits, history = history_, judge = make_judge()]() mutable {
                look(waits, *history, std::move(judge));
                return [this, waits = std::move(waits)] { end_round(waits); };
              });
}

void MountWaits::end_round(const std::vector<Wait>& waits) {
  next_round_.set(next_.empty() ? host_now() + kLookEvery : kLongAgo);
  std::vector<Waiter> waiters = std::exchange(running_, {});
  for (size_t index = 0; index < waits.size(); ++index) {
    Waiter& waiter = waiters[index];
    if (waiter.owner.expired()) continue;
    const std::string told = std::exchange(waiter.wait, waits[index]).cause;
    if (waiter.wait.keepers && waiter.wait.keepers->empty()) {
      waiter.ended();
      continue;
    }
    if (waiter.wait.cause != told) waiter.delay(waiter.wait.cause);
    next_.push_back(std::move(waiter));
  }
}

}  // namespace tenure
