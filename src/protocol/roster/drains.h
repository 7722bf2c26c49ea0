#pragma once

#include <functional>
#include <map>

#include "protocol/io/generation_clock.h"
#include "protocol/roster/board.h"

namespace tenure {

// Where the writes of dead hosts have ended. Any host's drain check counts, so this host believes
// the board, and posts the checks that it makes itself.
class Drains {
 public:
  // `on_news` is told of each ID for which one of this host's checks passes.
  Drains(Disks& disks, Board& board, GenerationClock& clock, std::function<void(HostId)> on_news,
         std::function<bool()> some_peer_lacks_a_disk);

  // The disks on which no write of the ID's retired epochs can land any more.
  DiskSet drained(HostId id) const;
  // Those of them that a check has shown. A peer may reach an array whose drain this host waives.
  DiskSet checked(HostId id) const;
  // Those that the board has, as far as it is believed.
  DiskSet posted(HostId id) const;
  // Once a blind claimant has a successor, nothing tells its drains from those of a stray holder of
  // its epoch. Until the next verdict, only `known` and this host's own checks then count. A second
  // call for that epoch changes nothing.
  void limit(HostId id, Epoch retired, DiskSet known);
  // Checks those disks for an ID that has a verdict, and posts each that passes. It stops once
  // the board has another host's check.
  void start(HostId id, DiskSet undrained, Lane lane);

  // One check serves for any number of deaths, and many at once would only slow each other. So a
  // host may say in the marks that it is the *checker*, and the others' checks then rest.
  // This takes or renews that post, unless another host has it.
  void volunteer();
  // Others may be relying on this host, which must take on every verdict that it reads.
  bool is_the_checker() const;

 private:
  struct Check {
    DiskSet disks;
    DiskSet urgent;
  };

  struct Limit {
    Epoch retired = 0;
    DiskSet believed;
  };

  bool is_within(Generation date, Duration age) const;
  DiskSet left_to_another() const;
  void ask_the_links();
  bool post_finished();
  Task<> keep_posted(HostId id);
  Task<> keep_posting();

  Disks& disks_;
  Board& board_;
  GenerationClock& clock_;
  std::function<void(HostId)> on_news_;
  std::function<bool()> some_peer_lacks_a_disk_;
  std::map<HostId, Check> draining_;
  std::map<HostId, Limit> limits_;
  Generation volunteered_ = 0;
  DiskSet waived_;  // As on_news_ was last told.
  Signal started_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
