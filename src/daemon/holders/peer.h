#pragma once

#include <sys/socket.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "daemon/holders/census.h"
#include "daemon/holders/cgroups.h"
#include "daemon/holders/holder_id.h"
#include "daemon/holders/image_closing.h"
#include "daemon/holders/image_writers.h"
#include "daemon/holders/kernel_writes.h"
#include "daemon/holders/lost_writes.h"
#include "daemon/holders/mount_waits.h"
#include "daemon/holders/mount_watch.h"
#include "daemon/holders/networks.h"
#include "daemon/holders/offspring.h"
#include "daemon/holders/old_sockets.h"
#include "daemon/holders/process.h"
#include "daemon/holders/stale_pages.h"
#include "daemon/holders/users.h"

namespace tenure {

class Peers;

// A process that may hold leases, and its descendants. A descendant is one that has its tag in the
// record of forks, is in its cgroup, or bears its mark. The mark serves where the record does not:
// for what it forks before the daemon has seen it, and if the daemon may not use BPF.
class Peer {
 public:
  Peer(const Peer&) = delete;
  ~Peer();

  const HolderId& id() const { return id_; }
  pid_t pid() const { return id_.pid; }
  // The user that it was when it came.
  uid_t uid() const { return id_.uid; }
  // By CLOCK_MONOTONIC. It may be too early, and never too late.
  Duration came() const;
  // The user whose rights and limits it has.
  const User& user() const { return user_; }
  bool privileged() const { return user_.privileged(); }
  void act_as(uid_t uid);
  // Whether both stand for one process, which has not exited.
  bool same_process(Peer& other);

  // An adopted holder counts among its user's connections only from this call.
  void count_connection() { connection_.set(1); }
  // It must be granted no lease if this fails.
  Result<> check_forks_are_recorded();
  // Call it before the process is first granted a lease, unless it must stay in its cgroup.
  void enclose();
  // Runs `then`, perhaps at once, when that move is over. What the process starts earlier and then
  // orphans stays outside, so it must not hear of a grant before.
  void once_enclosed(std::function<void()> then);
  // For one that has no cgroup. It tags the descendants that it has already. One that was marked
  // before it lies outside its mark, so that one's mark counts too from now on.
  Result<> follow_descendants();
  std::string_view noted_marks() const;
  void restore_marks(std::string_view noted);
  // As in StalePages.
  void drop_stale_pages(StalePages::Images images, std::function<void()> done);

  ImageFlags& image_flags();
  // As in ImageClosing. It fills in the holder and its ledger.
  Task<ImageClosing::Outcome> close_image(ImageFlags::Use use, ImageClosing::Plan plan);
  // Which of those the process has open, as image_openers::include says. None, if that fails.
  Task<std::vector<bool>> has_open(std::vector<Location> images);
  // Whether a write from this host's cache that may be the holder's has failed lately.
  bool has_lost_writes(uint64_t since_us);

  // As in MountWaits. It fills in the ledger and the cgroup.
  MountWaits::Claim claim_mounts(own_mounts::Claim claim);
  void on_unmounted(const MountWaits::Claim& claim, std::function<void()> ended, Delay delay);
  bool has_opened_devices() const { return enclosure_.has_opened_devices(); }
  bool has_connected_to_storage() const;  // Or may have.

  // Runs when the process has exited, but never from inside this call.
  void on_exit(std::function<void()> exited);
  // As in Process. It is unset until then.
  std::optional<int> wait_status() const { return wait_status_; }
  // As in Process.
  bool is_doomed();
  // Runs when its descendants have exited too.
  void on_all_gone(std::function<void()> gone);
  // Hears whether a descendant may run in another PID namespace. An orphan there goes to that
  // namespace's init, so the process cannot wait for it, even as a subreaper.
  void find_strays(std::function<void(bool any)> answer);
  // Call it once the process has exited. `ended` runs if the time comes when no descendant is left
  // but a keeper of `tenure run` that says that its guest has ended.
  void on_guest_ended(std::function<void()> ended);
  // Runs when none of those is left, but never from inside this call. `found` hears of each one
  // that it has to wait for.
  void on_offspring_ended(const Offspring& offspring, std::function<void()> ended,
                          std::function<void(pid_t)> found);
  // As in ImageWriters.
  void await_image_writers(ImageWriters::Query query, std::weak_ptr<void> owner,
                           ImageWriters::Report report);
  bool has_other_connections() const { return enclosure_.is_shared(); }
  // What is known of the writes of a holder that has said nothing.
  wire::Written written_unseen() const { return {.since_us = since_us_}; }
  // The same for one that mounts nothing. It needs no sync of the host, even after a restart.
  wire::Written written_as_a_guest() const;
  // Runs when the kernel has ended the writes that the holder can have left with it, but never from
  // inside this call. `ended` hears whether a write from this host's cache that may be the holder's
  // has failed lately. `delay` is as in KernelWrites.
  void on_writes_ended(LateWrites::Scope scope, std::function<void(bool failed)> ended,
                       Delay delay);
  // As in LostWrites.
  Time last_failed_request();
  // As in LateWrites.
  Task<std::optional<DiskSet>> arrays_within_reach();
  // As in OldSockets.
  void on_sockets_closed(std::vector<uint64_t> inodes, std::function<void()> closed);
  void kill_all();

