#include "libvirt/mounts.h"

#include <unistd.h>

#include <algorithm>
#include <functional>
#include <regex>

#include "base/in_quotes.h"
#include "libvirt/arrays.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "libvirt/patience.h"
#include "libvirt/resource.h"
#include "libvirt/rewrites.h"
#include "libvirt/storage.h"
#include "libvirt/superblocks.h"
#include "platform/disks/local_devices.h"
#include "tenure/client.h"
#include "wire/image_leases.h"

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
  const Storage storage = storage_of(device, settings.root);
  if (storage.local) return false;
  return !storage.arrays.empty() || disks_to_write({}, {.local = true, .path = device}, settings) ||
         !is_local_device(folder_of_device(device, settings.root)) ||
         (settings.tenure && std::ranges::any_of(settings.tenure->disks, looks_local));
}

// One that is starting has yet to become QEMU.
Result<> check_not_used_here(const fs::path& node, const Libvirtd& libvirtd, const fs::path& root) {
  for (const Libvirtd::Qemu& qemu : libvirtd.pid_files()) {
    const GuestStatus guest = libvirtd.status(qemu.guest).value_or(GuestStatus());
    if (!qemu.runs() && !guest.is_starting()) continue;
    for (const std::string& image : guest.images) {
      if (std::error_code gone; image.starts_with("/dev/") &&
                                (fs::canonical(image, gone) == node || overlap(image, node, root)))
        return failure("guest {} is using {}", in_quotes(qemu.guest), in_quotes(image));
    }
  }
  return {};
}

// Each host that mounts a cluster file system is like a guest that has a file in it.
Result<std::vector<LeaseRequest>> leases_to_mount(const std::string& device, bool is_clustered,
                                                  const Settings& settings) {
  return leases_of({.disks = {{.local = true, .path = device}}}, settings).map([&](auto leases) {
    const auto own = std::ranges::find(leases, identity_lease(device, settings).value_or(""),
                                       &LeaseRequest::name);
    if (!is_clustered || own == leases.end()) return leases;
    own->shared = true;
    LeaseRequest mark = *own;
    mark.name = mark_of_parts(mark.name);
    leases.push_back(std::move(mark));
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
  if (Expected<> shut = shut_gates(gates, proxy); !shut) return shut;
  const auto granted = client->acquire_all(leases, kWaitForStart);
  open_gates(gates, proxy);
  return granted ? Expected<>() : tl::make_unexpected(granted.error());
}

// For a device that other hosts may reach.
Result<> hold_until_unmounted(const Pool& pool, const Settings& settings, const Proxy& proxy) {
  const std::string& device = pool.devices[0];
  if (Result<> known = check_has_identity(device, settings); !known) return known;
  auto leases = leases_to_mount(device, has_cluster_file_system(pool), settings);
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

// Only this host's daemon gives that reason.
bool keeps_its_lease(const Pool& pool, const Settings& settings, const std::string& socket) {
  const std::optional<std::string> lease = identity_lease(pool.devices[0], settings);
  const std::optional<Status> seen = lease ? look_up(*lease, socket) : std::nullopt;
  return seen && seen->leases.size() == 1 &&
         seen->leases[0].waits_for.ends_with(wire::kKeptByMount);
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
  std::error_code missing;
  const fs::path node = fs::canonical(device, missing);
  if (missing) return failure("cannot find {}: {}", in_quotes(device), missing.message());
  if (!may_be_shared(device, settings)) {
    return check_not_used_here(node, libvirtd, settings.root).and_then([&] {
      return hold_for_new_part({device});
    });
  }
  if (Result<> alone = check_one_device(pool); !alone) return alone;
  const Proxy proxy(getpid());
  if (is_mounted(pool, settings) && keeps_its_lease(pool, settings, proxy.socket_path())) return {};
  return hold_until_unmounted(pool, settings, proxy);
}

std::vector<Pool> mounted_pools(const Libvirtd& libvirtd) {
  const Settings settings = libvirtd.settings();
  std::vector<Pool> pools;
  for (Pool& pool : libvirtd.known_pools()) {
    if (!settings.locking || pool.kind != "fs" || pool.devices.size() != 1) continue;
    const std::string& device = pool.devices[0];
    const bool is_waived = !settings.requires_leases && lacks_identity(device, settings);
    if (std::ranges::count(pools, pool.devices, &Pool::devices) == 0 &&
        is_mounted(pool, settings) && may_be_shared(device, settings) && !is_waived)
      pools.push_back(std::move(pool));
  }
  return pools;
}

Protection examine(const Pool& pool, const Settings& settings, const std::string& socket) {
  if (keeps_its_lease(pool, settings, socket))
    return judge_rest(pool, Protection::Kind::kProtected);
  return {Protection::Kind::kLacking, "its mount keeps no lease", "Run: tenure adopt"};
}

Protection adopt_pool(const Pool& pool, const Settings& settings, const std::string& socket) {
  if (keeps_its_lease(pool, settings, socket))
    return judge_rest(pool, Protection::Kind::kProtected);
  const Result<> held = hold_until_unmounted(pool, settings, Proxy(getpid(), socket));
  if (held) return judge_rest(pool, Protection::Kind::kAdopted);
  // Its start may have been under way.
  if (keeps_its_lease(pool, settings, socket))
    return judge_rest(pool, Protection::Kind::kProtected);
  return {Protection::Kind::kExposed, held.error(),
          "If another host uses the device, stop one of them at once. Then run tenure adopt again"};
}

}  // namespace tenure::libvirt
