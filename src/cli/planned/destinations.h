#pragma once

// The hosts to which a drain may send guests, and the room that each has.

#include "cli/planned/migrator.h"
#include "cli/planned/survey.h"

namespace tenure::cli {

// Adds what no will shows to a Survey. Any thread may call it.
class Destinations {
 public:
  explicit Destinations(const Migrator& migrator) : migrator_(migrator) {}

  // Without those that are passed over.
  std::map<HostId, ha::Berth> berths_in(const Survey& survey) const;
  // Asks that host's libvirtd for its guests, since a will has no size for one that has no
  // definition, or is still on its way. A host that does not answer is passed over.
  void ask(HostId host, const Survey& survey);
  // For a guest that this drain has sent there.
  void note_arrival(HostId host, const LostLease& guest);
  // It gets no guest for a while.
  void pass_over(HostId host, std::string why);
  // Empty unless some host that would have done for the guest is passed over.
  std::string why_is_passed_over(const ha::Wants& guest, const Survey& survey) const;

 private:
  struct Destination {
    std::map<std::string, LostLease> unlisted;  // By lease.
    std::set<std::string> sent;                 // By this drain.
    Time passed_over_until = kLongAgo;
    std::string why;
  };

  const Migrator& migrator_;
  mutable std::mutex mutex_;
  std::map<HostId, Destination> hosts_;
};

}  // namespace tenure::cli
