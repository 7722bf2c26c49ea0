#pragma once

#include <map>
#include <vector>

#include "protocol/io/disks.h"
#include "protocol/io/reading.h"

namespace tenure {

class Roster;

// Which disks the other hosts may count their writes on, by what each has said.
//
// A disk goes out only once every host has promised not to. But a host can miss all that:
//
//     Disk A is voted out, and the power fails. A returns, and B goes back to before the vote.
//     J reaches A and B, and joins at the old step.     K reaches B and C, and reads the new one.
//     J's claims count on A and B.                      B forgets them. K must not audit without A.
//
// So K *disputes* that A is out for as long as J may run, and treats it as on standby.
class Promises {
 public:
  Promises(Disks& disks, const Roster& roster) : disks_(disks), roster_(roster) {}

  // Call it whenever the ID's record, pulse or notice changes.
  void review(HostId id);
  // For a reading with the ID's doors, of which those disks have closed the newest.
  void note_doors(const Reading& reading, HostId id, Epoch epoch, DiskSet closed);

  // The step of a host that may yet win the ID and write its first record, if there can be one.
  std::optional<Step> claimants_step(HostId id) const;

 private:
  // A door that is closed on too few disks never gets a verdict, so its claimants are timed here.
  struct Claim {
    Epoch epoch = 0;
    DiskSet closed;
    Step step;  // The oldest of its claimants'.
    Time ends;
    bool has_ended = false;
  };

  DiskSet counted_by(HostId id) const;

  Disks& disks_;
  const Roster& roster_;
  std::map<HostId, Claim> claims_;
  std::vector<DiskSet> counted_ = std::vector<DiskSet>(disks_.layout().host_ids + 1);
  std::array<int, kMaxDisks> hosts_counting_{};
};

}  // namespace tenure
