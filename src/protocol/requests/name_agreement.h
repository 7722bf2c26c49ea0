#pragma once

// Some images have no identity but the name that each host's operator gives them. If each of two
// hosts has a name that the other lacks, those may be two names for one image, with two leases.
//
// So before a host first uses its names, it *states* them in a pulse, and then reads every other
// host's. Of two that do so at once, the later to write sees the other. One host's names may
// include all of another's, so that a name can be added host by host.

#include <functional>
#include <list>
#include <memory>

#include "protocol/core/membership.h"

namespace tenure {

class NameAgreement {
 public:
  // Unset if the names may be used.
  using Refusal = std::optional<AcquireResult>;

  NameAgreement(Disks& disks, Roster& roster, Membership& member)
      : disks_(disks), roster_(roster), member_(member) {}

  Task<Refusal> reach(NameSet names);

 private:
  struct Question {
    NameSet names;
    std::optional<Refusal> answer;
  };

  Task<> answer_all();
  Task<Refusal> compare(NameSet names);
  Task<Refusal> find_rival(NameSet names);

  Disks& disks_;
  Roster& roster_;
  Membership& member_;
  std::list<std::shared_ptr<Question>> questions_;  // The first is being answered.
  Signal answered_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
