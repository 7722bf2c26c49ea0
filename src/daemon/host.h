#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "config/image_map.h"
#include "daemon/event_file.h"
#include "daemon/images/bundle_taker.h"
#include "daemon/rescuers.h"
#include "daemon/sessions/watched_names.h"
#include "daemon/surveys.h"
#include "monitor/monitor.h"
#include "platform/event_loop.h"
#include "protocol/node.h"
#include "protocol/together.h"
#include "tenure/types.h"

namespace tenure {

// False for an election, and for a lease whose holder has said that it writes to no disk.
inline bool has_image(const std::optional<DiskSet>& image_disks) {
  return image_disks != DiskSet();
}

// This host's life in the cluster, from joining to leaving or expiry.
class Host {
 public:
  using Refused = std::function<void(const std::string& why)>;

  struct Handlers {
    std::function<void()> expired;
    // The host has left, or cannot join. Nothing is held.
    std::function<void(Result<>)> ended;
    // Replaces the daemon for the request that has that name, or says why not.
    std::function<void(std::string, Refused)> restart;
    // Whether an earlier daemon was replaced for it.
    std::function<bool(const std::string&)> has_restarted_for;
  };

  // Each one reads the disks, which renewals need too.
  static constexpr size_t kMaxOpenReports = 64;
  static constexpr size_t kMaxOpenLeases = 65536;

  // `config` must have a notebook and places.
  Host(EventLoop& loop, LockDisks addresses, Watchdog& watchdog, const NodeConfig& config,
       const EventFile& events, Handlers handlers);

  void set_image_map(ImageMap map);
  // What the node is to be asked for process `pid`. The map fills in image disks that are not
  // named.
  Result<AcquireRequest> request_for(const LeaseRequest& lease, Duration wait, int pid) const;
  std::optional<DiskSet> mapped_disks(const std::string& path) const {
    return image_map_.find(path, "");
  }
  // Fails if the host cannot wait for this many more leases.
  Result<> check_room(size_t leases) const;
  // As in Node. Cancel a request only while it is undecided.
  Node::RequestId acquire(AcquireRequest request, std::function<void(AcquireResult)> done);
  void cancel(Node::RequestId request);
  void agree_on_names(NameSet names, Duration wait,
                      std::function<void(std::optional<AcquireResult>)> done) {
    node_.agree_on_names(names, wait, std::move(done));
  }
  Together& together() { return together_; }
  ImageFinder& image_finder() { return image_finder_; }
  Relays& relays() { return relays_; }
  BundleTaker& bundle_taker() { return bundle_taker_; }
  Result<> release(const std::string& lease, ImageWrites writes, std::function<void()> done) {
    return node_.release(lease, writes,
                         monitor_.leases().log_release_before(lease, std::move(done)));
  }
  // The same, unless the lease has passed to another grant.
  Result<> release_grant(const std::string& lease, Generation generation, ImageWrites writes,
                         std::function<void()> done) {
    if (!node_.holds(lease, generation)) return failure("this host does not hold that lease");
    return release(lease, writes, std::move(done));
  }
  bool offers(const std::string& lease, Generation generation) const {
    return node_.offers(lease, generation);
  }
  size_t spent_room() const { return node_.spent_room(); }
  // As in Node: says in status why a lease whose holder has ended is still held.
  void keep_until(const std::string& lease, Generation generation, std::string what) {
    node_.keep_until(lease, generation, std::move(what));
  }
  Result<Generation> offer(const std::string& lease, std::function<void()> done, uint32_t user = 0,
                           Tie tie = 0) {
    return node_.offer(lease, std::move(done), user, tie);
  }
  DiskSet drain_for_clean_offer(Time watched, DiskSet image_disks) {
    return node_.drain_for_clean_offer(watched, image_disks);
  }
  Result<Generation> offer_clean(const std::string& lease) {
    return node_.offer_clean(lease, [] {});
  }
  bool may_present_share(const std::string& lease, uint32_t user) const {
    return node_.may_present_share(lease, user);
  }
  bool close_offer(const std::string& lease, Generation generation, std::function<void()> done) {
    return node_.close_offer(lease, generation, std::move(done));
  }
  DiskSet drain_since(Time time, DiskSet wanted) { return node_.drain_since(time, wanted); }
  // The cluster's least time for a drain check. Unset until the host has joined.
  std::optional<Duration> drain();

