#pragma once

// Disks that move to new addresses, in a world whose Hostility has `moves_disks`.
//
// Each place has a series of LUNs. The newest is its array's own storage, on which faults and
// checks act. A host that has an older address is diverted to that LUN, and stays so across its
// boots, as a real host keeps a note.

#include "protocol/io/disk_places.h"
#include "sim/world/runtime.h"

namespace tenure::sim {

// Gives the array a new LUN with those contents, and returns its address. Every host keeps the
// address that it has. The caller must break the array's connections.
std::string add_lun(Context& context, Array& array, size_t hosts, Storage contents);
std::string newest_address(const Context& context, DiskNumber disk);

// One daemon's disks. Its own are its runtime's connections.
std::unique_ptr<DiskPlaces> make_places(Context& context, HostNumber host, Runtime& runtime,
                                        size_t listed);

}  // namespace tenure::sim
