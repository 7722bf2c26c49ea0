#pragma once

#include <functional>
#include <map>

#include "protocol/hosts/board.h"

namespace tenure {

// Where the writes of dead hosts have ended. Any host's drain check counts, so this host believes
// the board, and posts the checks that it makes itself.
class Drains {
 public:
  // `on_news` is told of each ID for which one of this host's checks passes.
  Drains(Disks& disks, Board& board, std::function<void(HostId)> on_news);

  // The disks on which no write of the ID's retired epochs can land any more.
  DiskSet drained(HostId id) const;
  // Those of them that a check has shown. A peer may reach an array whose drain this host waives.
  DiskSet checked(HostId id) const;
  // Checks those disks for an ID that has a verdict, and posts each that passes. It stops once
  // the board has another host's check.
  void start(HostId id, DiskSet undrained, Lane lane);

 private:
  struct Check {
    DiskSet disks;
    DiskSet urgent;
  };

  void ask_the_links();
  bool post_finished();
  Task<> keep_posted(HostId id);
  Task<> keep_posting();

  Disks& disks_;
  Board& board_;
  std::function<void(HostId)> on_news_;
  std::map<HostId, Check> draining_;
  DiskSet waived_;  // As on_news_ was last told.
  Signal started_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
