#pragma once

// Which processes have opened an image since its grant, as fanotify tells. /proc shows only that a
// process has it open, and not since when.
//
// The record ends with this daemon, and has only the opens of that file or that device node. Some
// kernels keep none for NFS or FUSE.

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "images/location.h"
#include "platform/event_loop.h"
#include "platform/file_descriptor.h"
#include "platform/io_threads.h"

namespace tenure {

class ImageOpens {
 public:
  struct Openers {
    bool include(pid_t pid) const { return are_too_many || pids.contains(pid); }
    void add(pid_t pid);

    std::set<pid_t> pids;
    bool are_too_many = false;
  };
  struct Record {
    Time ready_by;       // The holder must not hear of its grant before. It falls once it is ready.
    std::string handle;  // Linux's for the image. Empty unless it is watched.
    Openers openers;
  };
  // It is kept up for as long as anybody has it.
  using Watch = std::shared_ptr<Record>;

  explicit ImageOpens(EventLoop& loop) : loop_(loop) {}

  // This follows the client's path. It goes on from `earlier`, if that is of the same image.
  Watch watch(pid_t client, const Location& image, Watch earlier);
  // Up to now. A null watch has none.
  Openers openers_in(const Watch& watch);

 private:
  using Group = std::shared_ptr<FileDescriptor>;

  void read_events();
  void tend();

  EventLoop& loop_;
  Group group_;  // Null while nothing is watched.
  std::vector<std::weak_ptr<Record>> records_;
  Alarm next_tending_{loop_.io(), [this] { tend(); }};
  std::optional<IoThreads> threads_;  // From the first watch on.
};

}  // namespace tenure
