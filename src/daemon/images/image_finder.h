#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/name_set.h"
#include "images/carried_names.h"
#include "images/storage.h"
#include "platform/disks/lock_disks.h"
#include "platform/io_threads.h"
#include "protocol/types.h"

namespace tenure {

// Finds the identities and the arrays of clients' images, off the event loop. For that it reads
// only what sysfs and the table of mounts show to everybody.
class ImageFinder {
 public:
  struct Client {
    pid_t pid = 0;
    uid_t user = 0;
    bool privileged = false;
  };
  struct Found {
    Location location;   // In the daemon's own view.
    std::string unseen;  // Why that view does not have it. It then has no identity.
    Storage storage;
    std::optional<DiskSet> disks;  // Unset unless each of its arrays is seen to have one.
    bool is_mounted = false;  // On this host: the device, a part of it, or what it is a part of.
    NameSet names;            // Empty unless it goes by one of them.
  };

  ImageFinder(asio::io_context& io, LockDisks lock_disks)
      : lock_disks_(std::move(lock_disks)),
        threads_(io, {.threads = 4, .later = 2}),
        readers_(io, {.threads = 64, .later = 32}) {}

  void set_names(ImageNames names) { names_ = std::move(names); }
  // Whether the operator has given `uncounted_queue`.
  void set_network_disks_counted(bool are_counted) { are_network_disks_counted_ = are_counted; }
  bool are_network_disks_counted() const { return are_network_disks_counted_; }
  bool is_in_a_lab() const { return uncarried_ == Uncarried::kTrustedInALab; }
  void set_rule_for_names(Uncarried uncarried) { uncarried_ = uncarried; }

  // Returns a call that withdraws the work if it has not begun. Otherwise `done` still runs.
  std::function<void()> find(std::vector<Location> locations, Client client,
                             std::function<void(std::vector<Found>)> done);

  // What the storage itself must show: that it carries its name, or none if it goes by none. Or
  // that the client may use the device, which has no label of a shared volume group.
  enum class Check { kNames, kDevice };
  struct Image {
    Location claimed;
    Found found;
  };
  struct Checked {
    bool may_write = true;
  };
  bool is_needed(Check check, const Found& image, Client client) const;
  // As `find`. The results end with the first that fails, as one does if its storage stalls.
  std::function<void()> check(Check check, std::vector<Image> images, Client client,
                              std::function<void(std::vector<Result<Checked>>)> done);

 private:
  LockDisks lock_disks_;
  ImageNames names_;
  Uncarried uncarried_ = Uncarried::kRefused;
  bool are_network_disks_counted_ = false;
  IoThreads threads_;
  IoThreads readers_;  // Apart, so that stalled storage holds up no other image.
};

// Why an image has no identity lease, and the remedy.
std::string explain_no_identity(const Location& location, const Storage& storage);

}  // namespace tenure
