#pragma once

#include <functional>
#include <map>
#include <vector>

#include "sim/world/request.h"

namespace tenure::sim {

// Shares a disk's operations and bandwidth fairly between hosts, by start-time fair queueing.
class Budget {
 public:
  Budget(Timeline& timeline, size_t hosts, std::function<void(RequestPtr)> paid)
      : timeline_(timeline), paid_(std::move(paid)), spent_(hosts) {}

  // `cost` is how long the request keeps the disk busy.
  void charge(RequestPtr request, Duration cost);

 private:
  struct Waiting {
    RequestPtr request;
    Duration cost;
  };

  void start_next();

  Timeline& timeline_;
  std::function<void(RequestPtr)> paid_;
  std::vector<Duration> spent_;  // By each host, in the queue's own time.
  Duration serving_{};           // In that time too.
  std::multimap<Duration, Waiting> queue_;
  bool busy_ = false;
};

}  // namespace tenure::sim
