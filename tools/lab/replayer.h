#pragma once

#include "lab/session.h"

namespace tenure::lab {

// Issues each event at its time, whatever became of the earlier ones.
class Replayer final : public Driver {
 public:
  Replayer(Bench& bench, Cluster& cluster, const judge::Workload& workload)
      : bench_(bench), cluster_(cluster), workload_(workload) {}

  void begin(Done finish) override;
  void end() override { ended_ = true; }

  // How late the latest event was issued.
  Duration worst_lag() const { return worst_lag_; }

 private:
  void issue_due_events();
  void resume_at(Duration due);
  void show_progress(Duration last);

  Bench& bench_;
  Cluster& cluster_;
  const judge::Workload& workload_;
  asio::steady_timer timer_{bench_.io};
  Done finish_;
  size_t next_ = 0;
  Duration worst_lag_{};
  bool ended_ = false;
};

Cluster::Options needs_of(const judge::Workload& workload);

}  // namespace tenure::lab
