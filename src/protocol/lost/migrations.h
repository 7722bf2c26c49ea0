#pragma once

#include "protocol/lost/will.h"

namespace tenure::wills {

// An offer takes its lease off the list, as its taker writes no receipt. But a guest that is only
// stopped to migrate must come back if its host dies. So that offer stays listed, and the host at
// which the guest arrives writes the receipt, while the guest runs.
class Migrations {
 public:
  // `changed` is notified after each receipt.
  Migrations(Membership& member, Estates& estates, Scribe& scribe, const Cluster& cluster,
             Signal& changed)
      : member_(member), estates_(estates), scribe_(scribe), cluster_(cluster), changed_(changed) {}
  // Call it first, with what the last daemon left.
  void start(const Holdings& kept);

  // For an offer of the lease's present grant. Every taker of that must call `note_arrival`.
  void keep_listed(const std::string& lease, bool keeps);
  bool stays_listed(const std::string& lease) const { return leaving_.contains(lease); }

  // Whose offer the lease's present grant took for a guest, or 0.
  void note_giver(const std::string& lease, HostId giver);
  // Call it before that guest hears of the grant.
  void note_arrival(const std::string& lease);
  // Meanwhile the lease must stay on this host, and its definition as it is.
  bool owes_receipt(const std::string& lease) const { return arrived_.contains(lease); }

 private:
  Task<> sign(std::string lease, HostId giver);

  Membership& member_;
  Estates& estates_;
  Scribe& scribe_;
  const Cluster& cluster_;
  Signal& changed_;
  std::set<std::string> leaving_;
  std::map<std::string, HostId> givers_;
  std::set<std::string> arrived_;
  Tasks tasks_;
};

}  // namespace tenure::wills
