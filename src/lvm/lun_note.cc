#include "lvm/lun_note.h"

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <iomanip>

namespace tenure::lvm {

LeasesByUuid read_lun_note(const std::string& path, const std::string& group_uuid) {
  std::ifstream file(path);
  LeasesByUuid luns;
  if (std::string group; !(file >> std::quoted(group)) || group != group_uuid) return luns;
  for (std::string uuid, lease; file >> std::quoted(uuid) >> std::quoted(lease);)
    luns[uuid].insert(lease);
  return luns;
}

void write_lun_note(const std::string& path, const std::string& group_uuid,
                    const LeasesByUuid& luns) {
  const std::string draft = path + "~";  // No group's name has that.
  std::ofstream file(draft);
  file << std::quoted(group_uuid) << '\n';
  for (const auto& [uuid, leases] : luns) {
    for (const std::string& lease : leases)
      file << std::quoted(uuid) << ' ' << std::quoted(lease) << '\n';
  }
  file.close();
  if (!file || std::rename(draft.c_str(), path.c_str()) != 0) unlink(path.c_str());
}

}  // namespace tenure::lvm
