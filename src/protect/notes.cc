#include "protect/notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "images/renames.h"
#include "platform/small_files.h"
#include "protect/family.h"

namespace tenure::protect {
namespace {

namespace fs = std::filesystem;

std::string name_of(const BlockDevice& device) {
  return fmt::format("{} {}", device.number, device.serial);
}

Result<FileDescriptor> open_or_make(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return failure("cannot write {}: {}", path.native(), std::strerror(errno));
  return file;
}

}  // namespace

Notes::Notes(const std::string& socket) : folder_(beside_socket(socket, ".protected")) {}

bool Notes::exist() const { return access(folder_.c_str(), F_OK) == 0; }

Result<> Notes::create() const {
  for (const char* const name : {"closings", "devices", "locks", "permits", "unsettled"}) {
    if (std::error_code error; !create_directories(folder_ / name, error) && error)
      return failure("cannot make {}: {}", folder_.native(), error.message());
  }
  return {};
}

std::optional<Rules> Notes::rules() const {
  std::ifstream file(folder_ / "rules");
  if (!file) return std::nullopt;
  Rules rules;
  for (std::string word; std::getline(file, word, '\0');)
    (word.starts_with('p') ? rules.patterns : rules.lock_disks).push_back(word.substr(1));
  return rules;
}

Result<> Notes::set_rules(const Rules& rules) const {
  const fs::path draft = folder_ / "rules.new";
  std::ofstream file(draft);
  for (const std::string& pattern : rules.patterns) file << 'p' << pattern << '\0';
  for (const std::string& disk : rules.lock_disks) file << 'd' << disk << '\0';
  if (file.flush() && rename(draft.c_str(), (folder_ / "rules").c_str()) == 0) return {};
  return failure("cannot write {}: {}", draft.native(), std::strerror(errno));
}

// A program of 0.5.0 would take a closing for a right to write.
fs::path Notes::file_of(const Permit& permit) const {
  return folder_ / (permit.kind == Permit::Kind::kClosing ? "closings" : "permits") /
         fmt::format("{} {} {}", name_of(permit.device), static_cast<char>(permit.kind),
                     permit.process);
}

std::vector<Permit> Notes::permits() const {
  std::vector<Permit> permits;
  std::vector<fs::path> files = entries_of(folder_ / "permits");
  std::ranges::copy(entries_of(folder_ / "closings"), std::back_inserter(files));
  for (const fs::path& file : files) {
    Permit permit{.identity = first_line(file)};
    char kind = 0;
    std::istringstream(file.filename()) >> permit.device.number >> permit.device.serial >> kind >>
        permit.process;
    permit.kind = static_cast<Permit::Kind>(kind);
    const bool has_ended = permit.process != 0 && kill(permit.process, 0) != 0 && errno == ESRCH;
    has_ended ? remove(permit) : permits.push_back(permit);
  }
  return permits;
}

// A device that has gone keeps the identity that was noted earlier.
Result<> Notes::add(const Permit& permit) const {
  const std::string identity = identity_of(permit.device);
  if (permit.kind == Permit::Kind::kLease)
    rename(file_of({permit.device, Permit::Kind::kClosing}).c_str(), file_of(permit).c_str());
  return open_or_make(file_of(permit)).and_then([&](const FileDescriptor& file) -> Result<> {
    if (write(file.get(), identity.data(), identity.size()) == std::ssize(identity)) return {};
    return failure("cannot write {}: {}", file_of(permit).native(), std::strerror(errno));
  });
}

void Notes::begin_closing(const BlockDevice& device) const {
  rename(file_of({device}).c_str(), file_of({device, Permit::Kind::kClosing}).c_str());
}

void Notes::remove(const Permit& permit) const { unlink(file_of(permit).c_str()); }

fs::path Notes::folder_of(Set set) const {
  return folder_ / (set == Set::kProtected ? "devices" : "unsettled");
}

bool Notes::has(Set set, const BlockDevice& device) const {
  return access((folder_of(set) / name_of(device)).c_str(), F_OK) == 0;
}

Result<> Notes::put(Set set, const BlockDevice& device, bool is_in) const {
  const fs::path file = folder_of(set) / name_of(device);
  if (is_in) return open_or_make(file).map([](const auto&) {});
  unlink(file.c_str());
  return {};
}

std::vector<BlockDevice> Notes::all_in(Set set) const {
  std::vector<BlockDevice> devices;
  for (const fs::path& file : entries_of(folder_of(set))) {
    BlockDevice device;
    std::istringstream(file.filename()) >> device.number >> device.serial;
    device.is_still_there() ? devices.push_back(device) : void(unlink(file.c_str()));
  }
  return devices;
}

Result<FileDescriptor> Notes::lock(dev_t first_of_family) const {
  Result<FileDescriptor> file = open_or_make(folder_ / "locks" / std::to_string(first_of_family));
  while (file && flock(file->get(), LOCK_EX) != 0) {
    if (errno != EINTR)
      return failure("cannot lock {}: {}", folder_.native(), std::strerror(errno));
  }
  return file;
}

}  // namespace tenure::protect
