#pragma once

#include <optional>

#include "protocol/io/raw_disk.h"

namespace tenure {

// Lets one run of `format` onto a blank disk, with sector reads and writes alone.
//
// Nothing fences a run, so no wait proves it dead, and one that is in is never put out. A run that
// is not in writes only to the porch, so it does no harm however late it wakes.
class Porch {
 public:
  // `run` is a random number, and not 0.
  Porch(Scheduler& scheduler, RawDisk& disk, uint64_t run)
      : scheduler_(scheduler), disk_(disk), run_(run) {}

  // Fails if another run is in, or may be.
  Task<Result<>> enter();
  // Lets another run in. This one must have written nothing beyond the porch.
  Task<Result<>> withdraw();

  // Once it is in: a sector that it has written, and that no other run will.
  Extent claim() const { return trace(claim_.value(), run_); }

  // Whether a run of `format` left that there.
  static bool is_trace(SectorView sector, SectorNo address);
  // For a sector that only shows two addresses to be one disk.
  static constexpr SectorNo kSpareSector = Layout::kPorch.first;
  static Extent trace(SectorNo address, uint64_t run);

 private:
  enum class Outcome { kIn, kTaken, kEmpty };

  Task<Result<Outcome>> try_round(SectorNo first);
  Task<Result<bool>> pass_splitter(SectorNo first);
  Task<Result<uint64_t>> write_then_read(SectorNo written, SectorNo address);

  Scheduler& scheduler_;
  RawDisk& disk_;
  uint64_t run_;
  std::optional<SectorNo> claim_;
};

// What to say of a disk on which another run is, or was.
inline constexpr std::string_view kBeingFormatted =
    "is being formatted by another `tenure format`, or one was cut short. If none is running, "
    "zero the disk's first 150 MiB and try again";

}  // namespace tenure
