#pragma once

// What clients and the daemon say to each other. A client starts with Hello, and gives each later
// request an ID that it is not already using. Replies carry that ID, and come in any order.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "images/location.h"
#include "tenure/lost.h"
#include "tenure/types.h"
#include "wire/boxed.h"
#include "wire/packed.h"

namespace tenure::wire {

// Fields may be added at the end of a message without changing this.
inline constexpr uint32_t kVersion = 1;

inline constexpr size_t kMaxLeasesPerCall = 4096;
inline constexpr size_t kMaxOffers = 16384;  // That one client has not released.
inline constexpr size_t kMaxRequestBytes = 2 << 20;
inline constexpr size_t kMaxReplyBytes = 256 << 20;

using Id = uint64_t;

struct Hello {
  uint32_t version = 0;
  // The rest lets a client carry on with a daemon that has restarted. Its request IDs must rise.
  uint64_t token = 0;   // A secret that names the client to each daemon, or 0.
  uint64_t socket = 0;  // The inode of its end of this connection.
  Id resent = 0;        // An earlier daemon may have acted on the requests up to this one.
  bool holds = false;   // It believes that it holds leases.
  uint64_t door = 0;    // See door.h. 0 for none.
};
// Where a lease's image is, or the path that is its name, as the client sees it.
struct Located {
  uint32_t index = 0;  // The lease's place in the call.
  Location location;
};
struct Acquire {
  Id id = 0;
  std::vector<LeaseRequest> leases;
  uint64_t wait_us = 0;
  bool together = false;          // All or none: one Decisions grants every lease, or Done refuses.
  std::vector<uint32_t> decided;  // If it is sent again: the leases that have had their result.
  std::shared_ptr<const Packed> packed;  // If set, it is sent in the place of `leases`.
  std::vector<Located> images;
  std::string guest;  // The lease, if any, that the client will define before it writes anything.
  bool is_admitted = false;  // As in Proxy::admitted. It counts only for root.

  size_t size() const { return packed ? packed->size() : leases.size(); }
};
struct Cancel {
  Id id = 0;  // Of an Acquire, a Watch or an AboutLost.
};
// Asks whether the grants sent so far still stand.
struct Confirm {
  Id id = 0;
};
// Where a holder's writes may be. With nothing filled in, that is anywhere on the host.
struct Written {
  uint64_t since_us = 0;  // By the wall clock.
  // The rest are device numbers. This is the file system at its /dev, if it used no other nodes.
  uint64_t device_folder = 0;
  std::vector<uint64_t> devices;       // The block devices that it has open for writing.
  std::vector<uint64_t> file_systems;  // Those of the files that it can write through the cache.
  bool asynchronous = false;           // It has an io_uring ring or an AIO context.
  bool same_mounts = false;            // It has seen that no file system became writable.
};
// Which of a client's shares of a lease it means: the Acquire that was granted it, and its place
// there.
struct Origin {
  Id request = 0;
  uint32_t index = 0;

