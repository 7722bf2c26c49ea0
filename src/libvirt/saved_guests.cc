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
#include "images/storage.h"
#include "libvirt/images.h"
#include "libvirt/save_file.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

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
  const bool dated = settings.storage_of(path).dated;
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

// It is the earliest time if the file is missing.
int64_t date_of(const fs::path& file) {
  std::error_code missing;
  const auto date = fs::last_write_time(file, missing).time_since_epoch();
  return std::chrono::floor<std::chrono::microseconds>(date).count();
}

// Nothing in a save file tells it from the guest's earlier ones, so it is known by its date.
struct Note {
  int64_t date = 0;
  std::map<std::string, std::string> fingerprints;  // By the disk's target.
};

std::optional<Note> read_note(const fs::path& file) {
  Note note;
  std::ifstream words(file);
  if (!(words >> note.date)) return std::nullopt;
  for (std::string target; words >> target;) words >> note.fingerprints[target];
  return note;
}

Result<> write_file(const fs::path& file, const std::string& text) {
  std::error_code ignored;
  fs::create_directories(file.parent_path(), ignored);
  if (std::ofstream(file) << text << std::flush) return {};
  return failure("cannot write {}", in_quotes(file.native()));
}

Result<> compare_images(const Libvirtd& libvirtd, const GuestStatus& guest, const Note& note) {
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

Result<> check_noted(const Libvirtd& libvirtd, const std::string& guest,
                     const std::optional<Note>& note, int64_t date) {
  if (!note) return refuse_restore(libvirtd, guest, "this host has no note of the guest's save");
  if (date == note->date) return {};
  return refuse_restore(libvirtd, guest, "the file lacks the date of the guest's last save here");
}

// True too if it cannot be seen.
bool loads_memory(pid_t qemu) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", qemu));
  bool seen = false;
  for (std::string word; std::getline(words, word, '\0'); seen = true) {
    if (word == "-incoming") return true;
  }
  return !seen;
}

}  // namespace

Result<> refuse_restore(const Libvirtd& libvirtd, const std::string& guest, std::string_view why) {
  std::error_code ignored;
  fs::create_directories(libvirtd.leave_to_restore(guest).parent_path(), ignored);
  return failure(
      "{}, so its saved memory could corrupt its disks. Boot it afresh, as with virsh start "
      "--force-boot. To restore it all the same, create the file {}",
      why, in_quotes(libvirtd.leave_to_restore(guest).native()));
}

bool needs_note(const Libvirtd& libvirtd, const GuestStatus& guest) {
  std::error_code unseen;
  return !unshared(guest.disks).empty() && !exists(libvirtd.leave_to_restore(guest.name), unseen);
}

Result<> note_save(const Libvirtd& libvirtd, const GuestStatus& guest, const fs::path& file) {
  const Settings settings = libvirtd.settings();
  std::string text = fmt::format("{}\n", date_of(file));
  for (const GuestStatus::Disk& disk : unshared(guest.disks)) {
    if (const std::optional<std::string> fingerprint = fingerprint_of(disk.path, settings))
      text += fmt::format("{} {}\n", disk.target, *fingerprint);
  }
  return write_file(libvirtd.note_of_save(guest.name), text);
}

Result<int> vet_launch(const Libvirtd& libvirtd, const GuestStatus& guest,
                       const std::function<int()>& take_leases) {
  const fs::path verdict = libvirtd.vetted_qemu(guest.name);
  const auto pass = [&] { return write_file(verdict, std::to_string(guest.pid)); };
  const bool compares = needs_note(libvirtd, guest);
  std::error_code ignored;
  fs::remove(verdict, ignored);
  fs::remove(libvirtd.leave_to_restore(guest.name), ignored);
  if (!compares) return pass().map(take_leases);

  const std::optional<fs::path> file = find_own_save_file(guest.uuid);
  if (!file) return take_leases();
  const std::optional<Note> note = read_note(libvirtd.note_of_save(guest.name));
  Result<int> taken = check_noted(libvirtd, guest.name, note, date_of(*file)).map(take_leases);
  if (!taken || *taken != 0) return taken;
  return compare_images(libvirtd, guest, *note).and_then(pass).map([] { return 0; });
}

Result<> check_vetted(const Libvirtd& libvirtd, const GuestStatus& guest) {
  const bool vetted = first_line(libvirtd.vetted_qemu(guest.name)) == std::to_string(guest.pid);
  if (vetted || !loads_memory(guest.pid)) return {};
  // After an upgrade, it also has the old lock library until it restarts.
  if (libvirtd.lacks_preload()) return failure("{}. {}", kUnguarded, kHowToGuard);
  return refuse_restore(libvirtd, guest.name, "the file that it is restored from was not found");
}

}  // namespace tenure::libvirt
