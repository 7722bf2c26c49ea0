#include "libvirt/guard/mounts.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>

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
#include "platform/disks/local_devices.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// Where GFS2's superblock starts, and OCFS2's for each size of block.
constexpr std::array<std::pair<int, std::string_view>, 5> kClusterSignatures{
    {{65536, "\x01\x16\x19\x70"},
     {1024, "OCFSV2"},
     {2048, "OCFSV2"},
     {4096, "OCFSV2"},
     {8192, "OCFSV2"}}};

bool has_cluster_file_system(const std::string& device, const std::string& format) {
  if (!format.empty() && format != "auto") return format == "gfs2" || format == "ocfs2";
  drop_page_cache(device);
  return std::ranges::any_of(kClusterSignatures, [&](const auto& signature) {
    std::string found(signature.second.size(), '\0');
    std::ifstream(device).seekg(signature.first).read(found.data(), std::ssize(found));
    return found == signature.second;
  });
}

// Many hosts may each have a drive of their own under one path, or with one cloned UUID.
bool may_be_shared(const std::string& device, const Settings& settings) {
  const Storage storage = storage_of(device, settings.root);
  if (storage.local) return false;
  if (!storage.arrays.empty() || disks_to_write({}, {.local = true, .path = device}, settings))
    return true;
  struct stat node{};
  return !storage.identity.empty() && stat(device.c_str(), &node) == 0 &&
         !is_local_device(settings.root / "sys/dev/block" /
                          fmt::format("{}:{}", major(node.st_rdev), minor(node.st_rdev)));
}

Result<> check_not_read_here(const fs::path& node, const Libvirtd& libvirtd) {
  for (const Libvirtd::Qemu& qemu : libvirtd.qemus()) {
    for (const std::string& image : libvirtd.status(qemu.guest).value_or(GuestStatus()).images) {
      if (std::error_code gone; image.starts_with("/dev/") && fs::canonical(image, gone) == node)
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
Expected<> take_as_a_client(std::vector<LeaseRequest> leases, const fs::path& node) {
  const Proxy proxy(getpid());
  std::vector<LeaseRequest> written = leases;
  std::erase_if(written, std::mem_fn(&LeaseRequest::shared));
  const std::vector<LeaseRequest> gates = gates_of(written);
  for (LeaseRequest& lease : leases) lease.image = node;  // A link may be gone before the mount is.
  Expected<Client> client = Client::connect();
  if (!client) return tl::make_unexpected(client.error());
  if (Expected<> shut = shut_gates(gates, proxy); !shut) return shut;
  const auto granted = client->acquire_all(leases, kWaitForStart);
  open_gates(gates, proxy);
  return granted ? Expected<>() : tl::make_unexpected(granted.error());
}

}  // namespace

Result<> hold_for_mount(const std::string& device, const std::string& format) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  std::error_code missing;
  const fs::path node = fs::canonical(device, missing);
  if (missing) return failure("cannot find {}: {}", in_quotes(device), missing.message());
  if (!may_be_shared(device, settings)) {
    return check_not_read_here(node, libvirtd).and_then([&] {
      return hold_for_new_part({device});
    });
  }
  if (Result<> known = check_has_identity(device, settings); !known) return known;
  auto leases = leases_to_mount(device, has_cluster_file_system(device, format), settings);
  if (!leases) return failure("{}", leases.error());
  std::erase_if(*leases, [](const LeaseRequest& lease) { return !is_identity(lease.name); });
  if (leases->empty()) return {};

  const Proxy proxy(getpid());
  Expected<> held = patiently([&] { return name_image(take_as_a_client(*leases, node), *leases); });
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

}  // namespace tenure::libvirt
