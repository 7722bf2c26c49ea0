#pragma once

#include "protocol/lost/scribe.h"
#include "protocol/lost/will_reader.h"

namespace tenure::wills {

// Brings each disk the newest version of this host's will: first the blobs that it lacks, and only
// then the head that names them. No disk gets the head until a majority has the blobs. A sweep may
// copy any head, and one whose index had died with a single disk could never be read.
//
// While this host lacks a disk, a short rollback can erase a write from the only disk that a reader
// shares, and no pulse with it. So it is sent again once it is ripe, as a claim is.
class WillCopies {
 public:
  struct Part {
    Blob blob;
    Extent extent;  // With no data, it is copied from another disk.
    DiskSet on;
    DiskSet again;  // Though they have it.
  };
  using Parts = std::vector<std::shared_ptr<Part>>;
  struct Slots {
    Slot count = 0;
    std::set<Slot> inherited;  // Other hosts may be writing to these.
  };

  WillCopies(Disks& disks, WillReader& reader, HostId id, Pen& pen)
      : disks_(disks), reader_(reader), id_(id), pen_(pen) {}

  // A disk that shows this head has all that it names.
  void start_from(const Head& head) { acknowledged_.fill(head.order()); }
  // Returns once it is durable. It gives way to other work, unless it is `awaited` or pushed.
  Task<> write(Head head, Parts parts, Slots slots, bool awaited);
  void push();

 private:
  using Order = decltype(Head().order());
  struct Version {
    Acks acks;
    Head head;
    Parts parts;
    Slots slots;
    bool awaited = false;
    DiskSet begun;  // Any write that has not ended there is of this version.
    DiskSet with_parts;
  };

  bool has_ended(size_t place) const;
  bool may_write(size_t place) const;
  Task<> keep_up(size_t place);
  Task<> keep_ripening();
  Task<bool> check(size_t place);
  Task<bool> fill(size_t place, const Slots& slots);
  Task<bool> deliver_parts(size_t place, Version& version);
  Task<bool> deliver(size_t place, std::shared_ptr<Version> version);

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  WillReader& reader_;
  const HostId id_;
  Pen& pen_;
  std::shared_ptr<Version> newest_;
  Order first_;  // Of this daemon's versions.
  std::array<std::optional<Order>, kMaxDisks> acknowledged_;
  std::array<Slot, kMaxDisks> filled_{};  // The slots below these have been seen to.
  DiskSet with_gaps_;                     // Some of those were inherited, and never filled.
  DiskSet were_filled_;                   // As in the last head that each disk had.
  std::optional<Parts> unripe_;           // The new ones, if some version is unripe.
  DiskSet again_;                         // These are to get the newest version once more.
  Signal pushed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure::wills
