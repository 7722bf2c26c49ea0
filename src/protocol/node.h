#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/name_set.h"
#include "base/result.h"
#include "base/scheduler.h"
#include "protocol/api.h"
#include "protocol/chore.h"
#include "protocol/disk.h"
#include "protocol/events/event_page.h"
#include "protocol/io/cluster_memory.h"
#include "protocol/layout/image_arrays.h"
#include "protocol/notebook.h"
#include "protocol/trust/head_start.h"
#include "protocol/vitals.h"
#include "protocol/watchdog.h"

namespace tenure {

class LostCalls;
class DiskPlaces;

struct NodeConfig {
  std::string host_name;
  std::optional<HostId> host_id;  // Unset: any free ID.
  // Its owner commits it before anybody is told of a grant.
  Notebook* notebook = nullptr;
  // The watchdog is armed for an earlier daemon that has ended, and the notebook is that daemon's.
  bool succeeds = false;
  // The host guards real images, so it uses no disk that could be a snapshot, unless the cluster
  // allows those.
  bool demands_identities = false;
  // These three may block, and are asked only before the watchdog is armed.
  ClusterMemory newest_seen = std::identity();
  LastRenewal last_renewal = never_renewed;
  // Saves the name under which this host's node lease may come to be lost, for the next boot to
  // join under. It gets an empty one once the host has given the lease up and left. It may block.
  std::function<Result<>(const std::string&)> keep_node_name = [](const std::string&) {
    return Result<>();
  };
  // Without it, a dead holder's lease always waits for this host's own drain check.
  SessionCheck check_sessions;
  // Whether it reads the list of cordons. Every daemon does.
  bool follows_cordons = false;
  // Whether it writes its events to the disks. Every daemon does.
  bool keeps_events = false;
  TakeHeadStart take_head_start = [](ClusterId) { return std::nullopt; };
  // It votes out a disk that no host has used for this long.
  std::optional<Duration> vote_out_after;
  // If the node's disks are these, it finds those that have moved, and can replace one.
  DiskPlaces* places = nullptr;
  // For each place beyond the node's list, once the cluster has it. The disk outlives the node.
  std::function<Disk&(size_t place)> disk_at;
};

struct NodeEvents {
  std::function<void(HostId)> joined = [](HostId) {};
  // Renewals failed until the local expiry. Stop every holder: the watchdog will reset the host.
  std::function<void()> expired = [] {};
  // The node cannot join, and will not try again: the disks or the watchdog are set up wrongly.
  std::function<void(const std::string& reason)> failed = [](const std::string&) {};
  std::function<void(const Renewal&)> renewed = [](const Renewal&) {};
  // In the place of `joined`: the node has carried on for an earlier daemon, and has renewed.
  std::function<void(HostId)> resumed = [](HostId) {};
  // After `joined`, once the host's probation is over: see trust/probation.h.
  std::function<void()> voting = [] {};
  // As it joins or resumes, and at each step of a vote or a change of disks.
  std::function<void(const ImageArrays&)> stepped = [](const ImageArrays&) {};
};

// One host's part in the protocol. When constructed it starts to join, or has resumed.
//
// Callbacks and events run from Scheduler::run, and may call the node, but not destroy it.
// Destroy it before its scheduler, disks and watchdog, and run none of their callbacks afterwards.
class Node {
 public:
  using RequestId = uint64_t;
  using WatchId = uint64_t;

  // `disks` are in the order given at format time.
  Node(Scheduler& scheduler, const std::vector<Disk*>& disks, Watchdog& watchdog, NodeConfig config,
       NodeEvents events);
  ~Node();

  // Why a node with that many disks could not carry on from the notebook, if so.
  static Result<> check_succession(const Notebook& notebook, size_t disks);
  // What it had when it resumed. Each stays until it is released or closed.
  const std::vector<Kept>& kept() const;
  // For a release or an offer that an earlier daemon began. `done` is as for those.
  void await_written(const std::string& lease, std::function<void()> done);
  // Holds back writes, so that a successor need not drain. It fails, and changes nothing, unless
  // that successor would have a majority of disks and ample time.
  void pause(std::function<void(Result<>)> done);
  void unpause();

  // Requests made in one turn of the event loop share their disk I/O. A lease that another request
  // on this host holds is busy too, unless both are shared.
  RequestId acquire(AcquireRequest request, std::function<void(AcquireResult)> done);
  // Its callback will not run, and the lease will not be left held. No effect once it has run.
  void cancel(RequestId request);

  // `done` runs once other hosts can take the lease. That may be never, if the disks stay away.
  // Each shared grant is one share, and needs a release or an offer of its own.
  Result<> release(const std::string& lease, ImageWrites writes, std::function<void()> done);
  // Whether that is the generation that a release would end.
  bool holds(const std::string& lease, Generation generation);
  // Whether that offer of a writer's is open.
  bool offers(const std::string& lease, Generation generation) const;
  // A lease that came by a handover takes up room for some seconds after its release. This is how
  // much all those take, in leases with short names.
  size_t spent_room() const;
  // Among this host's own.
  std::vector<std::string> leases_with_value(std::string_view value) const;

  // The holder has ended, and the caller keeps its lease for now. Until the release, status says
  // that it waits for `what`, as in "process 12's direct writes to end". Call again to change that.
  // No effect if the lease has been granted again since `generation`, as an offer can be.
  void keep_until(const std::string& lease, Generation generation, std::string what);

