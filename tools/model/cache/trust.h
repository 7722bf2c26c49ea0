#pragma once

#include "model/cache/gather.h"

namespace tenure::model::cache {

// Says which of a host's reads of records count, given that disks forget. It audits, vouches, and
// takes the word of others. It also keeps the newest record that the host has seen of each ID.
class Trust {
 public:
  explicit Trust(Self& self) : self_(self) { tasks_.spawn(keep_auditing()); }

  // For a read that begins now: whether it counts if those disks answer.
  std::function<bool(DiskSet)> quorum() const;

  // Returns once a read counts.
  Task<Record> prove(int id);
  const Record& newest(int id) const { return roster_[id]; }

 private:
  using Table = ById<std::optional<Record>>;

  void absorb(int id, const std::optional<Record>& record);
  Task<> keep_auditing();
  Task<> audit();
  Task<bool> read_table(Link link, Table& table);
  Task<bool> open_gates(Link link);
  bool has_heard_from_all(const ById<Saved>& saved);
  bool post_if_dead(Saved record);

  Self& self_;
  World& world_ = self_.world;
  Sessions trusted_{};
  ById<Record> roster_;
  Tasks tasks_;
};

}  // namespace tenure::model::cache
