#include "libvirt/comeback/persistent.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/in_quotes.h"
#include "libvirt/comeback/xml.h"
#include "libvirt/programs.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// It is a copy of that definition, and is kept under another name once that is mended.
fs::path note_of(const Libvirtd& libvirtd, const std::string& guest) {
  return libvirtd.root() / "var/lib/tenure/outdated-guests" / (guest + ".xml");
}

bool write_all(const FileDescriptor& file, const std::string& text) {
  return file && write(file.get(), text.data(), text.size()) == std::ssize(text);
}

Result<> write_note(const Libvirtd& libvirtd, const std::string& guest) {
  const fs::path note = note_of(libvirtd, guest);
  std::error_code there;
  create_directories(note.parent_path(), there);
  const FileDescriptor folder(open(note.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(
      open(note.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_DSYNC | O_CLOEXEC, 0600));
  if (folder && write_all(file, contents_of(libvirtd.definition_file(guest))) &&
      fsync(folder.get()) == 0)
    return {};
  return failure("cannot write {}: {}", in_quotes(note.native()), std::strerror(errno));
}

bool has_image_of(const std::vector<GuestStatus::Disk>& disks, const GuestStatus::Disk& one) {
  return std::ranges::any_of(disks, [&](const GuestStatus::Disk& other) {
    return other.image() == one.image() || same_image(other.path, one.path);
  });
}

Result<> check_no_base(const GuestStatus& guest, const GuestStatus& then) {
  for (const GuestStatus::Disk& disk : guest.disks) {
    if (has_image_of(then.backing, disk))
      return failure("{} was a backing file then", in_quotes(disk.image()));
  }
  return {};
}

// A disk that only one of the two has may have been plugged in or out just for this run.
bool has_moved_on(const GuestStatus& defined, const GuestStatus& running) {
  return std::ranges::any_of(defined.disks, [&](const GuestStatus::Disk& disk) {
    const auto now = std::ranges::find(running.disks, disk.target, &GuestStatus::Disk::target);
    return now != running.disks.end() && !has_image_of(running.disks, disk);
  });
}

// Whether the guest would start on the very images of the definition that is noted.
bool is_as_noted(const Libvirtd& libvirtd, const std::string& name, const GuestStatus& guest) {
  const GuestStatus noted = read_definition(contents_of(note_of(libvirtd, name)), libvirtd.pools());
  return !noted.uuid.empty() && noted.uuid == guest.uuid && check_same_images(guest, noted);
}

}  // namespace

Result<> check_same_images(const GuestStatus& guest, const GuestStatus& then) {
  if (Result<> apart = check_no_base(guest, then); !apart) return apart;
  for (const GuestStatus::Disk& disk : guest.disks) {
    if (!has_image_of(then.disks, disk))
      return failure("{} was not its disk then", in_quotes(disk.image()));
  }
  for (const GuestStatus::Disk& disk : then.disks) {
    if (!has_image_of(guest.disks, disk))
      return failure("{} was its disk too", in_quotes(disk.image()));
  }
  return {};
}

// Where the guest ran last, or has brought its definition, a difference is the operator's own wish.
Result<> note_if_outdated(const Libvirtd& libvirtd, const GuestStatus& guest) {
  const bool has_run_elsewhere = guest.is_arriving()
                                     ? !guest.arrives_with_definition()
                                     : guest.rescue != 0 && !guest.is_rescued_at_home;
  const GuestStatus defined = libvirtd.definition(guest.name);
  if (!has_run_elsewhere || defined.uuid != guest.uuid) return {};
  const std::string live =
      without_transient_overlays(definition_in(libvirtd.status_file(guest.name)));
  if (!has_moved_on(defined, read_definition(live, libvirtd.pools()))) return {};
  return write_note(libvirtd, guest.name);
}

Result<> check_not_outdated(const Libvirtd& libvirtd, const GuestStatus& guest) {
  if (guest.rescue != 0 || guest.is_arriving() || !is_as_noted(libvirtd, guest.name, guest))
    return {};
  return failure(
      "it has had other disks since this host's definition was made. Mend that, or remove {}",
      in_quotes(note_of(libvirtd, guest.name).native()));
}

Result<> mend_if_outdated(const Libvirtd& libvirtd, const std::string& guest,
                          const std::string& live) {
  const GuestStatus defined = libvirtd.definition(guest);
  const GuestStatus running = read_definition(live, libvirtd.pools());
  const fs::path note = note_of(libvirtd, guest);
  std::error_code missing;
  const bool is_outdated =
      is_as_noted(libvirtd, guest, defined) || !check_no_base(defined, running);
  if (!is_outdated || !has_moved_on(defined, running)) {
    fs::remove(note, missing);
    return {};
  }
  if (Result<> noted = write_note(libvirtd, guest); !noted) return noted;
  const std::string mended = with_images_of(live, contents_of(note));
  if (Result<> done = define(mended, "qemu:///system"); !done) return done;
  const fs::path kept = fs::path(note).replace_extension(".old");
  fs::rename(note, kept, missing);
  report(guest, "had an outdated definition here, which now has the images that it runs on",
         "the old one is in " + in_quotes(kept.native()));
  return {};
}

// It has the guest's passwords, so it goes into no file that has a name.
Result<> define(const std::string& definition, const std::string& uri) {
  const FileDescriptor file(memfd_create("definition", MFD_CLOEXEC));
  if (!write_all(file, definition)) return failure("cannot pass it on: {}", std::strerror(errno));
  return output_of({system_root() / "usr/bin/virsh", "--connect", uri, "define", "--file",
                    fmt::format("/proc/{}/fd/{}", getpid(), file.get())})
      .map([](const auto&) {});
}

}  // namespace tenure::libvirt
