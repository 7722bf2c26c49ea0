#pragma once

// What definitions.h needs to know of libvirt's XML.

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "tenure/lost.h"

namespace tenure::libvirt {

// All but its arrays. Unset if its metadata says that it is not to be restarted, unless `always`.
Result<std::optional<GuestFacts>> facts_in(const std::string& definition, bool always = false);

// The definition within a running guest's status. Empty if that cannot be read.
std::string definition_in(const std::filesystem::path& status_file);

// libvirt gives a <transient/> disk a new overlay at each start. The first takes those out of a
// running guest's definition. The second says where a start from a definition will make them.
std::string without_transient_overlays(std::string definition);
std::vector<std::string> transient_overlays_of(const std::string& definition);

// Gives each disk that `definition` writes the images that its target has in a running guest's.
std::string with_images_of(const std::string& live, const std::string& definition);

struct DiskActivity {
  std::map<std::string, std::string> aliases;  // Of every disk, by its target.
  bool has_unsettled_job = false;  // A block job may change a disk's images with no further call.
};
DiskActivity read_disk_activity(const std::filesystem::path& status_file);

// Whether that is the XML of a device that is known to have no storage.
bool has_no_storage(const std::string& device);
// Empty if it is no disk.
std::string target_of_disk(const std::string& device);

}  // namespace tenure::libvirt
