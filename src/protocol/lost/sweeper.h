#pragma once

#include "protocol/lost/will.h"

namespace tenure::wills {

// Catches a disk up on what dead hosts have left, after any new connection to it and after each
// loss that is caught. One host does that for all. A live host rewrites its own will.
class Sweeper {
 public:
  Sweeper(Disks& disks, Roster& roster, WillReader& reader, Will& own, Pen& pen);

  // Before a disk goes out: gives a majority of the others every will, and waits for live hosts to
  // write their own there. Returns false if it must be tried again.
  Task<bool> carry();
  // This host has written the item's receipt or trial. If it lacks a disk, it sweeps those once
  // they are ripe: a shorter rollback can erase them from the only disk that a reader shares,
  // unnoticed.
  void look_back_at(Estates::Found found);

 private:
  // A disk that takes no writes may still have the only copy of a will.
  struct Sides {
    DiskSet read;
    DiskSet written;  // Among those.
  };

  Sides sides_now() const;
  Task<> keep_sweeping();
  Task<> keep_looking_back();
  Task<> sweep_once_ended(std::vector<HostId> ids);
  Duration period() const;
  Task<> await_turn();
  bool are_enough(DiskSet disks) const;
  Task<bool> has_another_swept(Generation since, DiskSet disks);
  Task<> keep_noting(SweepNote note, DiskSet to);
  // Those that return a bool say whether they succeeded.
  Task<bool> sweep(Sides sides);
  Task<bool> write_note(SweepNote note, DiskSet to);
  // Returns the IDs whose live hosts have yet to write to some disk, or nothing if it failed.
  Task<std::optional<std::vector<HostId>>> sweep_ids(std::vector<HostId> ids, Sides sides);
  Task<bool> sweep_will(HostId id, FoundHead found, Sides sides);
  Task<bool> copy_blobs(HostId id, Extent index, std::vector<Item> items, DiskSet disks);
  Task<bool> copy_slots(HostId id, std::vector<Item> items, Sides sides);
  Task<std::optional<Reading>> read_all(Ranges ranges, DiskSet disks);
  Task<bool> write(DiskSet disks, std::vector<Extent> extents);
  Generation clock() const { return roster_.clock().at(scheduler_.now()); }

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  Roster& roster_;
  WillReader& reader_;
  Will& own_;
  Pen& pen_;
  std::map<HostId, std::vector<Item>> unripe_;  // By estate.
  Signal written_{scheduler_};
  std::optional<Task<>> follow_up_;
  Tasks tasks_;
};

}  // namespace tenure::wills
