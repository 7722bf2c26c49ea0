#pragma once

#include "cli/command.h"

namespace tenure::cli {

// Adds `remove`, `add` and `replace` to `tenure disk`.
void add_disk_changes(CLI::App& disk, Invocation& invocation);

}  // namespace tenure::cli