  // Keeps a held lease for whoever presents its generation. The holder's writes must have ended.
  // Returns that generation. `done` runs once other hosts can see the offer.
  // An offered share keeps out only writers, and stays open however often it is presented.
  // `user` is as in AcquireRequest. The node only shows `tie` in the status.
  Result<Generation> offer(const std::string& lease, std::function<void()> done, uint32_t user = 0,
                           Tie tie = 0);
  // A guest cannot say that its writes have ended, so both ends of its handover drain, unless the
  // offer is *clean*. The caller may make it so if the guest has no write in flight, none has
  // failed since `watched`, and the first call, which starts the drain checks, returns no disk.
  DiskSet drain_for_clean_offer(Time watched, DiskSet image_disks);
  Result<Generation> offer_clean(const std::string& lease, std::function<void()> done);
  // An offer of a share is in the names of only the first two unprivileged users that make one.
  bool may_present_share(const std::string& lease, uint32_t user) const;
  // Close an offer once it has been taken, or to free the lease: until then it keeps others out.
  // The node closes a taken offer by itself, but only after some seconds. `done` is as for release.
  // Returns false, and drops `done`, if that offer is not open.
  bool close_offer(const std::string& lease, Generation generation, std::function<void()> done);

  // Starts drain checks on those of `wanted` that have not drained since `time`, and returns them.
  DiskSet drain_since(Time time, DiskSet wanted);

  // Changes the value of a lease that this host holds alone. `done` runs once it is on a majority.
  Result<> publish(const std::string& lease, const std::string& value, std::function<void()> done);

  // Tells who holds the lease alone: soon after the join, and then whenever the holder, generation,
  // offer or value changes. A dead holder counts until its verdict. Changes in quick succession may
  // be told as one, but never out of order, across this host's watches and daemons. Readers are
  // left out.
  Result<WatchId> watch(const std::string& lease, std::function<void(const LeaseStatus&)> changed,
                        FirstNews first = FirstNews::kAtHand);
  void unwatch(WatchId watch);

  // Call it before taking a lease that stands for one of those names: see NameAgreement. `done`
  // hears why they must not be used, if so. `wait` is as in AcquireRequest.
  void agree_on_names(NameSet names, Duration wait,
                      std::function<void(std::optional<AcquireResult>)> done);

  LostCalls& lost();

  // Whether this host has an ID that has not expired, by the clock as it reads now.
  bool live() const;
  // The local expiry as it stands, or kLongAgo if the host is not live.
  Time expiry() const;

  // Gives up the host ID and disarms the watchdog. Refused while leases are held, or after expiry.
  // Waiting requests end as unavailable.
  Result<> leave(std::function<void()> done);

  // Reports on the named leases, or on all that can be listed if there are none.
  void status(std::vector<std::string> leases, std::function<void(ClusterStatus)> done,
              StatusScope scope = {});
  // Adds it to this host's log of events, in the background.
  void record(events::Event event);

  // These three read nothing. The hosts are as this one last saw them.
  Vitals vitals() const;
  Step step() const;
  std::vector<HostStatus> hosts() const;
  // For checks of a disk's sectors. A failure gives null, and counts against the disk's health.
  Task<Buffer> read(size_t disk, Range range);

  // These three stop once they are not wanted, if the other hosts cannot have heard of them yet.
  // Adopts an empty disk in the place of a lost one, or a disk that has been left behind.
  void repair_disk(size_t disk, Wanted wanted, std::function<void(Chore<>)> done);
  // The same, on the operator's word that no image is left on the old disk's array.
  void repair_vacated_disk(size_t disk, Wanted wanted, std::function<void(Chore<>)> done);
  // Waives the drain of an array that no host reaches, until its disk is repaired.
  void declare_disk_gone(size_t disk, Wanted wanted, std::function<void(Chore<>)> done);
  // These vote a disk out and back in: see StepLeader.
  void remove_disk(size_t disk, bool keep_out, Wanted wanted, std::function<void(Chore<>)> done);
  void add_disk(size_t disk, Wanted wanted, std::function<void(Chore<>)> done);
  // Gives that place the blank disk at that address: see Replacer. `vacated` is as for a repair.
  void replace_disk(size_t disk, std::string address, bool vacated, Wanted wanted,
                    std::function<void(Chore<>)> done);
  // These change the number of disks by two: see StepLeader. The new ones get the lowest free
  // places, must be blank, and must outlive the call. `vacated` is as for a repair.
  void add_disks(std::vector<Disk*> fresh, Wanted wanted, std::function<void(Chore<>)> done);
  void remove_disks(DiskSet places, bool vacated, Wanted wanted, std::function<void(Chore<>)> done);
  // Has every host ride that out. It succeeds once each live one does. Once posted, the change goes
  // on, even if it is no longer wanted.
  void set_timers(Duration ride_out, Wanted wanted, std::function<void(Chore<>)> done);
  // Rules out, for good, timers that ride out longer. That shortens the wait after a power loss.
  void limit_timers(Duration ride_out, Wanted wanted, std::function<void(Chore<>)> done);
  // Orders the host with that name or ID to reset itself. It succeeds at that host's verdict.
  void fence(std::string host, Wanted wanted, std::function<void(Chore<>)> done);
  // For another cluster manager: see admin/certain_fence.h.
  void fence_for_certain(std::string host, bool gives_order, Wanted wanted,
                         std::function<void(Chore<>)> done);

  // A cordoned host refuses each lease that it does not have already. `done` runs once that host
  // has had time to hear.
  void set_cordon(std::string host, bool cordoned, Wanted wanted,
                  std::function<void(Chore<>)> done);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tenure
