#pragma once

#include "protocol/admin/step_leader.h"
#include "protocol/io/disk_places.h"

namespace tenure {

// Gives a place another disk, at another address, while hosts run:
//
//     vote the old disk out -> format the new one, and retire the old -> hosts find it -> vote it
//     in
//
// Each of those is safe alone, and can be repeated. So the plan goes in the AddressBook, and if the
// host that has it dies, another goes on from wherever the disks stand.
class Replacer {
 public:
  struct Parts {
    Disks& disks;
    Roster& roster;
    Areas& areas;
    Leases& leases;
    StepLeader& votes;
    DiskPlaces& places;
    HostId own_id;
    // Runs adopt_disk under the lease on the disks, if the place is out.
    std::function<Task<Chore<>>(size_t place, Disk& fresh, bool vacated, Wanted)> adopt;
  };

  explicit Replacer(Parts parts);

  // It goes on even if it is no longer wanted, once a step is posted.
  Task<Chore<>> replace(size_t place, std::string address, bool vacated, Wanted wanted);
  // StepLeader::add, which first ends any replacement that has yet to retire the disk.
  Task<Chore<>> vote_back_in(size_t place, Wanted wanted);

  // For status: the plan that is under way, if any. It reads nothing unless there may be one.
  Task<std::optional<AddressBook::Plan>> read_plan();
  Task<std::string> describe(AddressBook::Plan plan);
  std::string progress(size_t place) const { return place == place_ ? progress_ : ""; }
  bool leads() const { return leads_; }
  // For a host that leaves or has expired.
  void stop();

 private:
  using Plan = AddressBook::Plan;

  const Marks& marks() const { return roster_.board().marks(); }
  bool is_under_way(const Plan& plan) const;
  Task<bool> has_retired(Plan plan);
  Task<> keep_watch();
  Task<Chore<>> alone(Duration wait, Task<Chore<>> work);
  void let_go();
  Task<Chore<>> begin(Plan plan, Wanted wanted);
  Chore<> check_unlisted(const Disk& fresh, size_t place) const;
  Task<Chore<>> finish(Disk& fresh, std::string address);
  Task<Chore<>> abandon(Plan plan);
  Task<Chore<>> carry_out(Plan plan, Disk& fresh, const AddressBook& book, Wanted wanted);
  Task<bool> has_the_place(Disk& fresh, size_t place, const AddressBook& book);
  Task<Chore<>> vote_out(Plan plan, Wanted wanted);
  Task<Chore<>> format(Plan plan, Disk& fresh);
  Task<Chore<>> call_off(Plan plan, Wanted wanted);
  Task<> reopen(size_t place);
  Task<Chore<>> give_up(Plan plan, Setback why);
  Task<Chore<>> vote_in(Plan plan);
  Task<bool> post(Plan plan);

  Parts parts_;
  Disks& disks_ = parts_.disks;
  Roster& roster_ = parts_.roster;
  Scheduler& scheduler_ = disks_.scheduler();
  size_t place_ = 0;
  std::string progress_;
  bool leads_ = false;
  bool stopped_ = false;
  Tasks tasks_;
};

}  // namespace tenure
