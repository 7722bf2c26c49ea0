#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "daemon/holders/cgroupfs.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Makes, finds and removes holders' cgroups, off the event loop.
class Cgroups {
 public:
  // The cgroups of one holder. Those that it leaves behind are removed once they are empty.
  class Enclosure {
   public:
    explicit Enclosure(Cgroups& owner) : owner_(owner) {}
    Enclosure(const Enclosure&) = delete;
    ~Enclosure();

    // Encloses this process, and all that it starts from now on. `done` runs even if that fails.
    void surround(pid_t pid, std::function<void()> done);
    // The process has exited, so its number must not be used any more.
    void stop_surrounding() { exited_ = true; }
    // Takes over what an earlier daemon made for it. Call it before the loop runs.
    void adopt(pid_t pid);

    // Hears whether `test`, which runs off the loop, holds for a process inside. True if unknown.
    void any_member(std::function<bool(pid_t)> test, std::function<void(bool)> answer);
    // Hears it, perhaps at once, in the order of the calls. It is 0 if there is none.
    void with_ledger(std::function<void(ledger::Id)> use);
    // Empty if it has none, or may have that of an earlier process with the same number.
    cgroupfs::Path only_path() const { return paths_.size() == 1 ? paths_[0] : cgroupfs::Path(); }
    // Whether it may have opened a block device for writing.
    bool has_opened_devices() const;
    // The same for a connection to a storage server.
    bool has_connected_to_storage() const;
    // Whether another connection of the process has asked for a lease.
    bool is_shared() const;
    // Ask only once the holder has exited.
    bool empty() const;
    void kill();

   private:
    void take(const cgroupfs::Path& path);
    IoThreads::Work start_ledger();

    Cgroups& owner_;
    std::vector<cgroupfs::Path> paths_;
    ledger::Id ledger_ = 0;
    size_t awaiting_ledger_ = 0;
    bool exited_ = false;
    bool killed_ = false;   // A daemon that resumes too late kills before it has adopted.
    bool unknown_ = false;  // There may be a path that is not listed yet.
    Lifetime lifetime_;
  };

  Cgroups(EventLoop& loop, IoThreads& threads);

 private:
  // Runs on the loop when its turn comes, and gives the work for the thread, if any is still due.
  using Job = std::function<IoThreads::Work()>;

  void add(Job job);
  void run_next();
  void end_job();
  void remove_leftovers();
  void discard(const std::vector<cgroupfs::Path>& paths);
  void sweep();
  void complain(const std::string& what);

  EventLoop& loop_;
  IoThreads& threads_;
  cgroupfs::Path hierarchy_ = cgroupfs::find_hierarchy();
  // In order, so that a holder is enclosed before one that it starts.
  std::deque<Job> jobs_;
  bool running_ = true;  // Nothing starts until the last daemon's holders have been adopted.
  bool complained_ = false;
  bool sweeping_ = false;
  std::set<pid_t> adopted_;
  std::multimap<pid_t, cgroupfs::Path> inherited_;
  std::map<pid_t, ledger::Id> inherited_ledgers_;
  // Even an empty one stays while an enclosure has it, as its ledger dates the mounts.
  std::multiset<cgroupfs::Path> taken_;
  std::set<cgroupfs::Path> discarded_;
  Alarm start_{loop_.io(), [this] { end_job(); }};
  Alarm sweeper_{loop_.io(), [this] { sweep(); }};
};

}  // namespace tenure
