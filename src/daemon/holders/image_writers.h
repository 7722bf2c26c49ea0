#pragma once

// Finds the processes that may write for a holder although nothing links them to it: a service's
// worker, or a descendant that a login has taken away. Only a lease that names its image shows any.
//
// Such a *writer* has the image open or mapped for writing, and began or has opened it after the
// grant. Any other may keep it open for good. One that has another client in its session or among
// its descendants may be waiting for the lease.

#include <functional>
#include <optional>
#include <vector>

#include "daemon/holders/image_opens.h"
#include "daemon/holders/offspring.h"
#include "images/location.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/lifetime.h"
#include "wire/mark.h"

namespace tenure {

class ImageWriters {
 public:
  // Digests of a file's inode, which are 0 if there is no file.
  struct File {
    static File at(const Location& location);

    uint64_t with_name = 0;         // The same in every mount namespace.
    uint64_t with_mount = 0;        // The same for every link.
    uint64_t with_file_system = 0;  // The same for every bind mount.
    uint64_t born = 0;              // As in Location.
  };
  struct Query {
    BlockDevice device;
    File file;
    Birth granted;
    ImageOpens::Openers openers;
    pid_t holder = 0;
    std::optional<wire::Mark> mark;  // The holder's.
    std::function<bool(pid_t)> has_its_tag;
  };
  // Hears of each writer that is waited for, and then of process 0.
  using Report = std::function<void(pid_t)>;

  ImageWriters(EventLoop& loop, IoThreads& threads) : loop_(loop), threads_(threads) {}

  // `report` never runs from inside this call, nor once `owner` has expired.
  void await(Query query, std::weak_ptr<void> owner, Report report);

 private:
  struct Waiter {
    Query query;
    std::weak_ptr<void> owner;
    Report report;
    pid_t told = -1;
  };

  void search();
  void end_search(const std::optional<std::vector<pid_t>>& writers);

  EventLoop& loop_;
  IoThreads& threads_;
  std::vector<Waiter> next_;
  std::vector<Waiter> running_;
  Alarm next_search_{loop_.io(), [this] { search(); }};
  Lifetime lifetime_;
};

}  // namespace tenure
