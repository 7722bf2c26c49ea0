#pragma once

#include "sim/seed/caretaker.h"
#include "sim/seed/contents.h"
#include "sim/seed/plan.h"
#include "sim/story.h"

namespace tenure::sim {

// Once the faults are over, fails the run unless the cluster recovers in good time.
class Recovery {
 public:
  Recovery(World& world, Story& story, const Plan& plan)
      : world_(world), story_(story), plan_(plan), random_(world.context().random) {}

  void run(Caretaker& caretaker, const ContentFaults& contents);
  // The disks that it took away for good.
  DiskSet lost() const { return lost_; }

 private:
  // Returns what is still wrong, or nothing.
  using Complaint = std::function<std::string()>;

  bool demand(const Complaint& complaint, Duration limit, Duration period = 100ms);
  Duration round() const;
  Duration ripening();

  std::string unclaimed_gate();
  void lose_a_minority();
  std::string undeclared_disk();
  std::string unsettled_host(Instant healed);
  bool is_at_its_best(DiskNumber disk, const DiskStatus& status);
  std::string unvouched_cache();
  std::string distrusted_disk();
  std::string unfinished_call();
  std::string false_status();
  std::string false_lease(const LeaseStatus& lease);
  std::string false_busy(const std::string& lease);
  void pass_leases_round();
  std::string open_offer();
  void hand_a_lease_over();
  std::string stuck_entry();

  std::string false_readers(const LeaseStatus& lease);
  std::string false_reader(const std::string& lease, const Holder& named);
  void starve_nobody();
  void outlast_a_stream(const std::string& lease, bool of_readers);
  std::string false_watch();
  void watch_a_leader_come_and_go();

  // One that holds it alone.
  Boot* holder_of(const std::string& lease);
  std::vector<std::string> usable_leases();

  World& world_;
  Story& story_;
  const Plan& plan_;
  Random& random_;
  DiskSet lost_;
  DiskSet gone_;  // Of those, the ones that are declared gone.
};

}  // namespace tenure::sim
