#pragma once

// A holder falls silent on idle arrays that are not quick, while a third host goes on working.

#include "sim/stories/stage.h"

namespace tenure::sim {

class IdleArrays : public Stage {
 public:
  IdleArrays(Duration latency, Duration jitter, uint64_t seed = 1)
      : Stage({.seed = seed, .hosts = 4, .speed = {.latency = latency, .jitter = jitter}}) {
    EXPECT_THAT(acquire(kHolder, "vm", 1min), granted());
    wait(2min);
    wait_for_renewal(kHolder);
  }

  // For that long, the witness starts guests and asks for the status.
  void expect_service(Duration length) {
    for (const Instant end = now() + length; now() < end; wait(200ms)) {
      const Instant asked = now();
      const std::string name = fmt::format("new-{}", ++starts_);
      ASSERT_THAT(acquire(kWitness, name, 1min), granted());
      ASSERT_LT(to_seconds(now() - asked), 6);
      ASSERT_EQ(view(kWitness, {name}).problem, "");
    }
  }

 private:
  int starts_ = 0;
};

}  // namespace tenure::sim
