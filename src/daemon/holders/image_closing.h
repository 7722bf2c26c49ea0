#pragma once

// The end of a grant whose image is a block device.
//
//  1. Wait until nobody on this host has the device open. The device mapper's count shows that. For
//     any other device, the holder's own searches stand in.
//  2. Set the read-only flag, so that no new writer can open it.
//  3. Wait as in step 1 again, for whoever opened it just before the flag.
//  4. Write its cache back.
//  5. See whether a write may have failed since the grant. Such a write can still land.
//
// The count comes before the flag, so that a child or a mount finishes its work under the lease.
// The count and the flag are left only to another grant of that very device which will take these
// steps itself. A grant of a part of it, or of what it is a part of, would count other openers.
//
// A protected device that was removed and added again is writable under the lease, so the steps
// are then taken for the new one too.
//
// It keeps nothing that a restart could lose: the next daemon repeats the steps, and drains.

#include <functional>
#include <vector>

#include "daemon/holders/delay.h"
#include "daemon/holders/image_flags.h"
#include "daemon/holders/image_openers.h"
#include "daemon/holders/image_writers.h"
#include "daemon/holders/ledger.h"
#include "daemon/holders/lost_writes.h"
#include "platform/disks/lock_disks.h"

namespace tenure {

class ImageClosing {
 public:
  struct Tools {
    EventLoop& loop;
    IoThreads& threads;
    ImageFlags& flags;
    ImageWriters& writers;
    LostWrites& lost_writes;
    LockDisks lock_disks;
  };
  using Search = std::function<Task<>()>;
  struct Plan {
    // These two show whether the holder has written round the device, as to one of its paths.
    std::function<Task<ledger::Id>()> ledger;
    std::vector<uint64_t> opened;
    pid_t holder = 0;    // The likeliest opener.
    pid_t goes_on = 0;   // If this process has the device open, it has a right to.
    Duration granted{};  // By CLOCK_MONOTONIC, or any earlier time.
    bool shared = false;
    bool writes_elsewhere = false;  // Or may, so the count is not enough.
    // Waits for all that the holder can have left. It runs unless the count has shown as much.
    Search search;
    // Step 3, for what no count covers. It may be empty.
    Search search_again;
    Delay explain;
    // Hears of each opener that stays, as udev does not. It may be empty.
    std::function<void(const image_openers::Opener&)> found;
  };
  struct Outcome {
    bool is_counted = false;  // The search did not run.
    bool may_have_failed = false;
    ImageFlags::Flag flag;  // Keep it until the lease is free.
  };

  static Task<Outcome> run(const Tools& tools, ImageFlags::Use use, Plan plan);

 private:
  struct Survey {
    bool is_ours = false;  // To wait for and to flag.
    bool has_count = false;
    bool is_protected = false;
    bool has_other_ways = false;  // See ImageDevices.
    bool is_only_way = false;     // For the holder's writes.
    std::set<dev_t> around;
    std::vector<BlockDevice> to_flag;
  };

  ImageClosing(const Tools& tools, ImageFlags::Use use, Plan plan);

  static Survey survey(const ImageFlags::Writer& writer, const std::set<dev_t>& opened,
                       pid_t goes_on, const std::vector<dev_t>& lock_disks);

  Task<Outcome> take_steps();
  Task<bool> follow_identity();
  Task<> await_writers();
  // Returns whether the count and the flag are another grant's by now.
  bool pass_on();
  bool is_last() const { return use_->stage != ImageFlags::Stage::kPassedOn; }
  Task<Survey> look();
  Task<std::vector<BlockDevice>> await_count();
  Task<bool> have_counts_moved();
  template <typename Work>
  Task<typename std::invoke_result_t<Work>::value_type> insist(std::string cause, Work work);

  const Tools& tools_;
  Scheduler& scheduler_;
  ImageFlags::Use use_;
  Plan plan_;
  bool is_successor_ = false;  // `use_` is of the device that the grant's has come back as.
  bool has_found_writer_ = false;
};

}  // namespace tenure
