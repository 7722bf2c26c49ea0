#include "watchdog/resets/notes.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <array>
#include <cstring>
#include <map>
#include <sstream>

#include "base/printable.h"
#include "base/words.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// A note is one padded line, rewritten in place: a reset cannot tear it, and only the first write
// waits for the file system's journal.
constexpr size_t kNoteBytes = 512;
constexpr std::time_t kYear9999 = 253'370'764'800;
constexpr std::array<std::string_view, 11> kWords = {
    "none", "armed", "no-renewal",  "daemon-gone", "device-failed", "suspended",
    "test", "disks", "feeder-gone", "verdict",     "order"};

struct DatedNote : ResetNote {
  std::time_t when = 0;
};

struct Boot {
  std::string id;
  DatedNote feeder;
  DatedNote daemon;

  std::time_t when() const { return std::max(feeder.when, daemon.when); }
};

fs::path file_of(const fs::path& folder, const std::string& boot, Author author) {
  return folder / (boot + (author == Author::kFeeder ? ".feeder" : ".daemon"));
}

// A damaged note reads as none.
DatedNote read_note(const fs::path& file) {
  std::string line(kNoteBytes, ' ');
  std::ifstream(file).read(line.data(), std::ssize(line));
  std::istringstream fields(line);
  DatedNote note;
  std::string word;
  fields >> note.when >> word >> std::ws;
  const auto* known = std::ranges::find(kWords, word);
  if (known == kWords.end() || note.when < 0 || note.when > kYear9999) return {};
  note.cause = static_cast<Cause>(known - kWords.begin());
  std::getline(fields, note.detail);
  note.detail = printable(note.detail.substr(0, note.detail.find_last_not_of(' ') + 1));
  return note;
}

// The latest first.
std::vector<Boot> read_boots(const fs::path& folder, const std::string& except) {
  std::map<std::string, Boot> by_id;
  for (const fs::path& file : entries_of(folder)) {
    const std::string id = file.stem();
    if (id == except) continue;
    by_id[id] = {id, read_note(file_of(folder, id, Author::kFeeder)),
                 read_note(file_of(folder, id, Author::kDaemon))};
  }
  std::vector<Boot> boots;
  boots.reserve(by_id.size());
  for (auto& [id, boot] : by_id) boots.push_back(std::move(boot));
  std::ranges::sort(boots, std::greater(), &Boot::when);
  return boots;
}

// Either program may have hung, so what one saw of the other comes first.
std::string explain(const ResetNote& feeder, const ResetNote& daemon) {
  if (feeder.cause == Cause::kTest) return "the watchdog was tested: " + feeder.detail;
  if (feeder.cause == Cause::kSuspended) {
    return "it woke from a suspend while joined, so its holders may have written without their "
           "leases";
  }
  if (feeder.cause == Cause::kDeviceFailed) return feeder.detail;
  if (daemon.cause == Cause::kOrder) return "an operator ordered it, with `tenure fence`";
  if (daemon.cause == Cause::kVerdict)
    return "another host found it dead while it ran, so some disk has hidden its renewals";
  if (daemon.cause == Cause::kFeederGone) return "tenure-watchdog died or was killed";
  if (feeder.cause == Cause::kDaemonGone) {
    return "tenured died or was stopped while this host was joined, and did not resume in time";
  }
  if (daemon.cause == Cause::kDisks) {
    return fmt::format("tenured could not renew on a majority of the disks ({})", daemon.detail);
  }
  if (feeder.cause == Cause::kNoRenewal) {
    return "tenured stopped renewing and reported no trouble, so it was frozen or starved";
  }
  return "it lost power, crashed or hung while joined, or tenure-watchdog hung: neither program "
         "noted any trouble";
}

bool sync_folder(const fs::path& folder) {
  const FileDescriptor file(open(folder.c_str(), O_DIRECTORY | O_CLOEXEC));
  return file && fsync(file.get()) == 0;
}

}  // namespace

std::string Notes::this_boot() { return first_line("/proc/sys/kernel/random/boot_id"); }

Result<> Notes::write(Author author, const ResetNote& note, std::time_t now) const {
  std::string line = fmt::format("{} {} {}", now, kWords.at(static_cast<size_t>(note.cause)),
                                 printable(note.detail));
  line.resize(cut_to(line, kNoteBytes - 1).size());
  line.resize(kNoteBytes - 1, ' ');
  line += '\n';

  const fs::path path = file_of(folder_, boot_id_, author);
  std::error_code ignored;
  const bool fresh = !fs::exists(path, ignored);
  if (fresh) fs::create_directories(folder_, ignored);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0644));
  if (file && pwrite(file.get(), line.data(), line.size(), 0) == std::ssize(line) &&
      (!fresh || (sync_folder(folder_) && sync_folder(folder_ / "..")))) {
    return {};
  }
  return failure("cannot write {}: {}", path.string(), std::strerror(errno));
}

std::optional<Reset> Notes::last_reset() const {
  const std::vector<Boot> boots = read_boots(folder_, boot_id_);
  const auto boot =
      std::ranges::find_if(boots, [](const Boot& b) { return b.feeder.cause != Cause::kNone; });
  if (boot == boots.end()) return std::nullopt;
  return Reset{
      .sentence = fmt::format("this host was reset after {:%F %T} UTC, because {}",
                              fmt::gmtime(boot->when()), explain(boot->feeder, boot->daemon)),
      .last_boot = boot == boots.begin(),
      .test = boot->feeder.cause == Cause::kTest};
}

void Notes::prune() const {
  const std::vector<Boot> boots = read_boots(folder_, boot_id_);
  std::error_code ignored;
  for (size_t old = kMostBoots; old < boots.size(); ++old) {
    for (const Author author : {Author::kFeeder, Author::kDaemon}) {
      fs::remove(file_of(folder_, boots[old].id, author), ignored);
    }
  }
}

}  // namespace tenure
