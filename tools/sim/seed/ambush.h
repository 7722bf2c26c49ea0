#pragma once

#include <optional>
#include <string>

#include "sim/seed/contents.h"
#include "sim/story.h"

namespace tenure::sim {

// A victim and a rival want one lease or one host ID. Their majorities share a single disk, and
// that disk forgets. Faults that strike at random almost never line up like this.
//
// The other hosts reach the rest of the disks, so the Minority assumption holds.
class Ambush {
 public:
  // The cluster is quiet, and has three or more disks.
  Ambush(World& world, Story& story, ContentFaults& contents, std::string lease);

  void run();

 private:
  void forget_amid_the_claim();
  void forget_before_an_old_answer();
  void forget_after_the_win();
  void forget_unseen();

  void go(HostNumber host, Step as_it_starts = [] {});
  void restore(const Storage& copy);
  void hide_the_loss_from_witnesses();
  void hinder_repair();
  Storage copy() { return world_.array(shared_).storage(); }
  Duration fence() const { return world_.setup().timers.fence; }

  World& world_;
  Story& story_;
  ContentFaults& contents_;
  Random& random_;
  const std::string lease_;
  std::optional<HostId> id_;  // Set if they want an ID.
  HostNumber victim_;
  HostNumber rival_;
  HostNumber witness_;
  DiskNumber shared_;
  Disks victims_disks_;
  Disks rivals_disks_;
};

}  // namespace tenure::sim
