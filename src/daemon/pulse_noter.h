#pragma once

#include <deque>
#include <functional>

#include "platform/alarm.h"
#include "platform/disks/seen_clusters.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "protocol/vitals.h"

namespace tenure {

// Notes in a local file how far this host's pulses have taken the generation clock. That tells
// disks that have been restored from those of a cluster that lost power. A thread writes it, as the
// local disk may stall.
class PulseNoter {
 public:
  PulseNoter(EventLoop& loop, SeenClusters files, std::function<Vitals()> vitals)
      : loop_(loop), files_(std::move(files)), vitals_(std::move(vitals)) {
    rest();
  }

 private:
  void rest() { alarm_.set(loop_.now() + 1s); }

  void note() {
    const Vitals vitals = vitals_();
    if (!vitals.cluster || !vitals.renewed) return rest();
    clocks_.emplace_back(loop_.now(), vitals.clock);
    Generation reached = 0;
    for (; !clocks_.empty() && clocks_.front().first < *vitals.renewed; clocks_.pop_front())
      reached = clocks_.front().second;
    if (reached == 0) return rest();
    threads_.run(IoThreads::Turn::kFirst, [=, this, files = files_, cluster = *vitals.cluster] {
      // A daemon that has taken over has had no join at which to do so.
      std::ignore = files.remember(cluster);
      files.note_renewal(cluster, reached);
      return [this] { rest(); };
    });
  }

  EventLoop& loop_;
  const SeenClusters files_;
  const std::function<Vitals()> vitals_;
  std::deque<std::pair<Time, Generation>> clocks_;  // Since the last renewal.
  Alarm alarm_{loop_.io(), [this] { note(); }};
  IoThreads threads_{loop_.io()};
};

}  // namespace tenure
