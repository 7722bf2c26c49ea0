#pragma once

#include "sim/stories/resize_stage.h"

namespace tenure::sim {

// Five disks, of which A and B are to leave. An image has moved from A to C.
class MovedImageStage : public ResizeStage {
 public:
  MovedImageStage() : ResizeStage(five_that_keep(0b11100, {.hosts = 4, .hostility = kHostile})) {}

  Ask by_its_disk(Duration wait = {}) const {
    return {.lease = lease, .wait = wait, .write_every = 500ms};
  }
  Ask by_its_former_disk(Duration wait = {}) const {
    Ask ask = by_its_disk(wait);
    ask.former_disks.set(kA);
    return ask;
  }
  AcquireResult get(HostNumber host, Ask request) { return await(ask(host, std::move(request))); }

  // The holder's next writes stay in C's queue.
  void stall_the_image() {
    stall({kC}, 3min);
    wakes_ = now() + 3min;
    wait(2s);
  }
  void expect_a_grant_once_it_has_drained(HostNumber host, Ask request) {
    request.wait = 5min;
    EXPECT_THAT(get(host, std::move(request)), granted());
    EXPECT_GE(now(), wakes_ + kDefaultTimers.drain);
  }

  const std::string lease = lease_on(kC);

 private:
  Instant wakes_{};
};

}  // namespace tenure::sim
