#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

inline Timers profile(std::string_view name) { return *Timers::profile(name); }
// Its least timeout is 3 s, and it counts each twice.
inline constexpr DeviceTraits kIntelsChip{.step = 3s, .counts = 2};

MATCHER(succeeded, "") {
  if (!arg) *result_listener << arg.error();
  return arg.has_value();
}

class RetimedStage : public Stage {
 public:
  // The cluster may be set to any profile, unless it is given a limit.
  explicit RetimedStage(Setup setup = {}) : Stage(with_room(setup)) {}

  using Answer = std::shared_ptr<std::optional<Result<>>>;
  Answer start_to_set(std::string_view name, HostNumber host = kWitness) {
    const auto answer = std::make_shared<Answer::element_type>();
    clients(host).set_timers(profile(name).ride_out(), [answer](Result<> set) { *answer = set; });
    return answer;
  }
  Answer start_to_limit(std::string_view name) {
    const auto answer = std::make_shared<Answer::element_type>();
    clients(kWitness).limit_timers(profile(name).ride_out(), [answer](auto set) { *answer = set; });
    return answer;
  }
  Result<> limit_timers(std::string_view name) { return await_answer(start_to_limit(name)); }
  Result<> await_answer(const Answer& answer) {
    world.run_until([&] { return answer->has_value(); }, 10min);
    return answer->value_or(failure("the command did not return"));
  }
  Result<> set_timers(std::string_view name, HostNumber host = kWitness) {
    return await_answer(start_to_set(name, host));
  }

  Duration fence_of(HostNumber host) {
    return world.boot(host)->daemon().node().vitals().timers.fence;
  }
  // From the holder's death, just after a renewal, to the rival's grant.
  Duration failover() {
    EXPECT_THAT(acquire(kHolder, "moved"), granted());
    const Call& call = ask(kRival, "moved", 10min);
    wait(1s);
    wait_for_renewal(kHolder);
    kill_host(kHolder);
    const Instant died = now();
    EXPECT_THAT(await(call), granted());
    return call.returned - died;
  }

 private:
  static Setup with_room(Setup setup) {
    setup.longer_fence = 100s;
    if (setup.fence_limit == 0s) setup.fence_limit = profile("patient").longest_fence();
    return setup;
  }
};

}  // namespace tenure::sim
