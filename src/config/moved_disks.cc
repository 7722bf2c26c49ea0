#include "config/moved_disks.h"

#include <fstream>

#include "config/replace_file.h"
#include "protocol/types.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using List = MovedDisks::List;

List padded(List list) {
  list.resize(kMaxDisks, std::string(kNoDisk));
  return list;
}

// For each place, a line with the listed address, and one with the present address.
Result<> write_note(const fs::path& path, const List& listed, const List& present,
                    Outlasts outlasts) {
  std::error_code ignored;
  if (listed == present && !exists(path, ignored)) return {};
  std::string text;
  for (size_t place = 0; place < kMaxDisks; ++place)
    text += padded(listed)[place] + '\n' + padded(present)[place] + '\n';
  return replace_file(path, text, outlasts);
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
  return write_note(for_this_boot_, listed, present, Outlasts::kThisBoot);
}

Result<> MovedDisks::note_for_good(const List& listed, const List& present) const {
  return for_good_.empty() ? Result<>()
                           : write_note(for_good_, listed, present, Outlasts::kAPowerLoss);
}

}  // namespace tenure
