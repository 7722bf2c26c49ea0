#include "libvirt/guard/writes.h"

#include <algorithm>
#include <functional>
#include <regex>

#include "base/in_quotes.h"
#include "libvirt/images.h"
#include "libvirt/outputs.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/releases.h"
#include "libvirt/rewrites.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// Most local files that libvirtd's programs write are their own, and must need no tenured.
bool is_local_image(const std::string& path, const Libvirtd& libvirtd) {
  const auto is_in = [&](const Pool& pool) {
    return !pool.folder.empty() && path.starts_with((fs::path(pool.folder) / "").native());
  };
  const auto writes_it = [&](const GuestStatus& guest) {
    return std::ranges::count(guest.disks, path, &GuestStatus::Disk::path) != 0;
  };
  return is_locked_by_qemu(path) || std::ranges::any_of(libvirtd.known_pools(), is_in) ||
         std::ranges::any_of(libvirtd.known_guests(), writes_it);
}

// libvirt keeps a TPM's state in a folder that it names by the guest's UUID. Empty for other files.
std::string guest_of_tpm_state(const std::string& path) {
  std::smatch found;
  std::regex_search(path, found, std::regex("/swtpm/([-0-9a-f]{36})/"));
  return found.str(1);
}

// Unset unless its QEMU runs here, and has the guest's leases.
std::optional<GuestStatus> running_guest(const std::string& uuid, const Libvirtd& libvirtd) {
  if (uuid.empty()) return std::nullopt;
  for (const Libvirtd::Qemu& qemu : libvirtd.qemus()) {
    const std::optional<GuestStatus> guest = libvirtd.status(qemu.guest);
    if (guest && guest->uuid == uuid && !guest->is_arriving()) return guest;
  }
  return std::nullopt;
}

bool is_a_disk_of(const GuestStatus& guest, const std::string& path) {
  std::vector<std::string> images = guest.read_only;
  for (const auto* disks : {&guest.disks, &guest.firmware})
    std::ranges::transform(*disks, std::back_inserter(images), &GuestStatus::Disk::path);
  return std::ranges::any_of(images,
                             [&](const std::string& image) { return same_image(image, path); });
}

// A guest has an image's leases before QEMU opens it and after QEMU has closed it. Those are the
// times when its own job makes an overlay or a copy, or removes one.
void drop_those_of(const GuestStatus& guest, std::vector<LeaseRequest>& leases) {
  const Proxy proxy(guest.pid);
  await_releases(leases, proxy);
  for (const Holding& held : proxy.list().value_or(std::vector<Holding>())) {
    std::erase_if(leases, [&](const LeaseRequest& lease) {
      return lease.name == held.name && (lease.shared || !held.shared);
    });
  }
}

// libvirt does not say when a backing file has left a chain, so its shares would stay.
void release_shares(const GuestStatus& guest, const std::string& path) {
  const Proxy proxy(guest.pid);
  const std::vector<std::string> names = leases_of_image(path, Libvirtd().settings());
  std::vector<std::string> shares;
  for (const Holding& held : proxy.list().value_or(std::vector<Holding>())) {
    if (held.shared && std::ranges::count(names, held.name) != 0) shares.push_back(held.name);
  }
  if (!shares.empty()) (void)proxy.release(shares);
}

// For a job of a guest that runs here.
Result<> hold_beside(const GuestStatus& guest, const std::string& path, std::string_view kind) {
  const Use use = use_of(guest, path);
  // A device's share may be that of a whole, in which the guest still has a part.
  if (use == Use::kNone && kind == kChange && !can_have_parts(path)) release_shares(guest, path);
  if (use == Use::kNone)
    return hold_for_rewrite(working_on(guest.uuid), {path}, std::bind_front(drop_those_of, guest));
  // libvirt removes a backup's scratch file before QEMU has closed it.
  if (use == Use::kWrites && !is_a_disk_of(guest, path)) return {};
  return failure("the guest is using {}", in_quotes(path));
}

// It keeps out the guest itself, and waits for no drain.
LeaseRequest lease_of_guest(const std::string& uuid) {
  return {.name = guest_lease({.uuid = uuid}), .image_disks = ImageDisks::none()};
}

Result<> hold_for_file(const std::string& path, const PermitRequest& request, pid_t libvirtd_pid) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  std::error_code unseen;
  if (!settings.locking || (!fs::exists(path, unseen) && !unseen)) return {};
  const bool is_local = settings.storage_of(path).local;
  if (is_local && !is_local_image(path, libvirtd)) return {};
  if (Result<> tested = check_release(libvirtd_pid); !tested) return tested;

  // A QEMU may keep what libvirtd opens. A log's lease must not stay, or the guest could not
  // migrate.
  const Proxy self = working_on(request.guest).handing_on();
  // The emulator replaces these files as it goes, so they keep no identity.
  if (const std::string uuid = guest_of_tpm_state(path); !uuid.empty())
    return hold_here(self, {lease_of_guest(uuid)});
  if (!unseen && !has_data(path) && lacks_identity(path, settings)) return {};

  const std::optional<GuestStatus> own = running_guest(request.guest, libvirtd);
  if (own) return hold_beside(*own, path, request.kind);
  // A guest that runs elsewhere may use files that have no lease, such as a TPM's in any folder.
  const bool needs_guest = !is_local && !request.guest.empty() && request.kind == kChange;
  return hold_for_rewrite(self, {path}).and_then([&] {
    return needs_guest ? hold_here(self, {lease_of_guest(request.guest)}) : Result<>();
  });
}

}  // namespace

// A renaming asks for a folder. So does the setting up of a TPM, whose folder may still be empty.
Result<> hold_for_write(const PermitRequest& request, pid_t libvirtd) {
  std::error_code unseen;
  if (!fs::is_directory(request.subject, unseen))
    return hold_for_file(request.subject, request, libvirtd);
  if (const std::string folder = request.subject + "/"; !guest_of_tpm_state(folder).empty())
    return hold_for_file(folder, request, libvirtd);
  Result<> held;
  for (fs::recursive_directory_iterator next(request.subject, unseen), end;
       held && !unseen && next != end; next.increment(unseen)) {
    if (std::error_code gone; !next->is_directory(gone))
      held = hold_for_file(next->path(), request, libvirtd);
  }
  return unseen ? failure("cannot list {}: {}", in_quotes(request.subject), unseen.message())
                : held;
}

}  // namespace tenure::libvirt
