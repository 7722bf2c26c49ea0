#pragma once

#include "lab/machines/messages.h"
#include "lab/out_folder.h"

namespace tenure::lab {

// A part's place in a run.
struct Admission {
  FileDescriptor hub;
  asio::ip::address own_address;  // By which it reached the hub.
  size_t life = 1;                // Above 1 for a disk's part that has been started again.
  std::string served_at;          // In its earlier life.
};

// Greets the hub, which may not listen yet. Clears the folder, unless it belongs to this very run.
// Throws if the hub refuses.
Admission seek_admission(const Endpoint& hub, const std::string& fingerprint, const Share& share,
                         const OutFolder& folder);

}  // namespace tenure::lab
