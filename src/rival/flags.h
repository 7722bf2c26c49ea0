#pragma once

#include <set>

#include "base/batcher.h"
#include "rival/voter.h"

namespace tenure::rival {

// Lamport's b[i] on one disk. Each host lists in one sector the buckets whose mutex it may be in.
class Flags {
 public:
  static constexpr size_t kMost = 100;

  explicit Flags(const Voter& voter);

  // These start the write. `raise` returns its version.
  uint64_t raise(BucketNo bucket);
  void lower(BucketNo bucket);
  Task<bool> await_written(uint64_t version);

  // Returns once each other host's flag has been seen down, or that host is gone.
  Task<> await_others(BucketNo bucket);

 private:
  Task<> keep_written();
  // The flag's owner, if it may be up.
  std::optional<Token> raised(HostId id, SectorView sector, BucketNo bucket) const;

  const Voter& voter_;
  std::set<BucketNo> up_;
  uint64_t wanted_ = 0;
  uint64_t written_ = 0;
  Signal changed_;
  Batcher<Buffer> scans_;
  Tasks tasks_;
};

}  // namespace tenure::rival
