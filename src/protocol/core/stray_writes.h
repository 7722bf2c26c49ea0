#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <string>

#include "protocol/core/membership.h"

namespace tenure {

// The writes of this host's holders that ended without seeing them acknowledged. They may still
// land, until this host's drain check passes on each image disk.
//
// A host that is cut off from an array cannot make that check. But once it has dropped its sessions
// to the array, the writes are in the array or nowhere, and any host's later check will do.
class StrayWrites {
 public:
  using Done = std::function<void()>;
  // Told when a lease's strays have changed. `ended` has the callbacks of those that are over.
  using OnChange = std::function<void(const std::string& lease, std::vector<Done> ended)>;

  // All of one lease's.
  struct Strays {
    Holder holder;           // The last of those whose writes may still land.
    NamedDisks image_disks;  // These three are as in Entry.
    DiskSet undrained;
    DiskSet connected;
  };

  StrayWrites(Disks& disks, Membership& member, SessionCheck check_sessions, OnChange on_change);

  // The holder has just ended, and the kernel has finished its writes. It must have image disks.
  void add(const std::string& lease, Holder holder, NamedDisks image_disks, Done done);
  // Null if the lease has none.
  const Strays* find(const std::string& lease) const;
  // Whether the lease has any. If so, `done` runs as the last one's release's would.
  bool await(const std::string& lease, const Done& done);

  // Takes up what the last daemon had.
  void resume();

 private:
  // One holder's.
  struct Ending : Strays {
    Time gone;
    std::vector<Done> done;
  };
  struct Lease {
    void count_in(const Ending& ending);

    Strays strays;  // The sum of the endings.
    std::list<Ending> endings;
    std::string logged;  // What the log last said that it waits for.
  };

  void follow_the_places(Ending& ending) const;
  void begin(const std::string& name, Ending ending);
  bool update(const std::string& name, Lease& lease, std::vector<Done>& ended);
  void note(const std::string& name);
  Task<> follow_drains();
  DiskSet worth_checking() const;
  void log_overdue();
  Task<> check_sessions();

  Disks& disks_;
  Membership& member_;
  Scheduler& scheduler_;
  SessionCheck check_sessions_;
  OnChange on_change_;
  std::map<std::string, Lease> leases_;
  // For each disk: this host can deliver nothing that it sent before then.
  std::array<Time, kMaxDisks> dropped_;
  Signal added_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
