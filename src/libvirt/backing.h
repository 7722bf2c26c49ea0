#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tenure::libvirt {

// The backing files that the header of a qcow2 file names, and theirs, as libvirt will find them.
// The list ends early at one that is no file, or cannot be read.
std::vector<std::string> backing_files_of(std::filesystem::path image);

}  // namespace tenure::libvirt
