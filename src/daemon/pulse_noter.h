#pragma once

#include <algorithm>
#include <functional>

#include "platform/alarm.h"
#include "platform/disks/seen_clusters.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "protocol/vitals.h"

namespace tenure {

// Keeps this host's last pulse in a local file, by which `tenure maintain` tells disks that have
// been restored from those of a cluster that lost power. A thread writes it, as that disk may
// stall.
class PulseNoter {
 public:
  PulseNoter(EventLoop& loop, SeenClusters files, std::function<Vitals()> vitals)
      : loop_(loop), files_(std::move(files)), vitals_(std::move(vitals)) {
    rest();
  }

 private:
  void rest() { alarm_.set(loop_.now() + 1s); }

  void note() {
    Vitals vitals = vitals_();
    if (!vitals.cluster || vitals.id == 0) return rest();
    std::ranges::sort(vitals.disks, std::greater(), &Vitals::Disk::pulse);
    const Stamp stamp{vitals.epoch, vitals.disks[majority_of(vitals.disks.size()) - 1].pulse};
    if (stamp.count() == 0) return rest();
    const LastPulse pulse{vitals.id, stamp};
    threads_.run(IoThreads::Turn::kFirst, [this, pulse, files = files_, cluster = *vitals.cluster] {
      // A daemon that has taken over from 0.4.0 has had no join at which to do so.
      std::ignore = files.remember(cluster);
      files.note_pulse(cluster, pulse);
      return [this] { rest(); };
    });
  }

  EventLoop& loop_;
  const SeenClusters files_;
  const std::function<Vitals()> vitals_;
  Alarm alarm_{loop_.io(), [this] { note(); }};
  IoThreads threads_{loop_.io()};
};

}  // namespace tenure
