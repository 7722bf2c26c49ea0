#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/lost_calls.h"
#include "sim/world/daemon.h"
#include "sim/world/image_writer.h"
#include "sim/world/values.h"

namespace tenure::sim {

struct Ask {
  std::string lease;
  Duration wait{};
  std::optional<Duration> hold;  // Unset: until released.
  std::optional<Duration> write_every;
  bool election = false;   // A leader that does not write names no image disk.
  bool names_disk = true;  // Whether it tells the daemon which disk has the image.
  DiskSet more_disks;      // It names these too.
  DiskSet former_disks;    // If any, it names only these: its image has moved off them.
  Generation presents = 0;
  bool shared = false;
  std::string value;
  uint32_t pid = 0;
  Generation if_lost = 0;
  bool starts_guest = false;
  bool comes_last = false;        // As in AcquireRequest.
  std::optional<Duration> pause;  // Once it has won: see AcquireRequest::on_winning.
  bool only_grants = false;       // Whether the history leaves out a refusal.
  judge::Line line = 0;
  std::function<void(const AcquireResult&)> done;  // Runs in the clients' process.
};

// All the programs that use one host's daemon. Call it from outside any process.
class Clients {
 public:
  using Call = uint64_t;

  // Gets the request that would take the offer, or nothing if the lease could not be offered.
  using OnOffer = std::function<void(const std::optional<Ask>&)>;

  struct Offer {
    Ask ask;
    Call take_back = 0;
  };
  struct Departure {
    const Daemon* watcher = nullptr;
    Time watched;
  };
  struct Holding {
    Generation generation = 0;
    Ask ask;
    OnOffer on_offer;
    ImageWriter* writer = nullptr;
    bool ending = false;
    uint64_t number = 0;
    bool is_leaving = false;
    Departure departure;
  };
  struct Watch {
    Node::WatchId id = 0;
    WatchLog log;
  };

  Clients(Context& context, BootName name, std::deque<Array>& arrays, Daemon& daemon)
      : context_(context),
        name_(name),
        arrays_(arrays),
        daemon_(&daemon),
        process_(context.timeline) {}
  Clients(const Clients&) = delete;

  Process& process() { return process_; }
  // A lease is there once for each of its readers.
  const std::multimap<std::string, Holding>& holdings() const { return holdings_; }
  const std::map<std::string, Watch>& watches() const { return watches_; }
  const std::map<std::string, Offer>& offers() const { return offers_; }
  // The leases whose release the daemon has not yet finished.
  const std::multiset<std::string>& releasing() const { return releasing_; }
  // Describes a call that has not returned. Empty if there is none.
  std::string unfinished() const;

  Call acquire(Ask ask);
  // All or none, with the first one's wait. Each gets a result, and the call cancels them all.
  Call acquire_all(std::vector<Ask> asks);
  void cancel(Call call);
  void cancel_all();
  // These two close offers as well.
  void release(const std::string& lease);
  void release_all();
  // Offers the lease once its writes have ended. If they had to be aborted, it is released.
  void offer(const std::string& lease, OnOffer offered);
  // Its offer will then be clean, or a release. If multipath `resends` its writes, they no longer
  // fail, and a path breaks instead.
  void prepare_to_leave(const std::string& lease, bool resends = false);
  // These do nothing once that offer is closed.
  void take_back(const std::string& lease, Generation generation);
  void close_offer(const std::string& lease, std::optional<Generation> generation = {});
  // The holder dies with its writes in flight, and the daemon releases the lease for it.
  void crash_holder(const std::string& lease);
  // Revises the holder's value, if it has one.
  void publish(const std::string& lease);
  void watch(const std::string& lease);
  void unwatch(const std::string& lease);
  void status(std::vector<std::string> leases, std::function<void(const ClusterStatus&)> done,
              StatusScope scope = {});
  template <typename T>
  void call_lost(const std::function<void(LostCalls&, LostCalls::Done<T>)>& start,
                 const LostCalls::Done<T>& done) {
    ask([=, this](Call call) {
      start(daemon_->node().lost(),
            [=, this](const Answered<T>& result) { answer(call, [=] { done(result); }); });
    });
  }
  void agree_on_names(NameSet names, const std::function<void(bool may_use_them)>& done) {
    ask([=, this](Call call) {
      daemon_->node().agree_on_names(names, 1min,
                                     [=, this](const std::optional<AcquireResult>& refusal) {
                                       answer(call, [=] { done(!refusal); });
                                     });
    });
  }
  void repair_disk(DiskNumber disk, std::function<void(Result<>)> done, bool vacated = false);
  // Gives the operator's word that no image is elsewhere, if the repair asks for it.
  void repair_disk_of_same_array(DiskNumber disk, std::function<void(Result<>)> done);
  void replace_disk(DiskNumber disk, std::string address, bool vacated,
                    std::function<void(Result<>)> done);
  void fence(std::string host, std::function<void(Result<>)> done);
  void fence_for_certain(std::string host, bool gives_order, std::function<void(Result<>)> done);
  void set_timers(Duration ride_out, std::function<void(Result<>)> done);
  void limit_timers(Duration ride_out, std::function<void(Result<>)> done);
  void remove_disk(DiskNumber disk, bool keep_out, std::function<void(Result<>)> done);
  void add_disk(DiskNumber disk, std::function<void(Result<>)> done);
  void add_disks(DiskSet arrays, std::function<void(Result<>)> done);
  void remove_disks(DiskSet disks, bool vacated, std::function<void(Result<>)> done);
  void declare_disk_gone(DiskNumber disk, std::function<void(Result<>)> done);
  // The operator presses Ctrl-C on those commands.
  void interrupt_commands() { interrupted_ = last_call_; }
  // Releases everything, and takes no more calls. `ended` runs once nothing is held.
  void shut_down(Step ended);
  bool shutting_down() const { return shutting_down_; }

