#include "lvm/calls.h"

#include <fmt/core.h>
#include <syslog.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>

#include "base/in_quotes.h"
#include "libvirt/guest_leases.h"
#include "libvirt/patience.h"
#include "libvirt/resource.h"
#include "lvm/groups.h"
#include "lvm/sectors.h"

namespace tenure::lvm {
namespace {

using libvirt::text_of;

constexpr std::string_view kLockspaces = "lvm_";
constexpr uint32_t kSizes = SANLK_RES_ALIGN1M | SANLK_RES_ALIGN2M | SANLK_RES_ALIGN4M |
                            SANLK_RES_ALIGN8M | SANLK_RES_SECTOR512 | SANLK_RES_SECTOR4K;

std::atomic<bool> in_use = false;

Groups& groups() {
  static auto* const kGroups = new Groups(default_socket_path());
  return *kGroups;
}

std::string group_in(const char* lockspace) {
  const std::string name(lockspace, strnlen(lockspace, SANLK_NAME_LEN));
  return is_a_group(lockspace) ? name.substr(kLockspaces.size()) : "";
}

Group* started(const char* lockspace) {
  Group* const group = groups().find(group_in(lockspace));
  return group != nullptr && group->is_started() ? group : nullptr;
}

int complain(const std::string& subject, const std::string& why, int result) {
  const std::string line = fmt::format("Tenure: {}: {}", in_quotes(subject), why);
  syslog(LOG_DAEMON | LOG_WARNING, "%s", line.c_str());
  if (std::getenv("JOURNAL_STREAM") == nullptr) std::fprintf(stderr, "%s\n", line.c_str());
  return result;
}

int finish(const char* lockspace, const Expected<>& outcome) {
  if (outcome) return 0;
  const Error& error = outcome.error();
  int result = error.code == ErrorCode::kRefused ? SANLK_ERROR : -EIO;
  if (error.code == ErrorCode::kBusy || error.code == ErrorCode::kTimeout) result = -EAGAIN;
  return complain(group_in(lockspace), libvirt::sentence_for(error), result);
}

int result_of(const Outcome<>& outcome) { return outcome ? 0 : outcome.error(); }

std::string path_of(const sanlk_disk& disk) { return std::string(text_of(disk.path)); }
std::string name_of(const sanlk_resource& resource) { return std::string(text_of(resource.name)); }

Mode mode_of(const sanlk_resource& resource) {
  return (resource.flags & SANLK_RES_SHARED) != 0 ? Mode::kShared : Mode::kExclusive;
}

void fill(char (&field)[SANLK_NAME_LEN], std::string_view text) {
  std::ranges::fill(field, 0);
  text.copy(field, SANLK_NAME_LEN);
}

int write_name(const sanlk_resource& slot, const std::string& name) {
  return result_of(
      write_slot(path_of(slot.disks[0]), slot.disks[0].offset,
                 {std::string(text_of(slot.lockspace_name)), name, slot.flags & kSizes}));
}

// The caller frees the list.
template <typename T>
int copy_out(const std::vector<T>& all, T** list, int& count) {
  count = static_cast<int>(all.size());
  if (list == nullptr || all.empty()) return 0;
  *list = static_cast<T*>(calloc(all.size(), sizeof(T)));
  if (*list == nullptr) return -ENOMEM;
  std::ranges::copy(all, *list);
  return 0;
}

Expected<> take_charge() {
  return groups().take_charge().map([] { groups().keep_sweeping(); });
}

}  // namespace

bool is_a_group(const char* lockspace) {
  return lockspace != nullptr &&
         std::string_view(lockspace, strnlen(lockspace, SANLK_NAME_LEN)).starts_with(kLockspaces);
}

bool is_in_use() { return in_use; }

// lvmlockd asks only to learn whether the lock manager runs.
int version(uint32_t* version, uint32_t* protocol) {
  if (!Account::all_in_use(default_socket_path())) return -ECONNREFUSED;
  if (version != nullptr) *version = 0x03080500;
  if (protocol != nullptr) *protocol = 1;
  return 0;
}

int read_lockspace(sanlk_lockspace& lockspace) {
  const std::string path = path_of(lockspace.host_id_disk);
  const Outcome<Slot> slot = read_slot(path, lockspace.host_id_disk.offset);
  if (!slot && slot.error() == SANLK_LEADER_MAGIC) {
    return complain(path,
                    "it was not made under Tenure. If sanlock made it, stop the "
                    "group on every host, and set its lock type again",
                    slot.error());
  }
  if (!slot) return slot.error();
  fill(lockspace.name, slot->lockspace);
  lockspace.flags = slot->sizes;
  return 0;
}

int write_lockspace(const sanlk_lockspace& lockspace) {
  const std::optional<Status> status = libvirt::look_up("tenure: LVM", default_socket_path());
  if (!status || status->cluster.empty())
    return complain(group_in(lockspace.name), "tenured is down, or has not reached its disks",
                    -EIO);
  return result_of(write_slot(
      path_of(lockspace.host_id_disk), lockspace.host_id_disk.offset,
      {std::string(text_of(lockspace.name)), status->cluster, lockspace.flags & kSizes}));
}

int read_resource(sanlk_resource& resource) {
  const Outcome<Slot> slot = read_slot(path_of(resource.disks[0]), resource.disks[0].offset);
  if (!slot) return slot.error();
  fill(resource.lockspace_name, slot->lockspace);
  fill(resource.name, slot->name);
  resource.flags = (resource.flags & ~kSizes) | slot->sizes;
  return 0;
}

int write_resource(const sanlk_resource& resource) {
  return write_name(resource, name_of(resource));
}

// sanlock refuses a group that an earlier lvmlockd has left started. Here that is safe.
int add_lockspace(const sanlk_lockspace& lockspace) {
  const std::string path = path_of(lockspace.host_id_disk);
  const Outcome<Slot> slot = read_slot(path, lockspace.host_id_disk.offset);
  if (!slot) return slot.error();
  if (slot->lockspace != text_of(lockspace.name)) return SANLK_LEADER_LOCKSPACE;
  return finish(lockspace.name, take_charge().and_then([&] {
    in_use = true;
    return groups().named(group_in(lockspace.name)).start(path, slot->name, lockspace.host_id);
  }));
}

int remove_lockspace(const sanlk_lockspace& lockspace) {
  Group* const group = started(lockspace.name);
  return group != nullptr ? finish(lockspace.name, group->stop()) : -ENOENT;
}

// A new lvmlockd asks this before it adopts the last one's locks, and may then start no group.
int get_lockspaces(sanlk_lockspace** lockspaces, int& count) {
  if (std::string_view(program_invocation_short_name) == "lvmlockd") (void)take_charge();
  const auto accounts = Account::all_in_use(default_socket_path());
  if (!accounts) return -ECONNREFUSED;
  std::vector<sanlk_lockspace> all;
  for (const std::string& account : *accounts) {
    if (!account.starts_with(Group::kAccounts)) continue;
    all.push_back({.host_id = 1});
    fill(all.back().name, std::string(kLockspaces) + account.substr(Group::kAccounts.size()));
  }
  return copy_out(all, lockspaces, count);
}

// lvmlockd takes a failure to mean that it is alone, and lets the group be removed. So a doubt
// counts as one more host.
int get_hosts(const char* lockspace, sanlk_host** hosts, int& count) {
  Group* const group = started(lockspace);
  if (group == nullptr) return -ENOENT;
  size_t others = 1;
  const std::optional<Status> seen = libvirt::look_up(group->membership(), default_socket_path());
  if (seen && seen->problem.empty() && !seen->leases.empty()) {
    const auto is_other = [&](const LeaseHolder& host) { return host.host_id != seen->host_id; };
    others = std::ranges::count_if(seen->leases[0].readers, is_other) +
             std::ranges::count_if(seen->leases[0].claimants, is_other);
  }
  std::vector<sanlk_host> all(others + 1);
  for (uint64_t id = group->host_id(); sanlk_host & host : all)
    host = {.host_id = id++, .flags = SANLK_HOST_LIVE};
  return copy_out(all, hosts, count);
}

int acquire(const sanlk_resource& resource, uint32_t flags) {
  Group* const group = started(resource.lockspace_name);
  if (group == nullptr) return -ENOSPC;
  if ((flags & SANLK_ACQUIRE_ORPHAN_ONLY) != 0) {
    const auto mode = group->mode_of(name_of(resource));
    if (!mode) return finish(resource.lockspace_name, tl::make_unexpected(mode.error()));
    if (*mode != mode_of(resource)) return *mode ? -EUCLEAN : -ENOENT;
  }
  // Another host has grown the volume. This result has LVM refresh it, which lvremove will need.
  if (result_of(check_slot_exists(path_of(resource.disks[0]), resource.disks[0].offset)) ==
      -EMSGSIZE)
    return -EMSGSIZE;
  return finish(resource.lockspace_name, group->lock(name_of(resource), mode_of(resource)));
}

int convert(const sanlk_resource& resource) {
  Group* const group = started(resource.lockspace_name);
  if (group == nullptr) return -ENOSPC;
  return finish(resource.lockspace_name, group->lock(name_of(resource), mode_of(resource)));
}

int release(std::span<sanlk_resource*> resources, uint32_t flags) {
  const bool renames = flags == SANLK_REL_RENAME;
  if ((flags != 0 && !renames) || resources.size() != (renames ? 2 : 1)) return -EINVAL;
  const sanlk_resource& resource = *resources[0];
  Group* const group = started(resource.lockspace_name);
  if (group == nullptr) return -ENOSPC;
  const int renamed = renames ? write_name(resource, name_of(*resources[1])) : 0;
  const int released = finish(resource.lockspace_name, group->unlock(name_of(resource)));
  return renamed != 0 ? renamed : released;
}

}  // namespace tenure::lvm
