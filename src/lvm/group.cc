#include "lvm/group.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <thread>

#include "images/leases.h"
#include "libvirt/patience.h"
#include "lvm/activity.h"

namespace tenure::lvm {
namespace {

using namespace std::chrono_literals;
using Kind = Lock::Kind;

constexpr auto kWaitForDaemon = 10s;
constexpr auto kWaitForLun = 3s;
// At boot, tenured is ready before it has joined.
constexpr auto kWaitForJoin = 120s;
constexpr auto kTimeToFollow = 2 * Group::kFollowLunsEvery;
constexpr auto kListLeasesEvery = 30s;

tl::unexpected<Error> refusal(std::string why) {
  return tl::make_unexpected(Error{ErrorCode::kRefused, std::move(why)});
}

// Repeats the call for that long while it fails in one of those ways.
auto insist(std::chrono::seconds patience, const std::set<ErrorCode>& passing, const auto& call) {
  const auto end = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(100ms)) {
    auto outcome = call();
    if (outcome || !passing.contains(outcome.error().code) ||
        std::chrono::steady_clock::now() > end)
      return outcome;
  }
}

std::vector<Lock> volumes_in(const std::string& group, const Held& held) {
  std::vector<Lock> volumes;
  for (const auto& [lease, mode] : held) {
    if (const std::optional<std::string> name = Lock::name_in(lease)) {
      Lock lock(group, *name);
      if (lock.kind == Kind::kVolume && lock.lease == lease) volumes.push_back(std::move(lock));
    }
  }
  return volumes;
}

}  // namespace

Group::Group(const std::string& name, const std::string& socket)
    : name_(name),
      membership_("tenure: LVM group " + name),
      account_(std::string(kAccounts) + name, socket),
      note_(socket + ".lvm-" + name) {}

Expected<Held> Group::list() const {
  return insist(kWaitForDaemon, {ErrorCode::kDisconnected}, [this] { return account_.list(); })
      .map([](const std::vector<Holding>& holdings) {
        Held held;
        for (const Holding& each : holdings)
          held.emplace_hint(held.end(), each.name, each.shared ? Mode::kShared : Mode::kExclusive);
        return held;
      });
}

bool Group::is_started() {
  const std::scoped_lock alone(mutex_);
  return !lock_volume_.empty();
}

Expected<> Group::start(const std::string& lock_volume, const std::string& cluster,
                        uint64_t host_id) {
  const std::scoped_lock alone(mutex_);
  settled_ = false;
  const LeaseRequest share{.name = membership_, .image_disks = ImageDisks::none(), .shared = true};
  Expected<> joined = insist(kWaitForJoin, {ErrorCode::kUnavailable, ErrorCode::kTimeout},
                             [&] { return account_.hold({share}, kWaitForDaemon); });
  if (!joined) return joined;
  const std::optional<Status> status = libvirt::look_up(membership_, account_.socket_path());
  if (!status) return refusal("tenured does not answer");
  if (status->cluster != cluster) {
    return refusal(fmt::format("its locks are in cluster {}, and this host is in {}", cluster,
                               status->cluster));
  }
  lock_volume_ = lock_volume;
  uuid_ = uuid_of_group(lock_volume);
  if (storage_.leases_by_uuid.empty()) storage_.leases_by_uuid = read_lun_note(note_, uuid_);
  host_id_ = host_id;
  return {};
}

Expected<> Group::stop() {
  const std::scoped_lock alone(mutex_);
  // If they take longer, `follow_luns` gives those shares back.
  for (const auto end = std::chrono::steady_clock::now() + kTimeToFollow;;) {
    const bool is_last_look = std::chrono::steady_clock::now() >= end;
    if (have_others_followed(storage_.leases, added_, is_last_look)) added_.clear();
    if (added_.empty() || is_last_look) break;
    std::this_thread::sleep_for(500ms);
  }
  lock_volume_.clear();
  if (!wanted_.empty()) robbed_.add_running();
  wanted_.clear();
  return settle().map([](auto&&) {});
}

