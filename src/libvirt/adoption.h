#pragma once

// Finds the guests that run without their leases, and takes those for them.

#include <set>
#include <string>

#include "libvirt/libvirtd.h"
#include "tenure/types.h"

namespace tenure::libvirt {

struct Protection {
  enum class Kind {
    kProtected,  // It has its leases, or needs none.
    kAdopted,    // It has them now.
    kGone,
    kChanging,  // It is starting or arriving, and libvirt will ask for its leases.
    kLacking,   // It lacks leases that adopt() would take.
    kExposed,   // It lacks leases that adopt() cannot take, or has none defined.
  };

  Kind kind = Kind::kProtected;
  std::string detail;  // Completes "the guest is not protected: ", unless it is sound.
  std::string remedy;

  bool is_sound() const { return kind != Kind::kLacking && kind != Kind::kExposed; }
};

// Both need root, and fail only if the daemon cannot be asked.
Expected<Protection> examine(const Libvirtd& libvirtd, const std::string& guest,
                             const std::string& socket);
// QEMU is not disturbed. It gets all the leases that it lacks, or none. With `images`, its other
// disks are left out: the status still lists one whose leases are being released.
Expected<Protection> adopt(const Libvirtd& libvirtd, const std::string& guest,
                           const std::string& socket,
                           const std::set<std::string>* images = nullptr);

}  // namespace tenure::libvirt
