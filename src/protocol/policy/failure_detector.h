#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// This host's share of noticing deaths.
//
// An observer's clock starts when it first sees a pulse, so somebody must look soon after each
// one. The IDs are split into blocks with a few dozen hosts to watch each, so no block depends on
// watchers who could all die together, and no host's work grows with the fleet. Each samples its
// block at random times, so that together they look about kSamplesPerSecond times a second.
//
// A host whose block has few hosts left may be one of few survivors, and watches every ID. So do
// all hosts if their IDs leave some block short of watchers.
class FailureDetector {
 public:
  static constexpr int kSamplesPerSecond = 8;

  FailureDetector(Disks& disks, Roster& roster, HostId own_id);

 private:
  struct Block {
    HostId first;
    HostId count;
  };

  Block block(size_t number) const;
  Block own_block() const { return block(own_id_); }
  bool has_watchers_for_every_block() const;
  void choose_a_block();
  std::vector<HostId> ids_to_watch() const;
  size_t rank() const;
  Duration period() const;
  bool seems_dead(HostId id, Time time) const;
  bool is_overdue(HostId id, Time time) const;
  bool is_late(HostId id, Time time) const;

  void note_standstills(const Reading& reading);
  Task<> watch(std::vector<Block> blocks, ReadOptions options);
  Task<> keep_sampling();
  Task<> keep_judging();
  Task<std::vector<HostId>> confirm_lateness(Time now);
  Task<> keep_up_with_the_rest();
  Task<> look_into_next_sample();
  Task<> follow_late_rings(Time as_of, Lane lane);
  void announce_ahead(HostId id, Time as_of);
  Task<> keep_announcing();
  Task<> keep_hearing_slow_disks();
  std::vector<size_t> blocks_with_worse_watchers() const;
  Task<> keep_hearing_hosts_out();
  Task<> keep_hearing_for_others();
  Task<> adopt_stalled_drains();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  const HostId own_id_;
  const Time began_ = scheduler_.now();
  size_t blocks_ = 1;
  size_t watchers_ = 1;  // Of each block.
  uint64_t samples_ = 0;
  Time sampled_ = kLongAgo;
  Time rings_followed_ = kLongAgo;  // Of all the hosts that were late then.
  DiskSet rings_answered_;
  Signal has_sampled_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
