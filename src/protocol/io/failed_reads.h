#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "protocol/io/fault.h"
#include "protocol/io/io_queue.h"
#include "protocol/layout/layout.h"

namespace tenure {

// The reads of one disk that have failed. It tries them again, as other reads go to other disks.
//
// One sector that gives errors fails every request that takes it in. So a read that keeps failing
// is narrowed down to its *unreadable* sectors. Later reads go round those, and show them with a
// bad checksum, which has their writers rewrite them. On most disks that mends them.
class FailedReads {
 public:
  static constexpr size_t kMostUnreadable = 64;
  // A disk that fails now and then must not be taken to have lost a sector.
  static constexpr int kProofOfUnreadable = 3;
  // Sends a read at once. Its outcome must be noted here before `done` runs.
  using Send = std::function<void(Range, Lane, std::function<void(Result<Buffer>)> done)>;

  FailedReads(Scheduler& scheduler, const Disk& disk, IoQueue& queue, Send send);

  void note_failure(Range range, std::string error);
  void note_success(Range range);
  void note_rewritten(Range range);
  // The next connection may lead to another disk.
  void forget();

  // What is left of the range without its unreadable sectors.
  std::vector<Range> readable_parts(Range range) const;
  bool has_unreadable(Range range) const;
  bool is_unreadable(Range range) const { return readable_parts(range).empty(); }
  std::optional<Fault> fault() const;

 private:
  struct Suspect {
    Range range;
    bool hopeless = false;  // It has failed again, and not for a few sectors.
  };

  void skip_unreadable();
  Task<> keep_retrying();
  Task<> retry_suspect();
  Task<> retry_unreadable();
  Task<bool> narrow(Range range);
  Task<bool> fails_alone(SectorNo sector);
  Task<bool> read(Range range, Lane lane);
  Range any_other_sector();

  Scheduler& scheduler_;
  const Disk& disk_;
  IoQueue& queue_;
  Send send_;
  std::optional<Suspect> suspect_;
  std::set<SectorNo> unreadable_;
  bool all_fail_ = false;   // So did a read of another sector, and nothing has worked since.
  bool narrowing_ = false;  // Its parts may be readable, and yet not the whole.
  SectorNo retried_ = 0;
  std::string error_;
  Signal failed_{scheduler_};
  Tasks tasks_;
};

// What an unreadable sector reads as. No checksum fits it, and it does not look unused.
inline constexpr uint8_t kUnreadableByte = 0xff;

}  // namespace tenure
