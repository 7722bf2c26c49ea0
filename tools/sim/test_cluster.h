#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <iostream>

#include "sim/story.h"

namespace tenure::sim {

using Outcome = AcquireResult::Outcome;

// Lets a TestCluster make its world before its story.
struct OwnsWorld {
  World world;
};

// A story whose hosts have all joined, and which must end with every check intact.
// With TENURE_TRACE set, it prints its trace.
class TestCluster : public OwnsWorld, public Story {
 public:
  explicit TestCluster(Setup setup = {}) : OwnsWorld{World(traced(setup))}, Story(world) {
    EXPECT_TRUE(start_all());
  }
  ~TestCluster() { EXPECT_THAT(failures(), testing::IsEmpty()); }

 private:
  static Setup traced(Setup setup) {
    if (std::getenv("TENURE_TRACE") != nullptr) setup.tracing.out = &std::cout;
    return setup;
  }
};

}  // namespace tenure::sim
