#pragma once

// Waits until nothing on this host has an image open for writing.
//
// Nothing need link a writer to the holder: it may be a service's worker, or a descendant that a
// login has taken away. And nothing shows whether one that has the image open will write again. So
// all count, whatever their age or ancestry, and the holder too.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "daemon/holders/write_count.h"
#include "images/location.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/lifetime.h"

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
    uint64_t only_name = 0;         // For where Linux shows no inode.
  };
  struct Query {
    BlockDevice device;
    File file;
    CountedFile counted;  // Its handle may be empty.
    pid_t but = 0;        // A process that is passed over. A count could not leave it out.
  };
  // Hears of each writer that is waited for, such as "process 7", and then of an empty one.
  using Report = std::function<void(const std::string&)>;

  ImageWriters(EventLoop& loop, IoThreads& threads) : loop_(loop), threads_(threads) {}

  // `report` never runs from inside this call, nor once `owner` has expired.
  void await(Query query, std::weak_ptr<void> owner, Report report);

 private:
  struct Waiter {
    Query query;
    std::weak_ptr<void> owner;
    Report report;
    std::string told;
    Time began;
    bool is_counted_open = false;
  };

  void look(Waiter waiter);
  void search_for(Waiter waiter);
  void search();
  void end_search(const std::optional<std::vector<std::string>>& writers);
  void look_again();

  EventLoop& loop_;
  IoThreads& threads_;
  std::vector<Waiter> next_;
  std::vector<Waiter> running_;
  std::vector<Waiter> resting_;
  Alarm next_search_{loop_.io(), [this] { search(); }};
  Alarm end_of_rest_{loop_.io(), [this] { look_again(); }};
  Lifetime lifetime_;
};

}  // namespace tenure
