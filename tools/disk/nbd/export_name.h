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
std::string image_export(LabHost host);

struct Export {
  bool images = false;
  std::optional<LabHost> host;  // None for the empty name, which no cut or abort reaches.

  bool operator==(const Export&) const = default;
};

Result<Export> parse_export(std::string_view name);

}  // namespace tenure::disk
