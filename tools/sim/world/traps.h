#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "judge/files/workload.h"

namespace tenure::sim {

using judge::DiskNumber;
using judge::HostNumber;

// The points in a host's life at which a fault can be aimed.
enum class Moment : uint8_t {
  kClockRead,    // The daemon reads its clock.
  kReadSent,     // It is about to send a read.
  kReadServed,   // A disk has served that read, and not yet answered.
  kWriteSent,    // It is about to send a write.
  kWriteLanded,  // A disk has applied that write, and not yet answered.
  kArm,          // It asks the watchdog to arm, so a claim begins.
  kExtend,       // It moves its deadline, so a renewal has reached a majority.
  kDisarm,       // It asks the watchdog to disarm.
  kJoin,         // It has its host ID.
  kAcquire,      // It takes a request for a lease.
  kGrant,        // It grants a lease.
  kRelease,      // It takes a release.
  kExpiry,       // Its renewals have failed for good.
  kFeederStep,   // The feeder has read its clock, and is about to take a step.
};

std::string_view name_of(Moment moment);

// Springs each action once, at a host's Nth moment of some kind.
class Traps {
 public:
  // It is given the disk, for moments of I/O. It may run in the middle of a process's step.
  using Action = std::function<void(DiskNumber)>;

  explicit Traps(size_t hosts) : by_host_(hosts) {}

  void set(HostNumber host, Moment moment, uint32_t nth, Action action);
  void clear();

  void pass(HostNumber host, Moment moment, DiskNumber disk = 0) {
    if (!by_host_[host].empty()) spring(host, moment, disk);
  }

 private:
  struct Trap {
    Moment moment;
    uint32_t left;
    Action action;
  };

  void spring(HostNumber host, Moment moment, DiskNumber disk);

  std::vector<std::vector<Trap>> by_host_;
};

}  // namespace tenure::sim
