#include "libvirt/saved_guests.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <limits>
#include <map>
#include <vector>

#include "base/in_quotes.h"
#include "base/time.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/patience.h"
#include "libvirt/save_file.h"
#include "libvirt/storage.h"
#include "platform/file_descriptor.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// Where a date shows every write, the start is read only to notice a copy that kept the date.
constexpr off_t kHashedIfDated = 256 << 20;

std::optional<uint64_t> hash_of(int image, off_t bytes) {
  std::vector<char> buffer(4 << 20);
  uint64_t hash = 0;
  for (off_t done = 0; done < bytes;) {
    const ssize_t size = read(image, buffer.data(), buffer.size());
    if (size < 0) return std::nullopt;
    if (size == 0) break;
    hash = XXH3_64bits_withSeed(buffer.data(), size, hash);
    posix_fadvise(image, done, size, POSIX_FADV_DONTNEED);
    done += size;
  }
  return hash;
}

// Unset if nothing would show a change. An NFS server may let root see only a file's date.
std::optional<std::string> fingerprint_of(const std::string& path, const Settings& settings) {
  drop_page_cache(path);
  const FileDescriptor image(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status) != 0)
    return std::nullopt;
  const bool dated = storage_of(path, settings.root).dated;
  const auto hash =
      hash_of(image.get(), dated ? kHashedIfDated : std::numeric_limits<off_t>::max());
  if (!hash && !dated) return std::nullopt;
  const statx_timestamp written = dated ? status.stx_mtime : statx_timestamp();
  return fmt::format("{:016x}:{}.{:09}", hash.value_or(0), written.tv_sec, written.tv_nsec);
}

std::vector<GuestStatus::Disk> unshared(std::vector<GuestStatus::Disk> disks) {
  std::erase_if(disks, [](const GuestStatus::Disk& disk) { return disk.shared; });
  return disks;
}

int64_t microseconds_of(fs::file_time_type date) {
  return std::chrono::floor<std::chrono::microseconds>(date.time_since_epoch()).count();
}

// It is the earliest time if the file is missing.
int64_t date_of(const fs::path& file) {
  std::error_code missing;
  return microseconds_of(fs::last_write_time(file, missing));
}

// Nothing in a save file tells it from the guest's earlier ones, so it is known by its date. Where
// the file is not known, as for a managed save, that must fall within the save.
struct Note {
  int64_t earliest = 0;
  int64_t latest = 0;
  std::map<std::string, std::string> fingerprints;  // By the disk's target.
};

std::optional<Note> read_note(const fs::path& file) {
  Note note;
  std::ifstream words(file);
  if (!(words >> note.earliest >> note.latest)) return std::nullopt;
  for (std::string target; words >> target;) words >> note.fingerprints[target];
  return note;
}

Result<> write_file(const fs::path& file, const std::string& text) {
  std::error_code ignored;
  fs::create_directories(file.parent_path(), ignored);
  if (std::ofstream(file) << text << std::flush) return {};
  return failure("cannot write {}", in_quotes(file.native()));
}

Result<> write_note(const fs::path& file, const Note& note) {
  std::string text = fmt::format("{} {}\n", note.earliest, note.latest);
  for (const auto& [target, fingerprint] : note.fingerprints)
    text += fmt::format("{} {}\n", target, fingerprint);
  return write_file(file, text);
}

// The offers of a saved guest stay open for a moment, so nobody can come between it and us. One
// that never ran has made none.
Expected<> take_over_from(GuestStatus guest, const Settings& settings) {
  const auto take = [&] { return take_leases(guest, settings, Proxy(getpid()), kWaitForStart); };
  Expected<> taken = patiently(take);
  if (taken || taken.error().code != ErrorCode::kOutdated) return taken;
  guest.lock_state.clear();
  return patiently(take);
}

Result<> refuse_restore(const Libvirtd& libvirtd, const std::string& guest, std::string_view why) {
  return failure(
      "{}, so its saved memory could corrupt its disks. Boot it afresh, as with virsh start "
      "--force-boot. To restore it all the same, create the file {}",
      why, in_quotes(libvirtd.leave_to_restore(guest).native()));
}

}  // namespace

Result<> note_saved_images(const Libvirtd& libvirtd, const std::string& name,
                           const std::string& /*definition*/) {
  std::error_code ignored;
  fs::remove(libvirtd.sign_of_restore(name), ignored);
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!guest || guest->job != "save") return {};
  fs::remove(libvirtd.note_of_save(name), ignored);
  const std::vector<GuestStatus::Disk> disks = unshared(guest->disks);
  if (disks.empty() || exists(libvirtd.leave_to_restore(name), ignored)) return {};

  // libvirtd last wrote the status as the save began.
  Note note{date_of(libvirtd.status_file(name)), microseconds_of(fs::file_time_type::clock::now())};
  const Settings settings = libvirtd.settings();
  if (const Expected<> taken = take_over_from(*guest, settings); !taken)
    return failure("the save cannot be noted: {}", sentence_for(taken.error()));
  for (const GuestStatus::Disk& disk : disks) {
    if (const std::optional<std::string> fingerprint = fingerprint_of(disk.path, settings))
      note.fingerprints[disk.target] = *fingerprint;
  }
  return write_note(libvirtd.note_of_save(name), note);
}

Result<> note_save_file(const Libvirtd& libvirtd, const std::string& guest, const fs::path& file,
                        fs::file_time_type began) {
  std::optional<Note> note = read_note(libvirtd.note_of_save(guest));
  std::error_code unseen;
  if (!note || note->latest < microseconds_of(began) || !exists(file, unseen)) return {};
  note->earliest = note->latest = date_of(file);
  return write_note(libvirtd.note_of_save(guest), *note);
}

Result<> begin_restore(const Libvirtd& libvirtd, const std::string& guest,
                       const std::string& definition) {
  std::error_code ignored;
  const bool allowed = fs::remove(libvirtd.leave_to_restore(guest), ignored);
  fs::remove(libvirtd.sign_of_restore(guest), ignored);
  if (allowed || unshared(writable_disks(definition, libvirtd.pools())).empty()) return {};
  fs::create_directories(libvirtd.leave_to_restore(guest).parent_path(), ignored);

  const std::optional<Note> note = read_note(libvirtd.note_of_save(guest));
  if (!note) return refuse_restore(libvirtd, guest, "this host has no note of the guest's save");
  const std::optional<fs::path> file = find_save_file(getppid(), uuid_in(definition));
  if (!file || date_of(*file) < note->earliest || date_of(*file) > note->latest)
    return refuse_restore(libvirtd, guest, "the file lacks the date of the guest's last save here");
  return write_file(libvirtd.sign_of_restore(guest), "");
}

Result<> check_saved_images(const Libvirtd& libvirtd, const GuestStatus& guest) {
  std::error_code ignored;
  if (!fs::remove(libvirtd.sign_of_restore(guest.name), ignored)) return {};
  const Note note = read_note(libvirtd.note_of_save(guest.name)).value_or(Note());
  const Settings settings = libvirtd.settings();
  for (const GuestStatus::Disk& disk : unshared(guest.disks)) {
    const auto then = note.fingerprints.find(disk.target);
    const bool noted = then != note.fingerprints.end();
    const auto now = noted ? fingerprint_of(disk.path, settings) : std::nullopt;
    if (now && *now == then->second) continue;
    return refuse_restore(
        libvirtd, guest.name,
        fmt::format("disk {} {} changed since the guest was saved", in_quotes(disk.target),
                    now ? "has" : "cannot be read from here, and may have"));
  }
  return {};
}

}  // namespace tenure::libvirt
