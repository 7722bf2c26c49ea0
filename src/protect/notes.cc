#include "protect/notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "images/renames.h"
#include "platform/small_files.h"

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
  for (const char* const name : {"devices", "locks", "permits", "unsettled"}) {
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

fs::path Notes::file_of(const Permit& permit) const {
  return folder_ / "permits" /
         fmt::format("{} {} {}", name_of(permit.device), static_cast<char>(permit.kind),
                     permit.process);
}

std::vector<Permit> Notes::permits() const {
  std::vector<Permit> permits;
  for (const fs::path& file : entries_of(folder_ / "permits")) {
    Permit permit;
    char kind = 0;
    std::istringstream(file.filename()) >> permit.device.number >> permit.device.serial >> kind >>
        permit.process;
    permit.kind = static_cast<Permit::Kind>(kind);
    const bool has_ended = permit.process != 0 && kill(permit.process, 0) != 0 && errno == ESRCH;
    has_ended ? remove(permit) : permits.push_back(permit);
  }
  return permits;
}

Result<> Notes::add(const Permit& permit) const {
  return open_or_make(file_of(permit)).map([](const auto&) {});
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