Expected<std::optional<Mode>> Group::mode_of(const std::string& lock) {
  const std::scoped_lock alone(mutex_);
  return list().map([&](const Held& held) { return Lock(name_, lock).mode_in(held); });
}

// Whether a leftover may be.
bool Group::may_be_a_commands() { return earlier_commands_run() || robbed_.may_run(); }

bool Group::may_be_active(const std::string& volume) const {
  const std::optional<ActiveVolumes> active = ActiveVolumes::now(name_, uuid_);
  return !active || !active->devices_of(volume).empty();
}

void Group::read_storage(bool is_recent) {
  PhysicalVolumes found = PhysicalVolumes::of(name_, lock_volume_, storage_, is_recent);
  if (found.leases_by_uuid != storage_.leases_by_uuid)
    write_lun_note(note_, uuid_, found.leases_by_uuid);
  storage_ = std::move(found);
}

LeaseRequest Group::on_storage() const {
  return {.image_disks = storage_.image_disks, .image = "/dev/" + name_ + "/"};
}

// A LUN can be shared before its array is known.
bool Group::are_widened_for(const PhysicalVolumes& luns) const {
  return !luns.image_disks || luns.image_disks == widened_to_;
}

// It comes before any share of a new LUN, so that such a share shows it to have been done.
Expected<> Group::widen_volumes(const Held& held) {
  const std::vector<Lock> volumes = volumes_in(name_, held);
  std::vector<LeaseRequest> all(volumes.size(), on_storage());
  for (size_t i = 0; i < volumes.size(); ++i) {
    all[i].name = volumes[i].lease;
    all[i].shared = held.at(volumes[i].lease) == Mode::kShared;
  }
  // Usually each has all the disks, which this one call shows.
  if (all.empty() || account_.hold(std::move(all), kNoWait)) return {};
  settled_ = false;
  for (const Lock& volume : volumes) {
    if (Expected<> widened = volume.widen(account_, held, on_storage()); !widened) return widened;
  }
  return {};
}

// As for a guest: see libvirt/overlaps.cc.
Expected<> Group::check_nobody_has(const std::string& mark) const {
  const std::optional<Status> seen = libvirt::look_up(mark, account_.socket_path());
  if (seen && seen->problem.empty() && !seen->leases.empty() && seen->leases[0].is_free())
    return {};
  LeaseRequest alone = on_storage();
  alone.name = mark;
  alone.image_disks = ImageDisks::none();
  return account_.hold_admitted({alone}, kWaitForLun).and_then([&] {
    return account_.give_back({mark});
  });
}

Expected<> Group::share_luns(const Held& held) {
  std::vector<LeaseRequest> shares;
  for (const std::string& lease : storage_.leases) {
    if (held.contains(lease)) continue;
    unrivalled_.erase(lease);
    shares.push_back(on_storage());
    shares.back().name = lease;
    shares.back().shared = true;
  }
  Expected<> step;
  if (!shares.empty() || !are_widened_for(storage_)) {
    if (step = widen_volumes(held); !step) return step;
    widened_to_ = storage_.image_disks;
  }
  if (!shares.empty()) {
    step = account_.hold_admitted(shares, kWaitForLun);
    if (!step && step.error().code == ErrorCode::kUnavailable)
      step = account_.hold_admitted(shares, Lock::kLongWait);
  }
  for (const std::string& lease : storage_.leases) {
    if (!is_mark(lease) || unrivalled_.contains(lease)) continue;
    for (const std::string& rival : rivals_of_mark(lease))
      step = step.and_then([&] { return check_nobody_has(rival); });
    if (step) unrivalled_.insert(lease);
  }
  return step;
}

// `vgcfgrestore` and `vgreduce --force` can take a LUN out while a volume here still writes to it.
void Group::free_departed_luns(const Held& held) {
  std::vector<std::string> departed;
  std::ranges::copy_if(storage_.departed, std::back_inserter(departed),
                       [&](const std::string& lease) { return held.contains(lease); });
  if (departed.empty()) return;
  const std::optional<ActiveVolumes> active = ActiveVolumes::now(name_, uuid_);
  if (!active) return;
  const std::set<std::string> in_use = leases_of_devices(active->devices_below());
  std::erase_if(departed, [&](const std::string& lease) { return in_use.contains(lease); });
  if (!departed.empty()) (void)account_.release(departed);
}

