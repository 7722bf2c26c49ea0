#pragma once

#include "protocol/lost/estates.h"
#include "protocol/lost/scribe.h"

namespace tenure::wills {

// Lets every host follow the estates for one small read at a time. Whoever gives a verdict rings
// one bell. Whoever last wrote to an estate counts it for all, and rings the other. These are only
// hints.
class EstateNews {
 public:
  EstateNews(Disks& disks, Roster& roster, WillReader& reader, Estates& estates, Pen& pen);

  // This host has written a receipt or a trial there.
  void note_write(HostId estate, bool gave_back);
  // A list has left out a lease that could be lost again with no write. The token changes soon.
  void remind_watchers();
  // Returns once the token is not that one.
  Task<tenure::Estates> await_change(uint64_t seen);
  bool is_watching() const { return known_.token != 0; }

 private:
  enum Bell : uint8_t { kVerdicts, kSummaries };
  struct Summary {
    Generation counted = 0;  // By the generation clock.
    uint64_t verdicts = 0;   // The sum of the epochs that its counter knew to have ended.
    Estates::Size size;
  };
  struct Writes {
    uint64_t count = 0;
    bool gave_back = false;
  };

  void ring(Bell bell);
  Task<> ring_for_verdicts();
  Task<> count_if_last(HostId id);
  Task<> count(HostId id);
  uint64_t verdicts() const;

  Task<> keep_listening();
  Task<std::array<DiskSet, 2>> listen();
  Task<Duration> read_summaries(DiskSet preferred);
  void sum_up();

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  Roster& roster_;
  WillReader& reader_;
  Estates& estates_;
  std::map<HostId, Writes> writes_;
  std::map<HostId, Summary> summaries_;
  std::array<std::array<uint64_t, kMaxDisks>, 2> heard_{};
  tenure::Estates known_;  // With no token while it is not being kept current.
  size_t watchers_ = 0;
  Time watched_at_ = kLongAgo;
  Time remind_at_ = kNever;
  uint64_t reminders_ = 0;
  Signal changed_{scheduler_};
  Scribe hints_;
  Tasks tasks_;
};

}  // namespace tenure::wills
