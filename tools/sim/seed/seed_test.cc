#include <gmock/gmock.h>

#include <sstream>

#include "sim/seed/sweep.h"

namespace tenure::sim {
namespace {

std::string trace_of(uint64_t seed) {
  std::ostringstream out;
  run_seed(seed, {.tracing = {&out, true}});
  return out.str();
}

TEST(Seeds, ASeedAlwaysHasTheSameTrace) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const std::string first = trace_of(seed);
    EXPECT_TRUE(trace_of(seed) == first) << "seed " << seed;
    EXPECT_FALSE(trace_of(seed + 1) == first) << "seed " << seed;
  }
}

TEST(Seeds, NeitherThreadsNorTracingChangeTheResult) {
  sweep({.count = 30, .jobs = 3}, [](uint64_t seed, const SeedResult& result, const Totals&) {
    std::ostringstream out;
    EXPECT_TRUE(run_seed(seed, {.tracing = {&out, true}}) == result) << "seed " << seed;
  });
}

}  // namespace
}  // namespace tenure::sim
