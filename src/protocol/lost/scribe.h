#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/batcher.h"
#include "protocol/lost/acks.h"
#include "protocol/lost/pen.h"

namespace tenure::wills {

// Writes single sectors that any host may write, to every disk. A later one replaces an earlier.
class Scribe {
 public:
  // Once a majority has a sector, it goes on for `linger` with the disks that lack it or reconnect.
  Scribe(Disks& disks, Pen& pen, Lane lane, Duration linger);

  // Returns once they are durable. If it is cancelled, they may or may not be written.
  Task<> write(std::vector<Extent> sectors);
  void post(Extent sector) { tasks_.spawn(write({std::move(sector)})); }

 private:
  using Sectors = std::map<SectorNo, std::shared_ptr<const Extent>>;
  struct Batch {
    Acks acks;
    Sectors sectors;
  };

  Task<bool> write_batch();
  Task<> forget_later(std::shared_ptr<Batch> batch);
  std::shared_ptr<Batch> next_for(size_t place) const;
  Task<> keep_writing(size_t place);

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  Pen& pen_;
  const Lane lane_;
  const Duration linger_;
  std::map<SectorNo, std::weak_ptr<const Extent>> asked_;
  std::vector<std::shared_ptr<Batch>> batches_;
  Signal added_{scheduler_};
  Batcher<bool> writes_{scheduler_, [this] { return write_batch(); }};
  Tasks tasks_;
};

}  // namespace tenure::wills