  Scheduler& scheduler() { return loop_.scheduler(); }
  Notebook& notebook() { return notebook_; }
  // A holder that was restored has this grant or offer of the last daemon's.
  void claim(const Kept& kept) { unclaimed_.extract(kept); }
  const std::multiset<Kept>& unclaimed() const { return unclaimed_; }
  void release_unclaimed();
  void await_written(const std::string& lease, std::function<void()> done) {
    node_.await_written(lease, std::move(done));
  }
  void restart(std::string request, Refused refused) const {
    handlers_.restart(std::move(request), std::move(refused));
  }
  bool has_restarted_for(const std::string& request) const {
    return handlers_.has_restarted_for(request);
  }
  void pause(std::function<void(Result<>)> done) { node_.pause(std::move(done)); }
  void unpause() { node_.unpause(); }

  monitor::Monitor& monitor() { return monitor_; }
  std::string metrics();
  Result<> publish(const std::string& lease, const std::string& value, std::function<void()> done) {
    return node_.publish(lease, value, std::move(done));
  }
  Result<Node::WatchId> watch(const std::string& lease,
                              std::function<void(const LeaseStatus&)> changed, FirstNews first) {
    return node_.watch(lease, std::move(changed), first);
  }
  void unwatch(Node::WatchId watch) { node_.unwatch(watch); }
  LostCalls& lost() { return node_.lost(); }
  Rescuers& rescuers() { return rescuers_; }
  WatchedNames& watched_names() { return watched_names_; }

  Vitals vitals() const { return node_.vitals(); }
  // It `is_news` unless an earlier boot has told of it.
  void set_last_reset(std::string sentence, bool is_news);
  // As in Status.
  void set_unapplied(std::vector<std::string> settings) { unapplied_ = std::move(settings); }

  // Whether it has the last daemon's notebook.
  bool succeeds() const { return succeeds_; }
  bool expired() const { return expired_; }
  // How long a grant is sure to stand, from now. Zero without a live ID.
  Duration time_left();

  Result<> leave(std::function<void()> done);
  Result<> status(std::vector<std::string> leases, std::function<void(Status)> done,
                  StatusScope scope = {}, bool privileged = true);
  Result<> list_lost(const LostQuery& query, bool privileged, LostCalls::Done<LostList> done);
  Result<> read_events(const wire::AskEvents& question, monitor::Monitor::OnEvents done);
  // As in AsyncClient.
  Result<> record_rescue(const LostLease& guest, bool runs);
  // Such as Node::repair_disk.
  using Errand = std::function<void(Node&, Wanted, std::function<void(Chore<>)>)>;
  Result<> run_errand(const Errand& errand, Wanted wanted, std::function<void(Chore<>)> done);
  // The errand of a wire::ChangeDisks.
  Result<Errand> change_of_disks(const wire::ChangeDisks& request);

 private:
  Task<> add_disks(std::vector<std::string> addresses, Wanted wanted,
                   std::function<void(Chore<>)> done);
  NodeEvents node_events(LockDisks disks);
  const char* state() const;
  Result<> open_report();
  void read_status(std::vector<std::string> leases, StatusScope scope,
                   std::function<void(Status)> done);

  EventLoop& loop_;
  const EventFile& events_;
  Handlers handlers_;
  std::string name_;
  bool succeeds_;
  std::string last_reset_;
  std::vector<std::string> unapplied_;
  ImageMap image_map_;
  std::optional<Duration> drain_;
  bool expired_ = false;
  bool leaving_ = false;
  size_t open_reports_ = 0;
  size_t open_leases_ = 0;
  Notebook& notebook_;
  DiskPlaces& places_;
  Tasks errands_;  // The node may have their disks, so it ends first.
  Node node_;
  std::multiset<Kept> unclaimed_{node_.kept().begin(), node_.kept().end()};
  monitor::Monitor monitor_;
  WatchedNames watched_names_;
  Rescuers rescuers_{loop_, node_.lost(), notebook_};
  Together together_{loop_.scheduler(), node_};
  Surveys<Status> statuses_{loop_.scheduler()};
  Surveys<Answered<LostList>> lost_lists_{loop_.scheduler()};
  ImageFinder image_finder_;
  Relays relays_{loop_.scheduler(), node_, notebook_};
  BundleTaker bundle_taker_{loop_.scheduler(), node_, together_, image_finder_, relays_};
};

}  // namespace tenure
