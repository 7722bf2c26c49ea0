#include "config/moved_disks.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "protocol/types.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using List = MovedDisks::List;

List padded(List list) {
  list.resize(kMaxDisks, std::string(kNoDisk));
  return list;
}

bool sync(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = file >= 0 && fsync(file) == 0;
  if (file >= 0) close(file);
  return synced;
}

// For each place, a line with the listed address, and one with the present address.
Result<> write_note(const fs::path& path, const List& listed, const List& present, bool durable) {
  std::error_code ignored;
  if (listed == present && !exists(path, ignored)) return {};
  const fs::path draft = fs::path(path) += ".new";
  std::ofstream file(draft);
  for (size_t place = 0; place < kMaxDisks; ++place)
    file << padded(listed)[place] << '\n' << padded(present)[place] << '\n';
  permissions(draft, fs::perms::others_read, fs::perm_options::add, ignored);
  if (file.flush() && (!durable || sync(draft)) && std::rename(draft.c_str(), path.c_str()) == 0 &&
      (!durable || sync(path.parent_path())))
    return {};
  return failure("cannot write {}: {}", path.string(), std::strerror(errno));
}

}  // namespace

MovedDisks::MovedDisks(const std::string& socket, const std::optional<std::string>& state_dir)
    : for_this_boot_(socket + ".disks"),
      for_good_(state_dir ? fs::path(*state_dir) / "disks" : fs::path()) {}

List MovedDisks::apply_to(List listed) const {
  std::ifstream file(for_this_boot_);
  if (!file) file.open(for_good_);
  if (!file || listed.empty() || listed.size() > kMaxDisks) return listed;
  List present = padded(listed);
  std::string from;
  std::string to;
  for (size_t place = 0; place < kMaxDisks && getline(file, from) && getline(file, to); ++place) {
    if (present[place] == from) present[place] = to;
  }
  while (!present.empty() && present.back() == kNoDisk) present.pop_back();
  return present;
}

Result<> MovedDisks::note_for_this_boot(const List& listed, const List& present) const {
  return write_note(for_this_boot_, listed, present, /*durable=*/false);
}

Result<> MovedDisks::note_for_good(const List& listed, const List& present) const {
  return for_good_.empty() ? Result<>() : write_note(for_good_, listed, present, /*durable=*/true);
}

}  // namespace tenure
