#include "libvirt/mounts.h"

#include <unistd.h>

#include <algorithm>
#include <functional>
#include <regex>

#include "base/in_quotes.h"
#include "client/core.h"
#include "client/shared_connection.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/devices.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "libvirt/patience.h"
#include "libvirt/resource.h"
#include "libvirt/rewrites.h"
#include "libvirt/superblocks.h"
#include "platform/disks/local_devices.h"
#include "platform/small_files.h"
#include "protocol/kept_by_mount.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

bool has_cluster_file_system(const Pool& pool) {
  if (pool.format.empty() || pool.format == "auto") return has_cluster_superblock(pool.devices[0]);
  return pool.format == "gfs2" || pool.format == "ocfs2";
}

Result<> check_one_device(const Pool& pool) {
  const std::regex option("(^|,)(device|journal_dev|journal_path|logdev|rtdev)=");
  const auto names_one = [&](const std::string& text) { return std::regex_search(text, option); };
  if (std::ranges::none_of(pool.options, names_one) && !names_other_devices(pool.devices[0]))
    return {};
  return failure(
      "the file system on {} has a second device, which would get no lease. Keep it on one device, "
      "such as a logical volume",
      in_quotes(pool.devices[0]));
}

// Many hosts may each have a drive of their own under one path, or with one cloned UUID.
bool may_be_shared(const std::string& device, const Settings& settings) {
  const Storage storage = settings.storage_of(device);
  if (storage.local) return false;
  return !storage.arrays.empty() || disks_to_write({}, {.local = true, .path = device}, settings) ||
         !is_local_device(folder_of_device(device, settings.root)) ||
         (settings.tenure && std::ranges::any_of(settings.tenure->disks, looks_local));
}

// Each host that mounts a cluster file system is like a guest that has a file in it.
Result<std::vector<LeaseRequest>> leases_to_mount(const SharedMount& mount,
                                                  const Settings& settings) {
  const std::string& device = mount.device;
  if (!mount.writable && !mount.is_clustered) return leases_of({.read_only = {device}}, settings);
  return leases_of({.disks = {{.local = true, .path = device}}}, settings).map([&](auto leases) {
    if (!mount.is_clustered) return leases;
    for (const std::string& identity : identity_leases(device, settings)) {
      const auto own = std::ranges::find(leases, identity, &LeaseRequest::name);
      if (own == leases.end()) continue;
      own->shared = true;
      LeaseRequest mark = *own;
      mark.name = mark_of_parts(mark.name);
      leases.push_back(std::move(mark));
    }
    return leases;
  });
}

// A proxy's leases would not wait for the mount.
Expected<> take_as_a_client(std::vector<LeaseRequest> leases, const fs::path& node,
                            const Proxy& proxy) {
  std::vector<LeaseRequest> written = leases;
  std::erase_if(written, std::mem_fn(&LeaseRequest::shared));
  const std::vector<LeaseRequest> gates = gates_of(written);
  for (LeaseRequest& lease : leases) lease.image = node;  // A link may be gone before the mount is.
  Expected<Client> client = Client::connect(proxy.socket_path());
  if (!client) return tl::make_unexpected(client.error());
  std::ignore = SharedConnection::of(*client).use(nullptr, [&](SharedConnection::Turn& turn) {
    turn.core().acquires.set_admitted(proxy.is_admitted());
    return Expected<>();
  });
  if (Expected<> shut = shut_gates(gates, proxy); !shut) return shut;
  const auto granted = client->acquire_all(leases, kWaitForStart);
  open_gates(gates, proxy);
  return granted ? Expected<>() : tl::make_unexpected(granted.error());
}

// For a device that other hosts may reach.
Result<> hold_until_unmounted(const SharedMount& mount, const Settings& settings,
                              const Proxy& proxy) {
  const std::string& device = mount.device;
  if (Result<> known = check_has_identity(device, settings); !known) return known;
  auto leases = leases_to_mount(mount, settings);
  if (!leases) return failure("{}", leases.error());
  std::erase_if(*leases, [](const LeaseRequest& lease) { return !is_identity(lease.name); });
  if (leases->empty()) return {};

  std::error_code missing;
  const fs::path node = fs::canonical(device, missing);
  Expected<> held =
      patiently([&] { return name_image(take_as_a_client(*leases, node, proxy), *leases); });
  for (const LeaseRequest& lease : *leases) {
    if (held && is_mark(lease.name)) held = check_no_overlap(lease, proxy, kWaitForStart);
  }
  // A guest of release 0.2.0 has only the lease of its path.
  if (held && settings.automatic) {
    const std::vector by_path{to_read(automatic_lease(device), device, settings)};
    held = patiently([&] { return name_image(proxy.hold(by_path, kWaitForStart), by_path); });
  }
  return held.map([&] { drop_page_cache(device); }).map_error(sentence_for);
}

bool is_mounted(const Pool& pool, const Settings& settings) {
  return std::ranges::any_of(mounts_on(pool.devices[0], settings.root), [&](const Mount& mount) {
    std::error_code missing;
    return fs::equivalent(mount.folder, pool.folder, missing);
  });
}

std::vector<std::string> paths_to_hold(const Pool& pool, const Settings& settings) {
  const std::string& device = pool.devices[0];
  std::vector<std::string> paths{device};
  for (const fs::path& other : rest_of_btrfs(device, settings.root))
    paths.push_back("/dev" / other.filename());
  std::erase_if(paths, [&](const std::string& path) {
    return !may_be_shared(path, settings) ||
           (!settings.requires_leases && lacks_identity(path, settings));
  });
  return paths;
}

