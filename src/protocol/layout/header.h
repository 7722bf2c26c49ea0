#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"
#include "protocol/layout/step.h"
#include "protocol/layout/timer_setting.h"
#include "protocol/timers.h"

namespace tenure {

inline constexpr uint32_t kFormatVersion = 3;

// The least is what two iSCSI sessions take.
inline constexpr uint32_t kLeastQueueBound = 256;
inline constexpr uint32_t kMostQueueBound = 1 << 20;

// What is fixed at format time, and changes only in maintenance, while no host runs.
struct Cluster {
  // Every checksum depends on it. Maintenance picks a new one, so no older sector is believed.
  ClusterId id = 0;
  uint8_t disks = 0;  // As formatted. Steps can change their number: go by Label::seats.
  Timers timers{};
  Layout layout;
  ClusterId origin = 0;   // The first ID, which names the cluster for good.
  uint32_t revision = 0;  // Counts the maintenances.
  Generation floor = 0;   // At least every generation of an earlier revision.
  WallTime dated{};       // When the floor was set: see layout/wall_floor.h.
  // The operator has accepted disks that have no WWID, and so cannot be told from their snapshots.
  bool allows_no_wwid = false;
  // The most writes that any host may have in flight to one array.
  uint32_t queue_bound = kLeastQueueBound;
  // The least kFeatureLevel that a host must have. Marks::level can raise it while hosts run.
  uint8_t level = kFeatureLevel;
  Tenths stated_limit{};  // It is 0 in a header of release 0.4.1.

  // No host's fence time is ever longer. Old copies of the disks cannot show how far the timers
  // have grown since, so a host that no peer vouches for waits this long. It is set by the format,
  // and neither a host nor a maintenance may raise it: see LoweredLimit.
  Duration fence_limit() const;

  // Whether maintenances may have made this revision from that one. After a restore the numbers
  // repeat, and a higher one with a lower floor is of the history that was given up.
  bool follows(const Cluster& other) const {
    return origin == other.origin && revision > other.revision && floor >= other.floor;
  }

  bool operator==(const Cluster&) const = default;
};

// What outlives a maintenance, besides the Cluster. A sealed label has it, as the rest of that disk
// may have been overwritten.
struct Seal {
  // These three are from the marks of all the disks.
  std::array<uint32_t, kMaxDisks> copies{};
  std::array<uint64_t, kMaxDisks> luns{};
  TimerSetting setting;
  // The cluster's. The label's layout has none if the wills on this disk do not count.
  uint32_t will_sectors = 0;
  // It had missed a maintenance or a repair, so it may be a retired LUN.
  bool was_behind = false;

  bool operator==(const Seal&) const = default;
};

// What a disk says that it is.
struct Label {
  enum class Kind { kUnread, kBlank, kOtherData, kVersion1, kVersion2, kOtherVersion, kTenure };
  enum class State : uint8_t {
    kOpen,
    kClosed,  // For maintenance. No host may join, but one that has joined carries on.
    kSealed,  // Only the header counts. Its floor covers this revision too.
  };

  // Whether it has a format that only `tenure maintain` reads: see admin/old_formats.h.
  bool is_old() const { return kind == Kind::kVersion1 || kind == Kind::kVersion2; }
  // Whether it is a disk of that cluster that maintenance has left behind.
  bool predates(const Cluster& current) const;
  DiskSet places() const { return step.all(cluster.disks); }
  // The disks that a host or a maintenance would take the cluster to have, from this one alone.
  DiskSet seats() const { return step.seats(cluster.disks); }
  // Whether it was written to another LUN than this, which is then a snapshot or a clone.
  bool was_copied_to(std::string_view lun) const;
  // Whether nothing shows that this is the LUN that it was written to, though the cluster wants
  // that shown.
  bool lacks_identity(std::string_view lun) const {
    return kind == Kind::kTenure && !cluster.allows_no_wwid && (lun.empty() || lun != wwid);
  }

  Kind kind = Kind::kUnread;
  // The rest is for kTenure.
  Cluster cluster;
  uint8_t place = 0;  // This disk's number in the cluster.
  uint32_t copy = 0;  // Higher than that of each disk that had the place before.
  State state = State::kOpen;
  uint64_t keeper = 0;  // Tells apart the runs of maintenance that work on it, or is 0.
  std::string wwid;     // Of the LUN that it was written to, or empty: see Disk::wwid.
  Seal seal;            // Empty unless it is sealed.
  // If the last maintenance kept lost guests, the highest generation on the disks that listed them.
  Generation guests_as_of = 0;
  HostId kept_ids = 0;  // Those that it left open, on every disk that can ever have this revision.
  // The last that this disk has been told of, once the cluster's places have changed. Unlike the
  // marks, it is seldom written, and any reader of the disk has it before all else. It is sure to
  // follow only the places: the marks may have a later vote.
  Step step;

  bool operator==(const Label&) const = default;
};

// Follows a disk's name, or "it".
inline constexpr std::string_view kNeedsUpgrade =
    "has the disk format of an earlier release: stop every host, and run `tenure maintain` to "
    "upgrade it";

// So does this. It is for a cluster that does not allow such disks.
inline constexpr std::string_view kHasNoWwid =
    "has no WWID to tell it from a snapshot, so hosts with a real watchdog refuse it. Use a LUN "
    "that has one, or accept the risk with `tenure maintain --allow-no-wwid`";

inline constexpr std::string_view kNeedsLaterRelease =
    "the cluster uses features of a later release: upgrade Tenure on this machine";

Extent encode_headers(const Label& label);
// For an open disk that is the first in its place.
Extent encode_headers(const Cluster& cluster, size_t place, std::string wwid = "");
// Either copy of the header will do.
Label decode_headers(const Bytes& sectors);
// Both copies, made from the one that counts. It keeps any fields that this program does not know.
Extent mend_headers(const Bytes& sectors);
// A copy is also bad if it is another revision's.
bool has_bad_header(const Bytes& sectors);

// What a disk's first sectors hold. Ours names no cluster, so a late write of it does no harm.
struct Signpost {
  enum class Kind { kBlank, kOtherData, kVersion1, kOtherVersion, kOurs };

  Kind kind;
  uint32_t mended_at = 0;  // The Unix time at which it last replaced somebody else's data.
  uint32_t version = kFormatVersion;  // That of format 2 is ours too, and differs only in this.
};

Extent encode_signpost(uint32_t mended_at = 0, uint32_t version = kFormatVersion);
Signpost decode_signpost(const Bytes& sectors);
// What a disk is, given what its headers say. The signpost counts only if they are not ours.
Label with_signpost(const Label& headers, const Bytes& signpost);
// The same, from sectors that start with the signpost, and may end before the headers.
Label decode_start(const Bytes& start);

// The front of a new disk, but for its headers.
Extent encode_fresh_hosts(const Cluster& cluster);

}  // namespace tenure