// Any host may have added a LUN since this one's volumes were locked. They come to use it only by a
// command on this host, which locks the metadata first.
Expected<> Group::follow_growth(Mode metadata) {
  const Expected<Held> held = list();
  if (!held || (volumes_in(name_, *held).empty() && added_.empty()))
    return held.map([](const Held&) {});
  read_storage();
  free_departed_luns(*held);
  return share_luns(*held).and_then(
      [&] { return metadata == Mode::kExclusive ? widen_volumes(*held) : Expected<>(); });
}

// Or may have, as leftovers.
bool Group::has_volumes() const {
  return !settled_ || std::ranges::any_of(wanted_, [this](const auto& each) {
    return Lock(name_, each.first).kind == Kind::kVolume;
  });
}

// A host may share a LUN for another reason, such as a guest on its other partition. Only a list of
// every lease tells, which is costly in a large cluster.
bool Group::may_have_volumes(const std::set<uint32_t>& hosts) const {
  const std::optional<Status> seen = libvirt::status_of({}, account_.socket_path());
  if (!seen || !seen->problem.empty()) return true;
  const auto is_one = [&](const LeaseHolder& host) { return hosts.contains(host.host_id); };
  return std::ranges::any_of(seen->leases, [&](const Status::Lease& lease) {
    const std::optional<std::string> name = Lock::name_in(lease.name);
    if (!name) return false;
    const Lock lock(name_, *name);
    return lock.kind == Kind::kVolume && (lease.name == lock.lease || lease.name == lock.gate) &&
           ((lease.holder && is_one(*lease.holder)) || std::ranges::any_of(lease.readers, is_one) ||
            std::ranges::any_of(lease.claimants, is_one));
  });
}

// Whether each host that shares one of those LUNs' leases shares all that were added, or is seen to
// have no volume.
bool Group::have_others_followed(const std::set<std::string>& luns,
                                 const std::set<std::string>& added, bool may_list_leases) const {
  if (added.empty()) return true;
  size_t due = 0;                       // Another host may have taken one out again.
  std::map<uint32_t, size_t> followed;  // By host ID.
  for (const std::string& lease : luns) {
    due += added.count(lease);
    const std::optional<Status> seen = libvirt::look_up(lease, account_.socket_path());
    if (!seen || !seen->problem.empty() || seen->leases.empty()) return false;
    for (const LeaseHolder& reader : seen->leases.front().readers) {
      if (reader.host_id != seen->host_id) followed[reader.host_id] += added.count(lease);
    }
  }
  std::set<uint32_t> behind;
  for (const auto& [host, count] : followed) {
    if (count < due) behind.insert(host);
  }
  return behind.empty() || (may_list_leases && !may_have_volumes(behind));
}

void Group::follow_luns() {
  std::unique_lock alone(mutex_);
  if (added_.empty() && (lock_volume_.empty() || !has_volumes())) return;
  const auto [lock_volume, recent, added] = std::tuple(lock_volume_, storage_, added_);
  const auto now = std::chrono::steady_clock::now();
  const bool may_list_leases = now >= next_listing_;
  if (may_list_leases) next_listing_ = now + kListLeasesEvery;
  alone.unlock();
  const PhysicalVolumes luns =
      lock_volume.empty() ? recent : PhysicalVolumes::of(name_, lock_volume, recent);
  const bool are_followed = have_others_followed(luns.leases, added, may_list_leases);
  const Expected<Held> held = list();
  alone.lock();
  if (!added.empty() && added == added_ && are_followed) {
    added_.clear();
    settled_ = false;
  }
  const auto is_held = [&](const std::string& lease) { return held->contains(lease); };
  if (!held || lock_volume_.empty()) return;
  if (!std::ranges::all_of(luns.leases, is_held) || std::ranges::any_of(luns.departed, is_held) ||
      !are_widened_for(luns))
    (void)follow_growth(Mode::kShared);
}

