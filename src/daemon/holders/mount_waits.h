#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "config/image_map.h"
#include "daemon/holders/delay.h"
#include "daemon/holders/mount_watch.h"
#include "daemon/holders/own_mounts.h"
#include "platform/disks/lock_disks.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Waits for the end of the file systems that keep leases. No wait holds up another, and a restart
// loses nothing that the ledgers lack.
class MountWaits {
 public:
  using Claim = std::shared_ptr<own_mounts::Claim>;

  MountWaits(EventLoop& loop, LockDisks lock_disks);
  // Call it before any wait.
  void set_image_map(ImageMap map) { image_map_ = std::move(map); }

  // For as long as it exists, it takes its own mounts from other claims.
  Claim add(own_mounts::Claim claim);
  // Runs `ended`, never from inside this call, unless the claim has gone by then.
  void await(const Claim& claim, std::function<void()> ended, Delay delay);

 private:
  struct Wait {
    own_mounts::Claim claim;
    std::optional<FileSystems> keepers;  // Those that came after the first look are not its own.
    std::string cause;
  };
  struct Waiter {
    Wait wait;
    std::weak_ptr<void> owner;
    std::function<void()> ended;
    Delay delay;
  };

  static void look(std::vector<Wait>& waits, own_mounts::History& history, own_mounts::Judge judge);
  own_mounts::Judge make_judge() const;
  void run_round();
  void end_round(const std::vector<Wait>& waits);

  EventLoop& loop_;
  LockDisks lock_disks_;
  ImageMap image_map_;
  std::shared_ptr<own_mounts::History> history_ = std::make_shared<own_mounts::History>();
  MountWatch watch_;
  std::list<own_mounts::Claim> claims_;  // Those that name a device. No other can take a mount.
  std::vector<Waiter> next_;
  std::vector<Waiter> running_;
  Alarm next_round_{loop_.io(), [this] { run_round(); }};
  IoThreads thread_{loop_.io(), {.threads = 1, .later = 1}};
};

}  // namespace tenure
