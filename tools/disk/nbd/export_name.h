#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::disk {

// A host's place in the test, from 0. It is not its host ID.
using LabHost = uint32_t;

// The NBD export names by which a connection says whose it is, and what it carries.
std::string lock_export(LabHost host);
std::string lun_suffix(uint64_t offset, uint64_t size);
std::string image_export(LabHost host);

struct Export {
  bool images = false;
  std::optional<LabHost> host;  // None for the empty name, which no cut or abort reaches.
  // A name that ends in @OFFSET+SIZE is a LUN: just those bytes of the lock space.
  uint64_t offset = 0;
  uint64_t size = 0;

  bool operator==(const Export&) const = default;
};

Result<Export> parse_export(std::string_view name);

}  // namespace tenure::disk