Expected<> Group::become(const Lock& lock, Mode mode, const Held& held) {
  if (lock.is_settled(held, mode)) return {};
  // The global lock guards devices that are in no group, on any array.
  if (lock.kind == Kind::kGlobal) {
    const ImageDisks disks = mode == Mode::kShared ? ImageDisks::none() : ImageDisks();
    return lock.become(mode, account_, held, {.image_disks = disks});
  }
  // A command takes the metadata's lock before any volume's, and has looked for that.
  const auto metadata = wanted_.find(Lock::kMetadataName);
  const bool is_recent =
      lock.kind == Kind::kVolume && metadata != wanted_.end() && !metadata->second.as_leftover;
  read_storage(is_recent);
  if (lock.kind == Kind::kVolume && !lock.mode_in(held) && storage_.are_unknown)
    return refusal("its physical volumes cannot be found, so they could not be guarded");
  const bool is_a_new_volume = lock.kind == Kind::kVolume && !lock.mode_in(held);
  return (is_a_new_volume ? share_luns(held) : Expected<>()).and_then([&] {
    return lock.become(mode, account_, held, on_storage());
  });
}

Expected<> Group::become(const Lock& lock, Mode mode) {
  return list().and_then([&](const Held& held) { return become(lock, mode, held); });
}

Expected<> Group::lock(const std::string& name, Mode mode) {
  const std::scoped_lock alone(mutex_);
  Lock lock(name_, name);
  if (Lock::name_in(lock.lease) != name) return refusal("no lock can have that name");
  // lvmlockd asks for a command's passing lock just as for an activation's.
  const auto metadata = wanted_.find(Lock::kMetadataName);
  lock.is_admitted = metadata != wanted_.end() && metadata->second.mode == Mode::kExclusive &&
                     commands_only_change_volumes(name_);
  const bool converts = wanted_.contains(name);
  // A settled account has no leftover, and only a volume's lock depends on the other leases.
  const Expected<Held> held = settled_ && !converts && lock.kind != Kind::kVolume ? Held() : list();
  if (!held) return tl::make_unexpected(held.error());
  const std::optional<Mode> before = lock.mode_in(*held);

  if (!converts && before == Mode::kExclusive && mode == Mode::kShared && may_be_a_commands()) {
    settled_ = false;
  } else if (Expected<> taken = become(lock, mode, *held); !taken) {
    settled_ = false;
    if (before) (void)become(lock, *before);
    return taken;
  }
  if (lock.kind == Kind::kMetadata) {
    // A command that only reads would go on without the lock.
    if (Expected<> followed = follow_growth(mode); !followed && mode == Mode::kExclusive) {
      settled_ = false;
      (void)(before ? become(lock, *before) : account_.give_back({lock.lease, lock.gate}));
      return followed;
    }
    luns_before_ = storage_.leases;
  }
  if (before && mode == Mode::kShared) settled_ = false;  // Its gate may still be closed.
  if (converts) {
    wanted_[name] = {mode};
  } else {
    wanted_[name] = {
        mode, before, !before && lock.writes(mode) ? storage_.failures() : std::nullopt,
        before == Mode::kShared && mode == Mode::kExclusive && !commands_may_activate(name_)};
  }
  return {};
}

// Otherwise the daemon goes by the kernel's log, in which any array's trouble counts.
bool Group::has_written_cleanly(const Lock& lock, const Wanted& wanted) const {
  if (lock.kind == Kind::kGlobal) return true;
  if (lock.kind == Kind::kMetadata && wanted.mode == Mode::kShared) return !wanted.as_leftover;
  return wanted.failures && wanted.failures == storage_.failures();
}

