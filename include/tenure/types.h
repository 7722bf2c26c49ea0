#pragma once

// The values that libtenure takes and returns.

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "tenure/image_disks.h"

namespace tenure {

// The numbers are stable.
enum class ErrorCode : uint8_t {
  kBusy = 1,          // The lease is held, and the call did not wait.
  kTimeout = 2,       // The wait ended first.
  kUnavailable = 3,   // Too few disks, a disk that has not drained, or this host has no ID.
  kRefused = 4,       // A bad argument, a limit, or not the caller's to do. Nothing changed.
  kCancelled = 5,     // The caller withdrew the request.
  kDisconnected = 6,  // The daemon cannot be reached. This is never a release.
  kOutdated = 7,      // The generation presented is not on offer, and never will be.
  kInternal = 8,      // This process ran out of memory or descriptors.
};

// "busy", "timeout" and so on, or "unknown".
const char* name_of(ErrorCode code);

struct LeaseHolder {
  std::string host_name;
  uint32_t host_id = 0;
  uint32_t epoch = 0;  // Counts the claims of that host ID.
  uint64_t generation = 0;
  bool shared = false;  // It is one of the lease's readers.
  std::string value;    // What it published with the grant, such as a leader's address.
  uint32_t pid = 0;     // Of the process that asked for it, on that host. 0 if unknown.
  // Estimates, for people. Both are 0 unless its host is known to be late with a renewal.
  double silent_s = 0;    // For at least how long that host has not renewed.
  double moves_in_s = 0;  // Until the lease can move if that lasts, or 0 if that is not known.
};

struct Error {
  ErrorCode code = ErrorCode::kRefused;
  std::string message;
  std::optional<LeaseHolder> holder;  // Who is in the way, if that is known.
  std::string lease;                  // Which lease failed, if the error is about one.
  std::vector<uint32_t> disks;        // For kUnavailable: those that are missing or undrained.
};

template <typename T = void>
using Expected = tl::expected<T, Error>;

struct LeaseRequest {
  // UTF-8, 1 to 255 bytes, with no control character, byte order mark or outer blank. If it is
  // the absolute path of an image, the lease keeps out that image's other users too.
  std::string name;
  // A takeover waits until these have drained the old holder's writes. Unset means every disk.
  ImageDisks image_disks;
  // For a handover: takes the lease only if this generation is on offer, and nobody has been
  // granted the lease since. The request waits while that generation is still held.
  uint64_t presents = 0;
  // For reading only. Any number of readers can hold a lease at once, while no writer does.
  // Each shared grant needs a release of its own.
  bool shared = false;
  // Up to 200 bytes that anybody can read with the generation while the lease is held alone.
  std::string value;
  // The path of the one image that the lease guards. It keeps out the image's other users, guests
  // included, by whatever path they name it. The daemon finds its image disks, and a release waits
  // only for its writes. Leave `name` empty to take just the image, and release it by this path.
  std::string image;
  // Only for a Proxy's lease with no `image`: the process writes to no shared storage but the
  // images of its other leases.
  bool guards_only_named_images = false;
  // Only for a Proxy's lease: it is never listed as lost, since another stands for the same image.
  bool is_alias = false;
  // Only for Tenure's own library for libvirt: a summary of [image_names], if that names its image.
  std::string image_names;
  // The image is a guest's disk, so an LVM label on it is the guest's own. Without this, a LUN that
  // has the label of a shared volume group is refused.
  bool nested_lvm = false;
};

// The name by which its client releases it.
inline const std::string& known_as(const LeaseRequest& lease) {
  return lease.name.empty() ? lease.image : lease.name;
}

struct LeaseResult {
  uint32_t index = 0;  // The lease's place in the call.
  std::string name;
  Expected<uint64_t> generation;
};

// One for each lease of a call, in the same order.
using Generations = std::vector<uint64_t>;

// The results of a call that asks for each lease on its own merits.
struct Grants {
  std::vector<uint64_t> generations;  // In the order of the call, and 0 if not granted.
  std::map<size_t, Error> errors;     // Why not, by place in the call.

