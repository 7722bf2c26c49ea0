#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "model/virtual_time.h"

namespace tenure::model::costs {

struct Request {
  int sectors = 1;
  std::function<void()> effect;  // On the flags and notes, if any.
};
using Requests = std::vector<Request>;

// As the stand-in does, it serves one request at a time and in order, for the longer of the times
// that its IOPS and its MiB/s give. Then it adds its latency.
class Array {
 public:
  // At a speed of 1 it has 50,000 IOPS and 1,000 MiB/s.
  Array(VirtualTime& time, double speed, Duration latency)
      : time_(time), speed_(speed), latency_(latency) {}

  // Returns when the answer arrives. As no request overtakes another, it takes effect at once.
  Time submit(const Request& request);
  void stall(Duration length);

  double requests() const { return requests_; }
  double kib() const { return sectors_ / 2; }

 private:
  VirtualTime& time_;
  const double speed_;
  const Duration latency_;
  double busy_until_ = 0;  // In seconds, as a request takes no whole number of microseconds.
  double requests_ = 0;
  double sectors_ = 0;
};

// One host's requests. Like IoQueue, it has fewer in flight the longer the array takes.
class Port {
 public:
  Port(VirtualTime& time, Array& array) : time_(time), array_(array) {}

  // Returns once all have been answered.
  Task<> run(Requests requests);
  // How long the last request took.
  Duration delay() const { return delay_; }

 private:
  int window() const;

  VirtualTime& time_;
  Array& array_;
  Duration delay_ = 1us;
};

}  // namespace tenure::model::costs