// Only this host's daemon gives that reason.
bool keeps_its_lease(const std::string& path, const Settings& settings, const std::string& socket) {
  const std::optional<std::string> lease = identity_lease(path, settings);
  const std::optional<Status> seen = lease ? look_up(*lease, socket) : std::nullopt;
  return seen && seen->leases.size() == 1 && seen->leases[0].waits_for.ends_with(kKeptByMount);
}

std::vector<std::string> paths_not_held(const Pool& pool, const Settings& settings,
                                        const std::string& socket) {
  std::vector<std::string> paths = paths_to_hold(pool, settings);
  if (is_mounted(pool, settings))
    std::erase_if(paths, [&](const auto& path) { return keeps_its_lease(path, settings, socket); });
  return paths;
}

Result<> hold_the_rest(const Pool& pool, const Settings& settings, const Proxy& proxy) {
  for (const std::string& path : paths_not_held(pool, settings, proxy.socket_path())) {
    const SharedMount mount{path, true, has_cluster_file_system(pool)};
    if (Result<> held = hold_until_unmounted(mount, settings, proxy); !held) return held;
  }
  return {};
}

// For a pool that has the leases of the device that it names.
Protection judge_rest(const Pool& pool, Protection::Kind if_sound) {
  const Result<> alone = check_one_device(pool);
  if (alone) return {if_sound};
  return {Protection::Kind::kExposed, alone.error(), "Until then, give no guest its other devices"};
}

}  // namespace

Result<> hold_for_mount(const Pool& pool) {
  const std::string& device = pool.devices[0];
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (std::error_code missing; fs::canonical(device, missing).empty())
    return failure("cannot find {}: {}", in_quotes(device), missing.message());
  if (!may_be_shared(device, settings)) {
    return check_not_used_here(device, libvirtd).and_then([&] {
      return hold_for_new_part({device});
    });
  }
  if (Result<> alone = check_one_device(pool); !alone) return alone;
  return hold_the_rest(pool, settings, working_on()).and_then([&] {
    return check_other_paths(device, libvirtd);
  });
}

std::vector<Pool> mounted_pools(const Libvirtd& libvirtd) {
  const Settings settings = libvirtd.settings();
  std::vector<Pool> pools;
  for (Pool& pool : libvirtd.known_pools()) {
    if (!settings.locking || pool.kind != "fs" || pool.devices.size() != 1) continue;
    if (std::ranges::count(pools, pool.devices, &Pool::devices) == 0 &&
        is_mounted(pool, settings) && !paths_to_hold(pool, settings).empty())
      pools.push_back(std::move(pool));
  }
  return pools;
}

Protection examine(const Pool& pool, const Settings& settings, const std::string& socket) {
  if (paths_not_held(pool, settings, socket).empty())
    return judge_rest(pool, Protection::Kind::kProtected);
  return {Protection::Kind::kLacking, "its mount keeps no lease", "Run: tenure adopt"};
}

Protection adopt_pool(const Pool& pool, const Settings& settings, const std::string& socket) {
  if (paths_not_held(pool, settings, socket).empty())
    return judge_rest(pool, Protection::Kind::kProtected);
  const Result<> held = hold_the_rest(pool, settings, Proxy(getpid(), socket).admitted());
  if (held) return judge_rest(pool, Protection::Kind::kAdopted);
  // Its start may have been under way.
  if (paths_not_held(pool, settings, socket).empty())
    return judge_rest(pool, Protection::Kind::kProtected);
  return {Protection::Kind::kExposed, held.error(),
          "If another host uses the device, stop one of them at once. Then run tenure adopt again"};
}

Protection examine(const SharedMount& mount, const Libvirtd& libvirtd, const std::string& socket) {
  using Kind = Protection::Kind;
  if (mount.writable && !mount.is_clustered) {
    if (const Result<> alone = check_not_used_here(mount.device, libvirtd); !alone)
      return {Kind::kExposed, alone.error(), "Unmount it at once, and check its file systems"};
  }
  const std::optional<std::string> name = identity_lease(mount.device, libvirtd.settings());
  const std::optional<Status> seen = name ? look_up(*name, socket) : std::nullopt;
  if (seen && seen->leases.size() == 1) {
    const auto is_here = [&](const LeaseHolder& holder) { return holder.host_id == seen->host_id; };
    const Status::Lease& lease = seen->leases[0];
    if (lease.holder && is_here(*lease.holder)) return {};
    if (std::ranges::any_of(lease.readers, is_here)) {
      if (!mount.writable || mount.is_clustered) return {};
      return {Kind::kExposed, "it is writable, and this host has only a reader's share",
              "Unmount it, and mount it again"};
    }
  }
  return {Kind::kLacking, "nothing on this host has that",
          "If another host uses the device, unmount it at once. Otherwise run: tenure adopt"};
}

Protection adopt_mount(const SharedMount& mount, const Libvirtd& libvirtd,
                       const std::string& socket) {
  Protection before = examine(mount, libvirtd, socket);
  if (before.kind != Protection::Kind::kLacking) return before;
  const Result<> held =
      hold_until_unmounted(mount, libvirtd.settings(), Proxy(getpid(), socket).admitted());
  if (held) return {Protection::Kind::kAdopted};
  return {Protection::Kind::kExposed, held.error(),
          "If another host uses the device, unmount it at once, and check its file systems"};
}

}  // namespace tenure::libvirt
