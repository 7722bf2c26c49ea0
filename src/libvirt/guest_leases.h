#pragma once

// The leases that a guest should have, worked out from its definition: those that libvirt's
// driver asks for, and those of images.h and own_lease.h.

#include <chrono>
#include <string>
#include <vector>

#include "base/result.h"
#include "libvirt/libvirtd.h"
#include "libvirt/state.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

// A guest that has just ended keeps its leases through a drain check, and its offers 2 s more.
inline constexpr std::chrono::seconds kWaitForStart{6};
// Giving up costs a migration, so this rides out a stall of the disks.
inline constexpr std::chrono::seconds kWaitForResume{30};

// How libvirt's driver starts a refusal. Those that it does not report itself start so too.
inline constexpr std::string_view kDriversRefusal = "Failed to acquire lock: ";

// The file that the driver gives for an automatic lease.
std::string path_of_automatic(const std::string& lease, const Settings& settings);

// Each is listed once. It lacks the automatic leases of the volumes that have no known path.
// With no UUID, `guest` stands only for some images, and has no lease of its own.
Result<std::vector<LeaseRequest>> leases_of(const GuestStatus& guest, const Settings& settings);
// For each identity lease among those, the shares of what its image is a part of, and their
// marks: see overlaps.h.
void add_wholes(const GuestStatus& guest, const Settings& settings,
                std::vector<LeaseRequest>& leases);
// Adds a request like that one for each identity lease of its image that the list lacks.
void add_twins(LeaseRequest lease, const Settings& settings, std::vector<LeaseRequest>& leases);
// Gives them the labels that status shows. If it can, it also says that a lease with no image
// guards only those that the guest's other leases name.
void describe(const GuestStatus& guest, const Settings& settings,
              std::vector<LeaseRequest>& leases);
// A share for an image that the guest only reads. It waits for a failed writer only on an array
// that is known to have the image, or an ISO could hold up a failover while any array is down.
LeaseRequest to_read(std::string name, std::string image, const Settings& settings);
bool only_reads(const GuestStatus& guest, const LeaseRequest& lease);
size_t count_unknown_volumes(const GuestStatus& guest);

// Fails if the guest has a disk to itself, and nothing that would keep a second copy of it out.
Result<> check_guarded(const GuestStatus& guest, const Settings& settings);

// Fails if it has a volume that cannot be found, and so would get no identity lease.
Result<> check_volumes(const GuestStatus& guest, const Settings& settings);

// Fails if QEMU would reach an image that no <disk> names: such a volume, a backing file in the
// header of a network disk, a data file, or a device of devices.h.
Result<> check_images_named(const GuestStatus& guest, const Settings& settings);

// Takes the leases of a QEMU that is under way. A guest that was paused with a lease gets it only
// by presenting that generation, since it must not resume if it has run elsewhere.
// It is too late for a cordon to refuse them.
Expected<> take_leases(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                       std::chrono::seconds wait);

// Takes the shares that the source of a guest has, which must not lapse as it arrives.
Expected<> take_shares(const GuestStatus& guest, const Settings& settings);

// The leases that it should have, and neither holds nor offers. A share does not do for a writer.
Expected<std::vector<LeaseRequest>> lacking_leases(const GuestStatus& guest,
                                                   const Settings& settings,
                                                   const std::vector<Holding>& holdings);

// For a lease that the guest would share. It stays exclusive if it has been so until now, as after
// a block commit, or a copy of a <shareable/> disk.
void keep_exclusive(const std::vector<Holding>& holdings, const State& state, LeaseRequest& lease);

// An image's lease is named by a hash, so this adds its path to the error.
Expected<> name_image(Expected<> outcome, const std::vector<LeaseRequest>& leases);
Error as_refusal(std::string why);
// It names the lease, if the error is about one.
std::string sentence_for(const Error& error);

}  // namespace tenure::libvirt
