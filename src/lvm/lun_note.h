#pragma once

// A local file that says which LUN each of this host's shares is for. The shares outlive lvmlockd,
// and the next one could not otherwise tell that of a LUN which has left from one it cannot find.

#include <map>
#include <set>
#include <string>

namespace tenure::lvm {

using LeasesByUuid = std::map<std::string, std::set<std::string>>;

// Empty if there is none for the group with that UUID.
LeasesByUuid read_lun_note(const std::string& path, const std::string& group_uuid);
// If it fails there is no note, which only keeps such a LUN shared for longer.
void write_lun_note(const std::string& path, const std::string& group_uuid,
                    const LeasesByUuid& luns);

}  // namespace tenure::lvm