 private:
  friend class Peers;

  // `process` is null if it has exited.
  Peer(Peers& peers, const HolderId& id, std::unique_ptr<Process> process);

  using Test = std::function<bool(pid_t)>;

  void find_descendant(const Test& test, std::function<void(pid_t)> answer);
  Task<ledger::Id> own_ledger();
  void record_forks();
  void tag_the_marked(int rounds);
  bool can_be_searched_for() const { return !marks_.empty() || tag_ != 0; }
  void search(std::function<void(std::unique_ptr<Process>)> found, std::function<void()> done);
  bool has_copied_the_mark(pid_t pid) const;
  void check_start_time();
  void note_exit();
  void await_empty_cgroup();
  void look_for_survivors();
  void await_survivor();
  void look_at_keeper();
  KernelWrites& queue_for(const LateWrites::Scope& scope);
  void with_ledger(const MountWaits::Claim& claim,
                   std::function<void(const MountWaits::Claim&)> use);
  void kill_descendants(int rounds);
  void kill(Process& process);

  Peers& peers_;
  HolderId id_;
  User user_;
  Charge connection_{user_, Users::kConnections};
  std::unique_ptr<Process> process_;
  std::optional<int> wait_status_;
  std::vector<wire::Mark> marks_;  // Its own comes first.
  ForkRecord::Tag tag_;
  bool records_forks_ = false;
  Result<> tagged_;
  bool tag_is_whole_ = false;
  networks::Pin network_ = networks::pin_that_of(id_.pid);
  Cgroups::Enclosure enclosure_;
  bool enclosed_ = false;
  bool moving_ = false;
  std::vector<std::function<void()>> moved_;
  uint64_t since_us_ =
      0;  // When it came, by the wall clock, or 0 if that was to an earlier daemon.
  std::map<std::vector<BlockDevice>, KernelWrites> own_writes_;  // By images.
  std::vector<std::function<void()>> exited_;
  std::unique_ptr<Process> survivor_;
  std::list<std::unique_ptr<Process>> awaited_;
  std::function<void()> gone_;
  bool is_all_gone_ = false;
  Alarm look_again_;
  std::function<void()> guest_ended_;
  pid_t keeper_ = 0;
  Alarm next_look_at_keeper_;
  Lifetime lifetime_;
};

// Makes peers, and outlives them.
class Peers {
 public:
  // `lock_disks` are the addresses of the daemon's own disks.
  Peers(EventLoop& loop, Turns& turns, Users& users, const LockDisks& lock_disks = {});

  // For a host with a real watchdog.
  void demand_a_record_of_forks() { needs_forks_ = true; }
  void set_image_map(const ImageMap& map) {
    late_writes_->set_image_map(map);
    mount_waits_.set_image_map(map);
  }

  ImageFlags& image_flags() { return image_flags_; }

  // The process at the other end of a connection.
  Result<std::unique_ptr<Peer>> of_client(const ucred& credentials);
  // Any process. It counts as root's, so only a privileged client may name one.
  Result<std::unique_ptr<Peer>> of_process(pid_t pid) { return open(pid, 0); }
  // It has no process, and is root's.
  std::unique_ptr<Peer> nobody() { return std::unique_ptr<Peer>(new Peer(*this, {}, nullptr)); }
  // A holder of an earlier daemon in this boot, even one that has exited since.
  Result<std::unique_ptr<Peer>> adopt(const HolderId& id);

 private:
  friend class Peer;

  Result<std::unique_ptr<Peer>> open(pid_t pid, uid_t uid);

  EventLoop& loop_;
  Turns& turns_;
  Users& users_;
  ForkRecord forks_{loop_};
  bool needs_forks_ = false;
  Census census_{loop_, turns_, forks_};
  IoThreads threads_{loop_.io()};
  OldSockets old_sockets_{loop_.io(), turns_, threads_};
  Cgroups cgroups_{loop_, threads_};
  std::shared_ptr<LateWrites> late_writes_;
  MountWatch mount_watch_{loop_.io(), [writes = late_writes_] { writes->date_mounts(); }};
  // Each queue that waits for a stalled device keeps one.
  IoThreads writers_threads_{loop_.io(), {.threads = 256, .later = 256}};
  std::map<uint64_t, KernelWrites> shared_writes_;  // By image disks.
  ImageWriters devices_writers_{loop_, writers_threads_};
  ImageWriters files_writers_{loop_,
                              writers_threads_};  // It has no count of openers to spare it a walk.
  LostWrites lost_writes_{loop_.io()};
  StalePages stale_pages_{loop_};
  ImageFlags image_flags_{loop_};
  ImageClosing::Tools closing_tools_{loop_,        writers_threads_,
                                     image_flags_, devices_writers_,
                                     lost_writes_, late_writes_->lock_disks()};
  MountWaits mount_waits_;
};

}  // namespace tenure
