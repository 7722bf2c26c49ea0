#pragma once

// What dead hosts held, and how to start it again. See docs/reference/lost.md.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tenure {

// What a placer needs to know of a guest. Anybody may read it.
struct GuestFacts {
  std::string name;  // Up to 255 bytes of UTF-8.
  std::string kind;  // What starts it, such as "libvirt" or "command". Up to 32 bytes of UTF-8.
  int32_t priority = 0;
  uint64_t memory_bytes = 0;
  std::vector<uint32_t> image_disks;  // Those of all its images.
  bool has_ordinary_pages = false;    // It is known to use no huge pages.
  // Each of these is up to 255 bytes of UTF-8, and may be empty.
  std::string needs;  // The labels that its host must have.
  std::string apart;  // Its group, whose guests are kept on different hosts.
  std::string
      caveat;  // What may keep it from coming back. A guest with no definition has only this.

  bool operator==(const GuestFacts&) const = default;
};

inline constexpr size_t kMaxDefinitionBytes = 256 << 10;

struct Definition {
  GuestFacts guest;
  std::string body;  // Any bytes, up to kMaxDefinitionBytes. Only root may read them.

  bool operator==(const Definition&) const = default;
};

// The numbers are stable.
enum class Defined : uint8_t { kNone = 0, kChanging = 1, kReady = 2 };

// "none", "changing" or "ready".
const char* name_of(Defined defined);

// The numbers are stable. At kStarting a live host has an open rescue of it. At kParked it was
// stopped by `tenure park`, and a rescuer should leave it alone.
enum class GuestState : uint8_t { kLost = 0, kStarting, kRunning, kPaused, kParked };

// A lease that was held alone when its host died, and has not been granted since. A list of
// guests also has leases in other states, with their present grants and hosts.
struct LostLease {
  std::string name;
  // These three are of the grant that was lost, or of the last rescue that failed.
  uint64_t generation = 0;
  uint32_t host_id = 0;
  std::string host_name;
  uint32_t estate = 0;  // The host ID under which it is kept.
  std::vector<uint32_t> image_disks;
  Defined defined = Defined::kNone;
  GuestFacts guest;    // From its last definition.
  uint32_t tries = 0;  // The rescues that have failed since it last ran.
  // The hosts that have died with it, rescuers included, since it last ran for 10 minutes.
  uint32_t hosts_lost = 0;
  // Those among them that went with the whole cluster. A rescuer may raise it for the last.
  uint32_t power_cuts = 0;
  uint32_t pid = 0;  // Of its holder. Only guests_here() gives it.
  // For an image's lease or a libvirt guest's, what `tenure lost` shows of its path and its guest.
  std::string label;
  GuestState state = GuestState::kLost;
  std::string last_failure;  // Why the last rescue failed, if that is known.
  // When `tenure park` marked it, by the clock of generations, or 0. It may still be running.
  uint64_t parked_at = 0;

  bool operator==(const LostLease&) const = default;
};

// A list reads a sector or two for each lease, so ask for no more than you need. While estates are
// being watched on this host, a list of some goes by the verdicts that the watch has heard.
struct LostQuery {
  // A guest is a lease with a definition, or a libvirt guest's own lease.
  enum class Scope : uint8_t {
    kLost,
    kGuestsDown,  // Those that are lost or starting.
    kGuests,      // All of the fleet's. It reads the will of each ID that is asked for.
    kGuestsHere,  // This host's. It reads no disk.
  };

  std::vector<uint32_t> estates;   // By host ID. Empty means all.
  std::vector<std::string> names;  // The same. An image's path stands for its leases.
  bool only_defined = false;       // Those that are changing count.
  // Reads none of those sectors, and lists the leases as their hosts left them. So it also has
  // those that have been granted since, and knows of no failed rescue. Among guests, one that has
  // just ended may pass for paused.
  bool unchecked = false;
  Scope scope = Scope::kLost;  // A list of guests takes no `names` or `only_defined`.
};

// What a host's tenure-ha can offer to lost guests. Anybody may read it.
struct HostFacts {
  uint64_t memory_bytes = 0;  // What its guests may add up to.
  std::string labels;         // As in "rack=r7,pool=gold". Up to 255 bytes.
  bool starts_libvirt = false;
  bool starts_commands = false;
  uint32_t host_id = 0;  // Only a list gives it.
  // How much more they could add up to, if nothing else used the host's memory. A guest with no
  // definition takes from this first. Release 0.5.0 does not say.
  std::optional<uint64_t> spare_bytes;

  bool operator==(const HostFacts&) const = default;
};

struct LostList {
  std::vector<LostLease> leases;  // By name.
  uint64_t unlisted = 0;          // How many more leases their hosts had no room to list.
  LostQuery::Scope scope = LostQuery::Scope::kLost;  // Release 0.4.1 knows no other.
  std::vector<HostFacts> hosts;  // For kGuests: of the live hosts that run tenure-ha.
};

// A host ID under which some leases may be lost.
struct Estate {
  uint32_t host_id = 0;
  uint32_t leases = 0;    // At most so many.
  uint32_t defined = 0;   // The same for those that have a definition.
  uint64_t token = 0;     // It changes when their list may have grown.
  std::string host_name;  // Of the last host to leave any, or empty if that is not known.

  bool operator==(const Estate&) const = default;
};

struct Estates {
  uint64_t token = 0;  // Of them all. It is never 0.
  std::vector<Estate> estates;
  uint32_t rescues = 0;  // About so many more leases are being rescued. The token ignores them.
};

// A rescue on this host that has been neither settled nor given back.
struct OpenRescue {
  std::string name;
  uint64_t generation = 0;
  bool taken = false;     // Some process holds the lease.
  bool attended = false;  // Its rescuer will say whether the guest runs: see attend_rescues().
};

}  // namespace tenure
