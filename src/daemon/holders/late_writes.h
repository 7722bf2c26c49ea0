#pragma once

// Waits for the writes that the kernel makes after a holder has stopped: dirty pages, the requests
// of AIO and io_uring, and those on their way to a server. Linux does not say whose they are, so
// this leaves out only what cannot be the holder's, or cannot reach another host's image.

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/image_map.h"
#include "daemon/holders/block_devices.h"
#include "daemon/holders/delay.h"
#include "daemon/holders/image_devices.h"
#include "daemon/holders/ledger.h"
#include "daemon/holders/mounts.h"
#include "platform/disks/lock_disks.h"
#include "wire/messages.h"

namespace tenure {

class LateWrites {
 public:
  enum class Holder : uint8_t {
    kRunning,    // It says that its writes have returned.
    kSucceeded,  // Its processes have all ended, and none failed.
    kFailed,
  };
  struct Scope {
    Holder holder = Holder::kFailed;
    wire::Written written;
    bool may_run = false;  // It has failed, but its rings and AIO contexts may still be open.
    DiskSet image_disks = ~DiskSet();  // A stalled device on any other array is not waited for.
    ledger::Id ledger = 0;
    Duration granted{};  // Its first lease, by CLOCK_MONOTONIC. 0 if that is not known.
    std::vector<BlockDevice> images;  // If there are any, only the writes to them count.

    bool runs() const { return may_run || holder == Holder::kRunning; }
  };

  // The daemon's own writes to `lock_disks` are nobody's to wait for.
  explicit LateWrites(LockDisks lock_disks);
  // Call it before any wait.
  void set_image_map(ImageMap map) { image_map_ = std::move(map); }

  // Fails, with the remedy, if this process cannot see them all. It then waits for those it can.
  static Result<> check_visible();

  // Blocks. Returns whether the holder can have written to anything that another host reaches.
  // Several threads may call it at once.
  Result<bool> await(const Scope& scope, const Delay& delay);
  // The lock disks that may share an array with a block device which that ledger's holder can have
  // written: one that it has opened, or a cluster file system's. Unset if there is no such device.
  std::optional<DiskSet> arrays_within_reach(ledger::Id ledger) const;
  const LockDisks& lock_disks() const { return lock_disks_; }
  // Notes those that are new. It blocks too.
  void date_mounts();

 private:
  struct Reach {
    std::vector<block_devices::Node> devices;
    std::set<dev_t> by_others;  // Those that the holder is not known to have opened.
    bool whole_host = false;
    bool servers = false;

    bool any() const { return whole_host || servers || !devices.empty(); }
  };

  static std::optional<Reach> reach_of(const ImageDevices& devices);
  Result<> await_images(const ImageDevices& devices, const Reach& reach, Scope scope,
                        const Delay& delay) const;
  Reach reach_of(const Scope& scope);
  Result<> write_back(const Reach& reach, DiskSet image_disks, const Delay& delay) const;
  Result<> await_running(const Reach& reach, const Scope& scope, const Delay& delay) const;
  Result<> await_ended(const Scope& scope, const Delay& delay);

  LockDisks lock_disks_;
  ImageMap image_map_;
  Mounts mounts_;
};

}  // namespace tenure