  Expected<uint64_t> at(size_t index) const {
    if (generations.at(index) != 0) return generations[index];
    return tl::make_unexpected(errors.at(index));
  }
};

// Unset while an election has none. Its generation is the term.
using Leader = std::optional<LeaseHolder>;

// This host has not renewed its ID, or cannot say that it has.
struct Loss {
  std::vector<std::string> leases;        // All that the client holds.
  std::chrono::microseconds time_left{};  // Until they may be gone.
};

// A lease that a process has.
struct Holding {
  std::string name;
  uint64_t generation = 0;
  bool shared = false;
  bool offered = false;  // Somebody may have taken it since.
};

// What a holder knows of its writes when it releases.
enum class Writes : uint8_t {
  kEnded = 0,    // Every one was acknowledged.
  kAborted = 1,  // Some failed, and may still land, so the image's disks drain first.
};

inline constexpr std::chrono::microseconds kNoWait{0};
inline constexpr std::chrono::microseconds kWaitForever = std::chrono::hours(24 * 365 * 100);
inline constexpr std::chrono::microseconds kDefaultNotice = std::chrono::seconds(1);

// The cluster, as one host sees it.
struct Status {
  struct BadSector {
    uint64_t sector = 0;
    std::string part;  // As in "door of ID 7".
  };
  struct Disk {
    std::string address;
    // ok, degraded, failing, unreachable, unverified, unshared, stale, empty or foreign
    std::string state;
    std::string detail;
    std::optional<double> latency_s;  // Of a small request, just now.
    uint64_t bad_sector_count = 0;
    std::vector<BadSector> bad_sectors;  // The first 64.
    // It is newly connected, so for this long grants may wait while another disk is down.
    double settles_in_s = 0;
    std::string vote = "voting";  // Or out, or standby on its way between those.
    bool is_kept_out = false;     // It votes again only after `tenure disk add`.
    std::string progress{};       // What a vote on it that this host leads is waiting for.
  };
  struct Host {
    uint32_t id = 0;
    uint32_t epoch = 0;
    std::string name;
    // live, left or dead; or unknown, to a look at the disks in which no host has renewed
    std::string state;
    // An estimate, from a clock that the hosts share through the disks. It is exact for this host.
    double renewed_ago_s = 0;
    std::vector<uint32_t> lacks;  // The disks that it could not write to at that renewal.
    bool cordoned = false;
    double expiry_s = 0;  // Its own, from that renewal. Both are 0 if they are not known.
    double fence_s = 0;
    std::string release;  // Of its daemon, as in "0.4.0". Empty if that is not known.
    uint32_t leases = 0;  // How many it held, claimed or was giving up at that renewal.
    std::vector<uint32_t> slow_disks;  // Those that then took it longer than the timers allow.
    // Estimates by the clock that generations come from, or 0 if they are not known.
    uint64_t joined_at = 0;
    uint64_t renewed_at = 0;
  };
  struct Lease {
    std::string name;
    std::optional<LeaseHolder> holder;  // The host that holds it alone.
    bool offered = false;               // The holder keeps it for whoever presents its generation.
    std::vector<LeaseHolder> readers;   // One for each host that shares it.
    // Hosts that are taking it. One may have its grant already, with the generation shown.
    std::vector<LeaseHolder> claimants;
    std::string state;  // free, claimed, held, shared, offered, ending or draining
    // Why it cannot be granted yet although its holder has ended, as in "disk 2 to drain".
    std::string waits_for;
    std::optional<LeaseHolder> last_holder;  // The one that has ended, if that is known.
    std::vector<uint32_t> undrained;         // The disks on which its writes may still land.
    std::vector<uint32_t> image_disks;       // Those that its holder or its readers write to.
    // For an image's lease: the path by which its holder has it, and the guest, if that is one.
    std::string image;
    std::string guest;

    bool is_free() const {
      return !holder && readers.empty() && claimants.empty() && waits_for.empty();
    }
  };
  struct Timing {
    double renew_s = 0;
    double expiry_s = 0;  // These two are this host's own, once it has joined.
    double fence_s = 0;
    double drain_s = 0;
    double ride_out_s = 0;         // The longest loss of most disks that does not reset this host.
    double wanted_ride_out_s = 0;  // What the operator asked for, or 0 with a fixed fence time.
    // The longest that a fence time can ever be, and the wait after a power loss. 0 if unknown.
    double fence_limit_s = 0;
  };

  std::string host_name;
  std::string state;                // joining, joined, leaving or expired
  std::optional<uint32_t> host_id;  // Unset until joined.
  uint32_t host_ids = 0;            // How many the cluster has.
  std::optional<Timing> timers;     // Unset until the disks have answered.
  std::vector<Disk> disks;
  std::vector<Host> hosts;
  std::vector<Lease> leases;
  std::string problem;  // Why hosts and leases could not be read, if so.
  std::string cluster;  // Its ID, in hex. Empty until the disks have answered.
  // Since this host sent the last renewal that a majority acknowledged. Unset until joined.
  std::optional<double> renewed_ago_s;
  std::string last_reset;  // Why Tenure had this host reset before this boot, if it did.
  std::vector<std::string> unapplied;  // A sentence on each setting that a reload could not apply.
  // False for a look at the disks in which no host has renewed. Each age is then only a least one.
  bool ages_are_known = true;
  // Only for `tenure status`: there were too many leases to show, so only the hosts count them.
  bool leases_are_left_out = false;
};

}  // namespace tenure
