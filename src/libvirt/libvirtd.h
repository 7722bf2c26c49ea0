#pragma once

// What the system's libvirtd keeps in files. They can be read while it is down, and from inside one
// of its own calls, where asking it would deadlock.

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "images/storage.h"
#include "libvirt/guest_xml.h"
#include "platform/file_descriptor.h"

namespace tenure::libvirt {

// Empty if the file cannot be read.
std::string contents_of(const std::filesystem::path& file);

// From qemu.conf, qemu-sanlock.conf and tenure.toml.
struct Settings {
  bool locking = false;  // lock_manager = "sanlock"
  // auto_disk_leases. It guards an image that has no identity, by its path. It is off in libvirt,
  // whose settings a package may not edit. Turn it on wherever shared images have none, as on FUSE.
  // See journal/bugs/T45.md.
  bool automatic = false;
  bool requires_leases = true;
  std::string lease_folder;
  Result<Config> tenure;
  std::filesystem::path root;  // Of /proc and /sys.
  // If set, each image is looked at only once. So it is only for a call that changes none.
  std::shared_ptr<std::map<std::string, Storage>> known_storage;

  Storage storage_of(const std::string& image) const;
  // Fails if the image's storage does not carry what [image_names] calls it.
  Result<> check_name_of(const std::string& image) const;
};

inline constexpr std::string_view kPreload = "/tenure-libvirt-preload.so";
inline constexpr std::string_view kUnguarded =
    "libvirtd runs without tenure-libvirt-preload.so, so its commands can overwrite an image that "
    "is in use";
inline constexpr std::string_view kHowToGuard =
    "Run systemctl daemon-reload, and restart libvirtd. If you set LD_PRELOAD for it, list that "
    "library too";

class Libvirtd {
 public:
  struct Qemu {
    std::string guest;
    pid_t pid = 0;

    bool runs() const;
    bool has_argument(std::string_view start) const;
    auto operator<=>(const Qemu&) const = default;
  };

  // Its /etc, /run and /var are under $TENURE_LIBVIRT_ROOT, if that is set.
  Libvirtd();

  Settings settings() const;
  Result<Config> tenure_settings() const;
  const std::filesystem::path& root() const { return root_; }
  bool is_locking() const;
  bool is_installed() const;
  bool has_hook() const;
  // Those that run, and may write to images.
  std::vector<pid_t> daemons() const;
  // Whether one of its daemons runs without the preloaded library. Only root can tell.
  bool lacks_preload() const;

  // Those that run, by name. Any user can list them.
  std::vector<Qemu> qemus() const;
  // Quicker, but it includes those that have ended, and libvirtd's helpers.
  std::vector<Qemu> pid_files() const;
  // The name of the guest that this process runs, or is about to.
  std::optional<std::string> guest_of(pid_t pid) const;
  // Only root can read it.
  std::optional<GuestStatus> status(const std::string& guest) const;
  std::optional<GuestStatus> status_of(pid_t pid) const;
  // libvirt's word for why the guest's last QEMU ended, such as "crashed". Empty if it has none.
  std::string reason_for_end(const std::string& guest) const;
  // The leases and disks of those that run, or have been defined since the host booted.
  std::vector<GuestStatus> known_guests() const;
  GuestStatus definition(const std::string& guest) const;
  // A pool's status, and its definition, which may differ.
  std::vector<Pool> known_pools() const;
  // virsh removes a guest's definition before its volumes.
  Result<> remember_definition(const std::string& guest) const;

  // Until the guest's status lists a new image, its leases look unused. So whoever takes or
  // releases leases by that status first waits for this lock.
  FileDescriptor take_turn(const std::string& guest) const;
  // One that waits for no other share. The second tells whether any is open.
  FileDescriptor share_turn(const std::string& guest) const;
  bool is_turn_taken(const std::string& guest) const;
  // Held from before a save until it is noted.
  FileDescriptor take_turn_to_save(const std::string& guest) const {
    return take_turn("saves/" + guest);
  }

  std::filesystem::path pools() const { return run_ / "storage"; }
  std::filesystem::path hook() const { return etc_ / "hooks/qemu.d/tenure"; }
  std::filesystem::path status_file(const std::string& guest) const;
  std::filesystem::path definition_file(const std::string& guest) const;
  std::filesystem::path managed_save(const std::string& guest) const;

  // It makes the folder: see notes.h.
  std::filesystem::path notes(std::string_view kind) const;

  // Tenure's own files on a guest's last save: see saved_guests.h.
  std::filesystem::path note_of_save(const std::string& guest) const;
  // It has the ID of the process that may run saved memory.
  std::filesystem::path vetted_qemu(const std::string& guest) const;
  // The operator makes this one, to skip the checks of the next launch, and the note for it. It
  // allows a restore that cannot be checked, and spares reading the images; that time was not
  // measured. It is absent by default, because old memory corrupts a changed image. Make it only
  // if nothing has written to the images since the save. See journal/guests-images.md.
  std::filesystem::path leave_to_restore(const std::string& guest) const;

 private:
  std::filesystem::path lock_of(const std::string& guest) const;
  FileDescriptor lock(const std::string& guest, int how) const;

  std::filesystem::path root_;
  std::filesystem::path etc_;
  std::filesystem::path run_;
};

}  // namespace tenure::libvirt
