#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// Keeps the guest's definition on the disks from going stale in a call: see comeback/definitions.h.
// `call` is a word, a space and any text: "disks", "settings", "plug XML", "unplug XML" or
// "unplug-alias ALIAS". Once the call has returned, only a copy of this process does.
Result<> guard_change(const std::string& guest, const std::string& call);

// After a call that has suspended the guest. It answers once the guest would not be restarted.
Result<> guard_suspend(const std::string& guest);

}  // namespace tenure::libvirt
