#pragma once

#include "model/cache/gather.h"

namespace tenure::model::cache {

// Says which of a host's reads count, given that disks forget. It audits, vouches, and takes the
// word of others. It also keeps the newest record that the host has seen of each ID.
class Trust {
 public:
  explicit Trust(Self& self) : self_(self) { tasks_.spawn(keep_auditing()); }

  // For a read that begins now: whether it counts if those disks answer.
  std::function<bool(DiskSet)> quorum() const;
  // The IDs whose record or pages too few disks had in the last audit, so that the cache may miss
  // them. Take it before the read, too.
  Ids laggards() const { return laggards_; }

  // Returns once a read counts.
  Task<Record> prove(int id);

 private:
  struct Survey {
    ById<std::optional<Record>> records;
    ByRow<ById<std::optional<Page>>> pages;
  };

  void absorb(int id, const std::optional<Record>& record);
  Task<> keep_auditing();
  Task<> audit();
  Task<bool> read_everything(Link link, Survey& survey);
  Task<bool> sweep_everything(Link link);
  bool has_heard_from_all(const ById<Saved>& saved);
  bool is_whole(const Survey& survey, int id) const;
  bool post_if_dead(Saved record);

  Self& self_;
  World& world_ = self_.world;
  Sessions trusted_{};
  Ids laggards_;
  ById<Record> roster_;
  Tasks tasks_;
};

}  // namespace tenure::model::cache