  // Call it from the new daemon's process.
  void reconnect(Daemon& successor);
  void sever(DiskNumber disk, Duration delay);
  void kill();

 private:
  using Holdings = std::multimap<std::string, Holding>;

  struct Pending {
    Ask ask;
    Instant asked;
    size_t followers = 0;  // The next so many calls were made together with this one.
  };

  // A request that takes effect exactly once, whichever daemon gets it.
  struct Change {
    std::string lease;
    int held = 0;  // What it adds to the lease's holders here, and to its offers.
    int offered = 0;
    Step act;
  };

  void tell(Change change);
  void send_change(Step act);
  // For a request that each new daemon gets again, until one answers.
  void ask(const std::function<void(Call)>& question);
  void answer(Call call, Step done);
  Wanted wanted(Call call) const;
  std::function<void(Chore<>)> reply_to(Call call, std::function<void(Result<>)> done);
  std::vector<Kept> unknown_among(const std::vector<Kept>& kept) const;
  void take_up(const std::vector<Kept>& unknown);
  void await_releases_again();
  void acquire_again();
  void start_watch(const std::string& lease, Watch& watch);

  AcquireRequest request_for(const Ask& ask) const;
  void send_acquire(Call call, const AcquireRequest& request);
  void send_acquire_all(Call first, const std::vector<AcquireRequest>& requests, Duration wait);
  void on_result(Call call, const std::string& lease, const AcquireResult& result);
  void expect_answer(Call call, Instant wait_ends, bool may_be_late = true);
  void check_refusal(const Pending& pending, const AcquireResult& result);
  void record(const Pending& pending, const AcquireResult& result);
  void hold(const Ask& ask, Generation generation);
  Holdings::iterator find(uint64_t number);
  Holding* active(const std::string& lease);
  void forgo(uint64_t number);
  void finish(uint64_t number);
  void end(uint64_t number, ImageWrites writes);
  void end_when_clean(uint64_t number, Instant deadline);
  DiskSet image_disks_of(const Holding& holding) const;
  void send_offer(Holding holding);
  void send_release(const std::string& lease, Generation generation, ImageWrites writes);

  Context& context_;
  const BootName name_;
  std::deque<Array>& arrays_;
  Daemon* daemon_;
  Process process_;

  Call last_call_ = 0;
  Call interrupted_ = 0;
  std::map<Call, Pending> pending_;
  std::map<Call, Node::RequestId> requests_;  // The daemon's side of `pending_`.
  std::map<Call, Together::RequestId> together_;
  std::deque<Change> unhandled_;
  std::map<Call, Step> questions_;
  uint32_t status_calls_ = 0;
  uint64_t holdings_begun_ = 0;
  Holdings holdings_;
  std::map<std::string, Watch> watches_;  // In the daemon's process.
  std::map<std::string, Offer> offers_;
  std::multiset<std::string> releasing_;
  std::deque<ImageWriter> writers_;
  bool shutting_down_ = false;
  Step on_nothing_held_;
};

}  // namespace tenure::sim
