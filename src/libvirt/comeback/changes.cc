#include "libvirt/comeback/changes.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>

#include "base/in_quotes.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

constexpr const char* kLock = "lock";

std::string note_of_this_call() { return fmt::format("open-{}", getpid()); }

std::string note_of_rescue(uint64_t generation) { return fmt::format("rescue-{}", generation); }

void remove_note(const std::filesystem::path& note) {
  std::error_code missing;
  remove(note, missing);
}

}  // namespace

// A guest may be called "..".
Changes::Changes(const Libvirtd& libvirtd, const std::string& guest)
    : folder_(libvirtd.notes("changes/" + guest + ".d")),
      lock_(open((folder_ / kLock).c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC,
                 S_IRUSR | S_IWUSR)) {}

Result<> Changes::begin(bool affects_disks) {
  if (TEMP_FAILURE_RETRY(flock(lock_.get(), LOCK_SH)) != 0 || write(lock_.get(), ".", 1) != 1)
    return failure("cannot write in {}: {}", in_quotes(folder_.native()), std::strerror(errno));
  return affects_disks ? add_note(note_of_this_call()) : Result<>();
}

void Changes::end() {
  remove_note(folder_ / note_of_this_call());
  let_in();
}

void Changes::hold_back() { TEMP_FAILURE_RETRY(flock(lock_.get(), LOCK_EX)); }

void Changes::let_in() { flock(lock_.get(), LOCK_UN); }

bool Changes::is_any_unended() const { return !notes_after("open-").empty(); }

uint64_t Changes::count() const { return lseek(lock_.get(), 0, SEEK_END); }

bool Changes::is_running() const { return !notes_after("running").empty(); }

Result<> Changes::note_rescue(uint64_t generation) { return add_note(note_of_rescue(generation)); }

uint64_t Changes::rescue() const {
  const std::vector<std::string> noted = notes_after("rescue-");
  return noted.empty() ? 0 : std::strtoull(noted.front().c_str(), nullptr, 10);
}

void Changes::forget_unplug(const std::string& target) {
  remove_note(folder_ / ("unplug-" + target));
}

std::vector<std::string> Changes::unplugs() const { return notes_after("unplug-"); }

Result<> Changes::note_disks(const std::set<std::string>& targets) {
  for (const std::string& target : targets) {
    if (Result<> noted = add_note("disk-" + target); !noted) return noted;
  }
  for (const std::string& target : disks()) {
    if (!targets.contains(target)) remove_note(folder_ / ("disk-" + target));
  }
  return {};
}

// A call that is open now may yet act on the next QEMU, so its note must stay.
void Changes::forget_all() {
  remove_note(folder_ / "running");
  remove_note(folder_ / note_of_rescue(rescue()));
  for (const std::string& target : unplugs()) forget_unplug(target);
  std::ignore = note_disks({});
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) return;
  for (const std::string& call : notes_after("open-")) remove_note(folder_ / ("open-" + call));
  let_in();
}

Result<> Changes::add_note(const std::string& name) {
  if (std::ofstream(folder_ / name)) return {};
  return failure("cannot write in {}: {}", in_quotes(folder_.native()), std::strerror(errno));
}

// The rest of each name that begins so.
std::vector<std::string> Changes::notes_after(std::string_view prefix) const {
  std::vector<std::string> found;
  for (const std::filesystem::path& note : entries_of(folder_)) {
    const std::string name = note.filename();
    if (name.starts_with(prefix)) found.push_back(name.substr(prefix.size()));
  }
  return found;
}

}  // namespace tenure::libvirt