  bool operator==(const Origin&) const = default;
};
// The client has had children under these grants, and does not say that they have stopped writing.
struct Children {
  bool of_a_scope = false;  // The leases' scope has ended. Otherwise something has failed.
  std::vector<int32_t> other_scopes{};  // The client's other threads that are in a scope.
  bool are_adopted = false;             // Some may be orphans, as the client is a subreaper.
};
struct Release {
  Id id = 0;
  std::vector<std::string> leases;
  bool writes_ended = false;
  // Listed apart, so that closing an offer never releases a grant that is on its way.
  std::vector<std::string> offers;
  std::shared_ptr<const Packed> packed;  // As in Acquire.
  std::optional<Written> written;        // Unset if it has written nothing under these grants.
  std::vector<Origin> origins;           // Of each of `leases`, or empty if none is shared.
  std::optional<Children> children;
  bool has_had_children = false;  // Under these grants, whatever it says of their writes.
};
struct Offer {
  Id id = 0;
  std::vector<std::string> leases;
  std::optional<Written> written;  // As in Release.
  std::vector<Origin> origins;     // The same.
};
struct AskStatus {
  Id id = 0;
  std::vector<std::string> leases;
  std::vector<Located> images;
  bool only_images = false;  // `leases` are their paths, and no leases' names.
  uint32_t most_listed = 0;  // Unless it is 0, no lease is listed if the hosts have more than this.
  bool only_holders = false;  // Hosts that have none of the leases may be left out.
};
struct AskMetrics {
  Id id = 0;
};
struct AskEvents {
  Id id = 0;
  int64_t since_us = 0;  // By the wall clock.
  uint32_t first = 0;    // 0, and then each EventBatch::next.
};
// As in AsyncClient::record_rescue.
struct RecordRescue {
  Id id = 0;
  LostLease guest;
  bool runs = false;
};
struct Leave {
  Id id = 0;
};
// Has the daemon exec the program that is installed now. Its successor answers.
struct Restart {
  Id id = 0;
};
// Done once the kernel has ended the writes of a command whose processes have all exited. It fails
// as kBusy if the daemon knows of one that has not.
struct Flush {
  Id id = 0;
  Written written;
  bool succeeded = false;
  std::vector<uint64_t> devices;  // The block devices that the command and its leases name.
  uint64_t began_us = 0;          // The command's run, by CLOCK_MONOTONIC_RAW.
  uint64_t ended_us = 0;
  bool only_reports = false;  // It is done once no process is found, whatever their writes.
};
struct Cordon {
  Id id = 0;
  std::string host;
  bool cordoned = false;
};
struct RepairDisk {
  Id id = 0;
  uint32_t disk = 0;
  bool vacated = false;
};
struct Fence {
  Id id = 0;
  std::string host;
};
struct FenceForCertain {
  Id id = 0;
  std::string host;
  bool gives_order = true;
};
struct SetTimers {
  Id id = 0;
  uint32_t ride_out_ms = 0;
};
struct LimitTimers {
  Id id = 0;
  uint32_t ride_out_ms = 0;
};
struct ChangeVote {
  Id id = 0;
  uint32_t disk = 0;
  bool votes = false;
  bool keep_out = false;
};
// One of each is a replacement.
struct ChangeDisks {
  Id id = 0;
  std::vector<uint32_t> leaving;
  std::vector<std::string> joining;
  bool vacated = false;
};
struct DeclareDiskGone {
  Id id = 0;
  uint32_t disk = 0;
};

// The client will never look at the grants that are on their way.
struct Abandon {
  std::vector<std::string> kept;  // The grants that it does know of, unless `id` is set.
  Id id = 0;                      // Of the one Acquire that it gives up, or 0 for all.
  std::vector<uint32_t> decided;  // That Acquire's leases that have had their result.
};

struct Publish {
  Id id = 0;
  std::string lease;
  std::string value;
};
// It stays open until the leader is not the one that the client has seen.
struct Watch {
  Id id = 0;
  std::string lease;
  uint64_t generation = 0;  // 0 for no leader.
  std::string value;
  bool once = false;            // If the host's first look finds no news, it ends as kTimeout.
  std::vector<Located> images;  // One, if the name is an image's path.
};

// Acts on another process's leases: see tenure/proxy.h. ProcessHoldings answers kList, and Done the
// rest.
struct ForProcess {
  enum class Action : uint8_t {
    kList,
    kHold,
    kOfferAll,
    kRelease,
    kAdd,
    kTakeBack,
    kPrepareToLeave,
    kTakeOver,
    kGiveBack,
    kUnlistOffers,
    kReserve
  };

  Id id = 0;
  int32_t asker = 0;  // The sender's own process ID, which shows that both ends number alike.
  int32_t pid = 0;
  Action action = Action::kList;
  std::vector<LeaseRequest> leases;  // For kRelease, `presents` is the generation, or 0 for any.
  uint64_t wait_us = 0;
  std::vector<Located> images;  // Only those that are block devices, but for kPrepareToLeave.
  std::optional<std::string> account;    // If set, it stands in for the process.
  bool is_admitted = false;              // See Proxy::admitted.
  bool stays_listed = false;             // See Proxy::offer_all_listed.
  std::string guest;                     // See Proxy::for_guest.
  std::optional<Definition> definition;  // See Proxy::bringing.
  std::vector<Located> files;  // The images that it is to have to itself, and that are files.
};

// One of AsyncClient's calls on lost leases. LostReply answers those that return something.
struct AboutLost {
  enum class Action : uint8_t {
    kList,
    kWatch,
    kListGuests,
    kListRescues,
    // The rest name a lease.
    kRead,
    kDefine,
    kMarkChanging,
    kUndefine,
    kRescue,
    kSettle,
    kGiveBack,
    kForget,
    kAttend,     // This one does not.
    kNotePages,  // As in the facts of `definition`.
    kPark,       // These two are as in LostCalls::park.
    kUnpark,
  };

