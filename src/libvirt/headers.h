#pragma once

// Reads the start of an image, wherever it lies. It has all of a qcow2 header.

#include <string>

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Empty if the file is missing. A server that squashes root is asked as the file's owner.
Result<std::string> header_of_file(const std::string& path);

// qemu-img reads a network disk, with none of libvirt's secrets.
Result<std::string> header_of(const GuestStatus::Disk& disk, const Settings& settings);

}  // namespace tenure::libvirt
