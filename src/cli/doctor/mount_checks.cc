// The rule for deployments: a shared device is mounted only under its lease.

#include <libmount/libmount.h>

#include <memory>

#include "base/in_quotes.h"
#include "cli/doctor/doctor.h"
#include "images/location.h"
#include "libvirt/mounts.h"

namespace tenure::doctor {
namespace {

template <auto Free, typename T>
auto owned(T* object) {
  return std::unique_ptr<T, decltype(Free)>(object, Free);
}

// Other hosts mount a cluster file system on purpose.
std::vector<std::string> mounted_at_boot(const libvirt::Settings& settings) {
  const auto table =
      owned<mnt_unref_table>(mnt_new_table_from_file((settings.root / "etc/fstab").c_str()));
  const auto cursor = owned<mnt_free_iter>(mnt_new_iter(MNT_ITER_FORWARD));
  const auto names = owned<mnt_unref_cache>(mnt_new_cache());
  std::vector<std::string> devices;
  for (libmnt_fs* entry = nullptr;
       table && mnt_table_next_fs(table.get(), cursor.get(), &entry) == 0;) {
    const char* const kind = mnt_fs_get_fstype(entry);
    const char* const path = mnt_fs_get_srcpath(entry);  // Null for a tag, such as UUID=.
    if (mnt_fs_match_options(entry, "+noauto") != 0 ||
        is_cluster_file_system({.kind = kind != nullptr ? kind : ""}) ||
        (path != nullptr && !std::string_view(path).starts_with("/dev/")))
      continue;
    const char* const device = mnt_resolve_spec(mnt_fs_get_source(entry), names.get());
    if (const auto shared = path_if_shared(device != nullptr ? device : "", settings))
      devices.push_back(*shared);
  }
  return devices;
}

}  // namespace

void check_mounts(const Config& config, Findings& findings) {
  Check check(findings, "mounts");
  const libvirt::Libvirtd libvirtd;
  for (const std::string& device : mounted_at_boot(libvirtd.settings())) {
    check.fail(
        fmt::format("/etc/fstab mounts the shared device {} before it can have its lease",
                    in_quotes(device)),
        "Give it the option noauto, and mount it as a pool of libvirt's or under tenure run");
  }
  for (const libvirt::SharedMount& mount : shared_mounts(libvirtd.settings())) {
    const libvirt::Protection now = examine(mount, libvirtd, config.socket);
    if (now.is_sound()) {
      check.ok(in_quotes(mount.device) + " is mounted under its lease");
    } else {
      check.fail(
          fmt::format("{} is mounted without its lease: {}", in_quotes(mount.device), now.detail),
          now.remedy);
    }
  }
}

}  // namespace tenure::doctor