  Id id = 0;
  Action action = Action::kList;
  std::string lease;
  uint64_t generation = 0;  // For kWatch, the token that was seen.
  LostQuery query;
  Definition definition;
  std::vector<uint32_t> image_disks;  // These three are for kRescue.
  uint64_t wait_us = 0;
  uint32_t power_cuts = 0;
  uint64_t up_at_us = 0;  // These two are for kSettle: see AsyncClient::settle_as_of.
  bool was_held = false;
  std::optional<uint64_t> own_rescue;  // For a change of a definition: see LostCalls::define.
  std::vector<Located> images;         // For kList: those whose paths are among the names.
  std::optional<HostFacts> host;       // For kAttend.
  std::string remark;                  // For kGiveBack: why the start failed.
};

struct Decision {
  uint32_t index = 0;
  uint64_t generation = 0;  // A grant, if above 0 and there is no error.
  Boxed<Error> error;
};
struct Decisions {
  Id id = 0;
  uint64_t valid_us = 0;  // The time left until the host's expiry.
  std::vector<Decision> decisions;
  std::vector<uint32_t> rescues;  // The indexes of the grants that need a RunningMark.
  std::vector<uint64_t> marks;    // For each of those, the generation that its rescuer knows.
};
struct Confirmed {
  Id id = 0;
  uint64_t valid_us = 0;  // 0 once the host has expired.
};
// Ends a Release, Offer, Publish, Leave or a chore on a disk, or refuses any request as a whole.
struct Done {
  Id id = 0;
  std::optional<Error> error;
};
struct StatusReply {
  Id id = 0;
  Status status;
};
struct LeaderReply {
  Id id = 0;
  Leader leader;
};
struct ProcessHoldings {
  Id id = 0;
  std::vector<Holding> holdings;
};
// It has only the field that was asked for.
struct LostReply {
  Id id = 0;
  LostList list;
  Estates estates;
  std::vector<OpenRescue> rescues;
  Definition definition;
  uint64_t generation = 0;
};
struct MetricsReply {
  Id id = 0;
  std::string text;  // In Prometheus's format.
};
// Some host IDs' logs of events.
struct EventBatch {
  Id id = 0;
  std::string pages;  // Whole sectors, as in protocol/events/event_page.h. Events may repeat.
  uint32_t next = 0;  // The host ID to go on from, or 0 at the end.
  int64_t dropped_until_us = 0;  // The time of the last event that is wanted and gone, or 0.
  uint32_t damaged = 0;          // How many of the logs have no good head.
  uint32_t disks = 0;
  std::vector<uint32_t> unread;  // Of those.
};
// The daemon serves this connection no more. Its leases stay held.
struct Goodbye {
  std::string reason;
  // If set, it ends only the requests up to this one, and the client may go on with the next
  // daemon.
  std::optional<Id> up_to;
};

// A message's place in its list is its type on the wire, so add only at the end.
using Request = std::variant<Hello, Acquire, Cancel, Confirm, Release, AskStatus, Leave, RepairDisk,
                             Abandon, Offer, ForProcess, AskMetrics, Restart, Publish, Watch, Flush,
                             DeclareDiskGone, Cordon, AboutLost, SetTimers, Fence, AskEvents,
                             RecordRescue, LimitTimers, ChangeVote, FenceForCertain, ChangeDisks>;
using Reply = std::variant<Goodbye, Decisions, Confirmed, Done, StatusReply, ProcessHoldings,
                           MetricsReply, LeaderReply, LostReply, EventBatch>;

// 0 for a message that has none.
template <typename... Messages>
Id id_of(const std::variant<Messages...>& any) {
  return std::visit(
      [](const auto& message) -> Id {
        if constexpr (requires { message.id; }) return message.id;
        return 0;
      },
      any);
}

}  // namespace tenure::wire
