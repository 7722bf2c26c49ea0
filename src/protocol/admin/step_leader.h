#pragma once

#include "protocol/chore.h"
#include "protocol/core/membership.h"
#include "protocol/requests/leases.h"

namespace tenure {

// Held for the length of a repair or a vote, so that no two overlap.
inline constexpr std::string_view kDiskLease = "tenure: disk repair";

// Votes a disk out and back in, while hosts run. model/steps.pml has the rules.
//
//     voting <--------> standby <--------> out
//        catch up, on the     carry, on the
//        way to the left      way to the right
//
// A *term* is one holding of kDiskLease. Its leader posts a Step, and waits in a *round* until
// every host has acknowledged it or has a verdict. Only then does it post the next. A leader may
// die at any point, so each member looks out for a disk that is left on standby, or is out and
// answers again.
//
// It also changes the number of disks, in the same way: see Step, and step_leader_places.cc.
class StepLeader {
 public:
  struct Parts {
    Disks& disks;
    Roster& roster;
    Recovery& recovery;
    Membership& member;
    Leases& leases;
    // Gives each voting disk the cordons.
    std::function<Task<>()> copy_cordons;
    std::function<void(std::string)> record;
    Areas& areas;
    // Sees to what follows a repair, once the place is the cluster's.
    std::function<void(size_t place)> welcome;
  };

  // It votes out a disk that no host has used for `vote_out_after`, if that is set.
  StepLeader(Parts parts, std::optional<Duration> vote_out_after);

  // These return once every host has the outcome. They go on even if they are no longer wanted,
  // once a step is posted. A disk that some host still uses is kept out even without `keep_out`.
  Task<Chore<>> remove(size_t place, bool keep_out, Wanted wanted);
  // Keeps it out, to be replaced. If it `closes`, no new lease may name it from then on.
  Task<Chore<>> remove_for_good(size_t place, bool closes, Wanted wanted);
  Task<Chore<>> add(size_t place, Wanted wanted);
  // These need two disks, and take the change back if it cannot be finished. `vacated` is the
  // operator's word that no image is left on those arrays.
  Task<Chore<>> grow(std::vector<Disk*> fresh, Wanted wanted);
  Task<Chore<>> shrink(DiskSet places, bool vacated, Wanted wanted);

  // What this host's term is waiting for, if it is about that disk.
  std::string progress(size_t place) const { return about_[place] ? progress_ : ""; }
  // How much longer than usual an operator's command should wait for kDiskLease.
  Duration time_for_a_takeover() const;
  bool leads() const { return term_ != 0; }
  // Whether another host can take its work over. Nothing can take back a write to a new disk.
  bool can_hand_over() const { return leads() && !is_formatting_; }
  // For a host that leaves or has expired. Another finishes the term's work.
  void stop();

 private:
  enum class Wish : uint8_t { kNone, kOut, kKeptOut, kIn, kMore, kFewer };
  struct Job {
    size_t place = 0;
    Wish wish = Wish::kNone;
    Wanted wanted;
    bool was_in_use = false;  // By some host, as an operator asked for its removal.
    std::vector<Disk*> fresh;
    DiskSet leaving;
    bool vacated = false;
    std::optional<bool> closes;  // Unless it is set, Step::closed_to_images stays as it is.
  };

  Step newest() const { return roster_.board().marks().step; }
  bool is_forked() const;
  std::optional<size_t> disk_to_look_at() const;
  Task<> keep_watch();
  Task<bool> is_still_lacked();
  Task<> keep_timing_absences();
  bool is_called_for(size_t place) const;
  bool is_missed_by_all(size_t place) const;
  bool may_return(size_t place) const;

  Task<Chore<>> run(Job job);
  Task<Chore<>> win_a_term(Job job);
  void end_term();
  Task<Chore<>> lead(Job job);
  Chore<> check(const Job& job) const;
  Step first_step() const;
  Step with_goal(Step step, const Job& job) const;
  Task<Chore<>> vote_out(Step step, Job job);
  Task<Chore<>> vote_in();
  Task<Chore<>> take_step(Step step);
  Task<Chore<>> hold_round(Step step);
  Task<Chore<>> carry();
  Task<Chore<>> catch_up(Step step);
  Task<DiskSet> read_disks_with_the_board(Step step);
  Task<Chore<>> in_time(Task<Chore<>> task);

  Duration longest_wait() const;

  Task<std::optional<Chore<>>> take_over_a_change(const Job& job);
  Task<Chore<>> change_places(Job job);
  Task<Chore<>> check_new_disks(const Job& job);
  Task<Chore<>> format_new_disks(const Job& job);
  Task<Chore<>> see_through(Step step, bool is_at_origin);
  Task<Chore<>> settle_on(DiskSet places);
  Task<Chore<>> await_new_disks(Step step);
  bool can_end(const Step& joint) const;
  Chore<> check_way_to(DiskSet side, const Step& joint, DiskSet told) const;
  enum class Told : uint8_t { kEveryDisk, kEnough };
  Task<Chore<>> make_ready_for(DiskSet side, Step joint, Told need);
  Task<Chore<>> tell_disks(DiskSet side, Step joint, Told need);
  Task<Chore<>> drain(DiskSet disks);
  Task<Chore<>> check_no_images(Step step);

  Parts parts_;
  Disks& disks_ = parts_.disks;
  Roster& roster_ = parts_.roster;
  Scheduler& scheduler_ = disks_.scheduler();
  const std::optional<Duration> vote_out_after_;
  DiskSet long_absent_;
  Generation term_ = 0;
  uint64_t posts_ = 0;
  size_t place_ = 0;
  DiskSet about_;  // The disks whose status shows the progress.
  std::string progress_;
  // Whether the last round ended with a host that renews, and still counts on the disk.
  bool met_a_dependant_ = false;
  // If that round was a joint step's, the places that such a host goes by.
  DiskSet side_of_a_holdout_;
  bool is_formatting_ = false;
  bool stopped_ = false;
  Tasks tasks_;
};

}  // namespace tenure
