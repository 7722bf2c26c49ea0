#include "images/renames.h"

#include <cstring>
#include <fstream>

#include "base/in_quotes.h"
#include "config/image_map.h"
#include "images/leases.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

std::string file_beside(const std::string& socket) { return socket + ".names"; }

// Whether that further line gives other identities to what the first has named.
bool overrides(const ImageNames::value_type& added, const ImageNames::value_type& old,
               const fs::path& root) {
  if (const NamedDrives drive = named_drives({old}, root); !drive.empty()) {
    const fs::path& device = drive.begin()->first;
    return storage_of_device(device, drive).identity !=
           storage_of_device(device, named_drives({old, added}, root)).identity;
  }
  return path_within(added.first, old.first).has_value();
}

// The first name of a mount's folders stands for them all. In /dev, an absent path is a drive's.
bool comes_first(const ImageNames::value_type& added, const ImageNames::value_type& old,
                 const fs::path& root) {
  const std::string mount = mount_of(added.first, root).folder;
  return added.second != ImageMap::kLocal && added.second < old.second && mount != "/dev" &&
         named_drives({added, old}, root).empty() && mount == mount_of(old.first, root).folder;
}

// A line means something else beside one that overrides it.
std::string meaning_of(const ImageNames::value_type& line, const ImageNames& names,
                       const NamedDrives& drives, const fs::path& root) {
  if (const NamedDrives own = named_drives({line}, root); !own.empty()) {
    const std::string identity = storage_of_device(own.begin()->first, drives).identity;
    return identity == storage_of_device(own.begin()->first, own).identity
               ? line.second
               : line.second + '\0' + identity;
  }
  std::string meaning = line.second;
  for (const auto& [path, name] : names) {
    if (const auto inside = path_within(path, line.first);
        inside && path != line.first && name != ImageMap::kLocal)
      meaning += '\0' + (fs::path(*inside) / "").native() + '\0' + name;
  }
  return meaning;
}

}  // namespace

std::string beside_socket(const std::string& socket, std::string_view suffix) {
  std::error_code missing;
  const fs::path target = fs::canonical(socket, missing);
  return (missing ? socket : target.native()) + std::string(suffix);
}

NameSet summary_of(const ImageNames& names, const fs::path& root) {
  const NamedDrives drives = named_drives(names, root);
  std::set<std::string> meanings;
  for (const auto& line : names) {
    if (line.second != ImageMap::kLocal) meanings.insert(meaning_of(line, names, drives, root));
  }
  NameSet summary;
  for (const std::string& meaning : meanings)
    summary.add(std::stoull(md5_of(meaning).substr(0, 16), nullptr, 16));
  return summary;
}

Result<> check_no_renames(const ImageNames& in_use, const ImageNames& wanted,
                          const fs::path& root) {
  ImageNames added;
  std::ranges::set_difference(wanted, in_use, std::inserter(added, added.end()));
  for (const auto& old : in_use) {
    if (old.second == ImageMap::kLocal) continue;
    const auto is_in_the_way = [&](const auto& line) { return overrides(line, old, root); };
    if (std::ranges::count(wanted, old) == 0 || std::ranges::any_of(added, is_in_the_way)) {
      return failure(
          "[image_names] would give the images at {} other leases than their users have. Undo that "
          "edit, or stop those users on every host, and then have each host leave and join again",
          in_quotes(old.first));
    }
    for (const auto& line : added) {
      if (!comes_first(line, old, root)) continue;
      return failure(
          "[image_names] needs a name for {} that sorts after {}, as the files of one mount go by "
          "its first name",
          in_quotes(line.first), in_quotes(old.second));
    }
  }
  return {};
}

Result<> note_names_in_use(const std::string& socket, const ImageNames& names) {
  if (names == names_in_use(socket)) return {};
  const std::string path = file_beside(socket);
  const std::string draft = path + ".new";
  std::ofstream file(draft);
  for (const auto& [named, name] : names) file << named << '\0' << name << '\0';
  if (file.flush() && rename(draft.c_str(), path.c_str()) == 0) return {};
  return failure("cannot write {}: {}", path, std::strerror(errno));
}

ImageNames names_in_use(const std::string& socket) {
  ImageNames names;
  std::ifstream file(file_beside(socket));
  for (std::string path; std::getline(file, path, '\0');) std::getline(file, names[path], '\0');
  return names;
}

Result<> undo_renames(const std::string& socket, ImageNames& names, const fs::path& root) {
  const ImageNames in_use = names_in_use(socket);
  Result<> kept = check_no_renames(in_use, names, root);
  if (!kept) names = in_use;
  return kept;
}

}  // namespace tenure
