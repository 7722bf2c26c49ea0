#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "daemon/holders/peer.h"
#include "daemon/host.h"
#include "daemon/wards/write_watch.h"

namespace tenure {

// Finds out whether a guest that migrates away may offer its leases clean: see Node::offer_clean.
//
// It begins a WriteWatch, and then drains while the guest still runs, which ends every write that
// failed before the watch. So once the guest has stopped, only its last flush is left to wait for.
class Departure {
 public:
  struct Plan {
    std::vector<Location> images;  // As in WriteWatch.
    DiskSet image_disks;           // Of all its leases.
    Time ready_by;
    // Runs once: when the drain has passed, or with the reason why a clean offer is unlikely.
    std::function<void(Result<>)> ready;
    // Runs when the guest, which stopped before `looked`, has no write that can still land. It may
    // destroy this.
    std::function<void(Time looked)> clean;
  };

  Departure(EventLoop& loop, Host& host, IoThreads& threads, Peer& guest, Plan plan);

  // The guest has stopped. Looks until its writes have ended, or one may have failed.
  void await_last_write();
  // Unless that has been done.
  void report_ready(const Result<>& outcome);

 private:
  void await_drain();
  void look();
  void on_look(Time began, const Result<bool>& ended);
  bool has_drained();
  void give_up(const std::string& why);

  EventLoop& loop_;
  Host& host_;
  IoThreads& threads_;
  Peer& guest_;
  Plan plan_;
  std::shared_ptr<const WriteWatch> watch_;  // Null until it has begun, and once it has failed.
  Time watched_;
  Time stopped_;
  Alarm look_at_drain_{loop_.io(), [this] { await_drain(); }};
  Alarm look_again_{loop_.io(), [this] { look(); }};
  Lifetime lifetime_;
};

}  // namespace tenure
