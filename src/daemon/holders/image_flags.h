#pragma once

// Which block devices this host's grants may write, and the read-only flags that keep new writers
// out while the last such grant ends.
//
// No flag may meet a rightful writer. So none is set on a device that a grant still uses, and a new
// grant is not answered until each change that is under way has ended, and the flag is off.

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/scheduler.h"
#include "images/failure_counts.h"
#include "images/location.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/lifetime.h"

namespace tenure {

class ImageFlags {
 public:
  // What a device was like as its grant began.
  struct Start {
    bool has_count = false;
    std::string medium;  // A loop device keeps its serial number when it is given another file.
    std::optional<FailureCounts> failures;  // Unset if they are not known.
  };
  enum class Stage {
    kInUse,
    kLetGo,     // Its holder's children and mounts may still write.
    kShut,      // Nobody may.
    kPassedOn,  // Its holder has let go, and another grant of that device will close it.
  };
  // A grant under which the device may be written.
  struct Writer {
    BlockDevice image;
    Time granted;
    std::optional<Start> start;  // Set once the flag is off.
    Stage stage = Stage::kInUse;
    bool is_closed_at_end = true;  // By an ImageClosing.

    bool has_count() const { return start && start->has_count; }
  };
  using Use = std::shared_ptr<Writer>;
  // A flag for the moment. It is cleared once all copies have gone.
  using Flag = std::shared_ptr<void>;
  // For devices that are to stay read-only while no grant uses them. Their flags are changed only
  // through this.
  struct Protection {
    // Saves the grants so far. A successor that knew of none would free the lease with no wait for
    // whoever has written since the flag went.
    std::function<void()> commit;
    // These four run off the loop. A grant is answered only after its `open`.
    std::function<bool(const BlockDevice&)> is_protected = [](const auto&) { return false; };
    std::function<Result<>(const BlockDevice&)> open = [](const auto&) { return Result<>(); };
    // Flags the device's whole family, whoever has it open. Returns that family, if it is
    // protected.
    std::function<Result<std::set<dev_t>>(const BlockDevice&)> shut;
    // The protected device that has the identity of one that has been removed under its grant.
    std::function<std::optional<BlockDevice>(const BlockDevice&)> successor = [](const auto&) {
      return std::nullopt;
    };
    // No grant needs the device now.
    std::function<void(const BlockDevice&)> closed = [](const auto&) {};
    std::function<void(const BlockDevice&)> look_again = [](const auto&) {};
  };

  // It clears the flags that an earlier daemon left. A release that was cut short sets them again.
  explicit ImageFlags(EventLoop& loop);
  void set_protection(Protection protection) { protection_ = std::move(protection); }
  const Protection& protection() const { return protection_; }
  // If so, even a grant that its holder never used may have let a stray writer in.
  bool protects_any() const { return static_cast<bool>(protection_.commit); }

  // `is_new` is false for an earlier daemon's grant.
  Use use(const BlockDevice& image, bool is_new);
  Task<> await_writable(Use use);
  // Whether a grant whose holder has not let go may write it.
  bool is_in_use(dev_t device) const;
  // Whether one of those is of that very device, and will close it at its end.
  bool has_heir(const BlockDevice& image) const;
  // Those of every grant, whether or not its holder has let go.
  std::set<BlockDevice> devices_of_grants() const;

  // As in Protection, unless another grant still needs the device. A failure is only logged.
  Task<std::set<dev_t>> shut(Use use);
  // Flags the image, which is the first of `devices`. The result is null if one of those `around`
  // it is in use. A failure is only logged.
  Task<Flag> set(std::vector<BlockDevice> devices, std::set<dev_t> around);
  // Drops that copy, and returns once no change of a flag is left to make for it.
  Task<> clear(Flag flag);
  // The same, as a callback that then runs `done`.
  std::function<void()> clear_before(Flag flag, std::function<void()> done);

  static std::string medium_of(const BlockDevice& image);

 private:
  struct Flagged {
    std::vector<BlockDevice> devices;
    std::set<dev_t> around;
  };

  template <typename Test>
  bool has_writer(const BlockDevice& image, Test test) const;
  void close_if_unneeded(const BlockDevice& image);
  Task<> drop_flag(std::shared_ptr<Flagged> flagged);
  Task<> prepare(Use use, bool is_new);
  Task<> change(std::set<dev_t> devices, std::function<Result<>()> work);
  Task<> await_changes(std::set<dev_t> devices);
  Task<> clear_and_run(Flag flag, std::function<void()> done);

  EventLoop& loop_;
  IoThreads threads_{loop_.io(), {.threads = 32, .later = 32}};
  Protection protection_;
  std::multimap<dev_t, const Writer*> writers_;
  std::map<dev_t, std::weak_ptr<void>> flags_;  // By image.
  std::list<std::set<dev_t>> changing_;         // In order. Each waits for those that it overlaps.
  std::string last_failure_;
  Signal changed_{loop_.scheduler()};
  Tasks tasks_;
  Lifetime lifetime_;
};

}  // namespace tenure