// Adds the leases that nothing needs once those have gone.
std::vector<std::string> Group::with_unneeded(std::vector<std::string> leases, Held held) const {
  for (const std::string& lease : leases) held.erase(lease);
  bool has_locks = false;
  for (const auto& [lease, mode] : held) {
    const std::optional<std::string> name = Lock::name_in(lease);
    if (name && Lock(name_, *name).kind == Kind::kVolume) return leases;
    has_locks |= name.has_value();
  }
  for (const auto& [lease, mode] : held) {
    if ((is_identity(lease) && added_.empty()) ||
        (lease == membership_ && !has_locks && lock_volume_.empty()))
      leases.push_back(lease);
  }
  return leases;
}

Expected<> Group::unlock(const std::string& name) {
  const std::scoped_lock alone(mutex_);
  const auto entry = wanted_.extract(name);
  if (!entry) return refusal("this process does not have that lock");
  const Wanted& wanted = entry.mapped();
  const Lock lock(name_, name);
  if (lock.kind == Kind::kMetadata && wanted.mode == Mode::kExclusive) {
    read_storage();
    if (storage_.publish(lock_volume_)) read_storage();
    std::ranges::set_difference(storage_.leases, luns_before_, std::inserter(added_, added_.end()));
    next_listing_ = std::chrono::steady_clock::now() + kTimeToFollow;
    if (std::erase_if(added_, [this](auto& lease) { return !storage_.leases.contains(lease); }) > 0)
      settled_ = false;
    (void)follow_growth(Mode::kShared);
  }
  const bool was_settled = std::exchange(settled_, false);
  // `lvmlockctl --drop` and `--stop-lockspaces` release a command's locks under it, this one first.
  if (lock.kind == Kind::kMetadata && is_being_changed(name_)) {
    robbed_.add_running();
    return {};
  }
  if (wanted.as_leftover && may_be_a_commands()) return {};
  if (lock.kind == Kind::kVolume && robbed_.may_run()) return {};
  if (lock.kind == Kind::kVolume && may_be_active(name))
    return wanted.is_passing ? become(lock, Mode::kShared) : Expected<>();
  return (was_settled && lock.kind != Kind::kVolume ? Held() : list())
      .and_then([&](Held held) {
        const auto leases = with_unneeded({lock.lease, lock.gate}, std::move(held));
        return has_written_cleanly(lock, wanted) ? account_.give_back(leases)
                                                 : account_.release(leases);
      })
      .map([&] { settled_ = was_settled; });
}

Expected<std::vector<std::string>> Group::sweep() {
  const std::scoped_lock alone(mutex_);
  return settled_ ? std::vector<std::string>() : settle();
}

Expected<std::vector<std::string>> Group::settle() {
  settled_ = false;
  // In this order: such a command may be just about to activate a volume.
  if (may_be_a_commands()) return {};
  const std::optional<ActiveVolumes> active = ActiveVolumes::now(name_, uuid_);
  if (!active) return refusal("sysfs does not show which volumes are active");
  Expected<Held> held = list();
  if (!held) return tl::make_unexpected(held.error());

  std::set<std::string> leftovers;
  for (const auto& [lease, mode] : *held) {
    if (const auto name = Lock::name_in(lease); name && !wanted_.contains(*name))
      leftovers.insert(*name);
  }
  bool finished = true;
  for (const auto& [name, wanted] : wanted_) {
    const Lock lock(name_, name);
    finished &= lock.is_settled(*held, wanted.mode);
    (void)become(lock, wanted.mode, *held);
  }
  std::vector<std::string> keepers;
  std::vector<std::string> due;
  for (const std::string& name : leftovers) {
    const Lock lock(name_, name);
    const std::vector<std::string> devices = active->devices_of(name);
    if (devices.empty()) {
      due.insert(due.end(), {lock.lease, lock.gate});
    } else if (lock.mode_in(*held) == Mode::kShared) {
      (void)become(lock, Mode::kShared, *held);
    }
    keepers.insert(keepers.end(), devices.begin(), devices.end());
  }
  due = with_unneeded(std::move(due), std::move(*held));
  return (due.empty() ? Expected<>() : account_.release(due)).map([&] {
    settled_ = finished && keepers.empty();
    return keepers;
  });
}

}  // namespace tenure::lvm
