#pragma once

#include <functional>
#include <optional>

#include "base/scheduler.h"
#include "protocol/api.h"
#include "protocol/chore.h"
#include "tenure/lost.h"

namespace tenure {

class Disks;
class Leases;

// A value, or a refusal like an acquire's.
template <typename T = void>
using Answered = tl::expected<T, AcquireResult>;

// How far the client has come that was granted a lost lease.
enum class Taker : uint8_t { kUnanswered, kRuns, kEnded };
// For a client to say that it has given up on its grant, or that a guest has started or ended.
inline constexpr Duration kTimeToHear = 2s;

// A node's calls on lost leases and definitions, which tenure/async_client.h describes. A rescue is
// an acquire with `if_lost`. No callback runs from inside its call.
class LostCalls {
 public:
  template <typename T = void>
  using Done = std::function<void(Answered<T>)>;
  // Says why this host cannot use the disks now, or nothing if it can.
  using Obstacle = std::function<std::optional<std::string>()>;

  LostCalls(Scheduler& scheduler, Leases& leases, const Disks& disks, Obstacle obstacle)
      : scheduler_(scheduler), leases_(leases), disks_(disks), obstacle_(std::move(obstacle)) {}

  void list(LostQuery query, Done<LostList> done);
  // It waits for the host to join. Destroy the task before the node.
  Task<Answered<Estates>> await_change(uint64_t seen);

  // A caller that names `own_rescue`, if only as 0, has no say over another that awaits its taker.
  // A guest that `arrives` keeps its lease if it ends before the next such call: see parking.cc.
  void define(std::string lease, Generation generation, Definition definition, Done<> done,
              std::optional<Generation> own_rescue = {}, bool arrives = false);
  // The same, with kNone or kChanging. `caveat` is as in GuestFacts.
  void mark(std::string lease, Generation generation, Defined defined, Done<> done,
            std::optional<Generation> own_rescue = {}, std::string caveat = {});
  void definition(std::string lease, Generation generation, Done<Definition> done);
  void settle(std::string lease, Generation generation, Done<> done) {
    settle_as_of(std::move(lease), generation, Time(), false, std::move(done));
  }
  void settle_as_of(std::string lease, Generation generation, Time up_at, bool was_held,
                    Done<> done);
  void note_pages(std::string lease, Generation generation, bool are_ordinary, Done<> done);
  void give_back(std::string lease, Generation generation, Done<> done);
  // Call it before that.
  void note_failure(const std::string& lease, Generation generation, std::string_view why);
  // With none, it takes the last offer back.
  Result<> offer_room(std::optional<HostFacts> facts);
  // Marks a guest that runs here, so that it is parked when it stops. Without `parks`, it has a
  // guest that is parked here listed as lost, for this host's rescuer.
  void park(std::string lease, Generation generation, bool parks, Done<> done);
  // Whether that grant is to outlive its holder.
  bool parks(const std::string& lease) const;
  // The rescue of a guest that is parked here, which needs no ballot. Unset for any other lease.
  std::optional<AcquireResult> reopen(const std::string& lease, Generation generation);
  // The second takes what the first has returned. It has no effect once the lease is forgotten.
  uint64_t forget(std::string lease, Done<> done);
  void stop_forgetting(uint64_t request);
  // For tentative grants. Their holder may hear of them only once this has succeeded.
  void confirm(std::vector<std::string> leases, Time wait_ends, Done<> done);

  // A grant that ends unanswered leaves its lease lost, and a rescue is settled only while its
  // taker runs. Returns false if nothing depends on that.
  bool note_taker(const std::string& lease, Taker taker);
  // A guest that has ended may still be settled, if its command ran when its rescuer found it up.
  void note_run(const std::string& lease, Time began, Time ended);
  // If its taker ends, that rescue then waits a moment for its rescuer's word.
  void note_attendance(const std::string& lease, Generation generation);
  // These two are as in wills::Migrations.
  void keep_listed(const std::string& lease, bool keeps);
  void note_arrival(const std::string& lease);
  // Its holder has ended, though the lease cannot be released yet.
  void note_end(const std::string& lease);
  // A guest that is taken back must not hear of that while this holds, or it could die unlisted.
  bool is_relisting(const std::string& lease) const;
  // For a rescue whose taker has ended and wrote nothing. It waits for the next.
  void reserve_again(const std::string& lease);
  // Whether that rescue has yet to be taken or settled.
  bool is_open(const std::string& lease, Generation generation) const;
  // Whether that grant is still reserved. This needs no wills.
  bool is_untaken(const std::string& lease, Generation generation) const;

  std::vector<LostLease> guests() const;
  std::vector<OpenRescue> rescues() const;

 private:
  template <typename T, typename Start>
  Task<> answer(Start start, Done<T> done, Wanted worth_waiting = {});
  Wanted usual_patience() const;
  Task<> release_if_unmarked(std::string lease);
  Answered<> check_no_other_rescue(const std::string& lease, std::optional<Generation> own) const;
  std::optional<AcquireResult> refusal() const;

  Scheduler& scheduler_;
  Leases& leases_;
  const Disks& disks_;
  const Obstacle obstacle_;
  Tasks tasks_;
};

}  // namespace tenure
