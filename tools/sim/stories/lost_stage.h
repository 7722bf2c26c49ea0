#pragma once

#include "sim/stories/stage.h"
#include "sim/world/lost_audit.h"

namespace tenure::sim {

using Names = std::vector<std::string>;

// A stage with the calls on lost leases. Each waits for its answer.
class LostStage : public Stage {
 public:
  using Stage::Stage;

  Node& node(HostNumber host) { return world.boot(host)->daemon().node(); }
  Layout full_layout(HostNumber host) { return node(host).vitals().cluster->layout; }

  template <typename T = void>
  using Pending = std::shared_ptr<std::optional<Answered<T>>>;
  template <typename T = void>
  Pending<T> start(HostNumber host, std::function<void(LostCalls&, LostCalls::Done<T>)> call) {
    const auto answer = std::make_shared<std::optional<Answered<T>>>();
    clients(host).call_lost<T>(call, [answer](Answered<T> result) { *answer = std::move(result); });
    return answer;
  }
  template <typename T>
  Answered<T> finish(const Pending<T>& answer) {
    world.run_until([&] { return answer->has_value(); }, 2min, 1ms);
    return answer->value_or(tl::make_unexpected(AcquireResult{.reason = "no answer"}));
  }

  Answered<LostList> try_list(HostNumber host) {
    const auto answer = std::make_shared<std::optional<Answered<LostList>>>();
    list_lost(world, *world.boot(host), [answer](const auto& list) { *answer = list; });
    return finish<LostList>(answer);
  }
  std::vector<LostLease> list(HostNumber host) {
    const Answered<LostList> found = try_list(host);
    EXPECT_TRUE(found) << found.error().reason;
    return found.value_or(LostList()).leases;
  }
  Names names(HostNumber host) {
    Names found;
    for (const LostLease& lease : list(host)) found.push_back(lease.name);
    return found;
  }

  Pending<> start_define(HostNumber host, const std::string& lease, const std::string& body) {
    const Definition definition{{"guest", "libvirt", 7, 1 << 30, {0, 2}}, body};
    return start<void>(
        host, [=](LostCalls& calls, auto done) { calls.define(lease, 0, definition, done); });
  }
  Answered<> define(HostNumber host, const std::string& lease, const std::string& body) {
    return finish<void>(start_define(host, lease, body));
  }
  Generation run_guest(HostNumber host, const std::string& lease, const std::string& body) {
    const AcquireResult result = acquire(host, lease, 2min);
    EXPECT_THAT(result, granted());
    EXPECT_TRUE(define(host, lease, body));
    return result.generation;
  }
  // Or why there is none.
  std::string body(HostNumber host, const std::string& lease) {
    const Answered<Definition> found = finish<Definition>(start<Definition>(
        host, [=](LostCalls& calls, auto done) { calls.definition(lease, 0, done); }));
    return found ? found->body : found.error().reason;
  }

  const Call& start_rescue(HostNumber host, const LostLease& lease) {
    return ask(host, {.lease = lease.name, .wait = 10s, .if_lost = lease.generation});
  }
  Pending<> start_settle(HostNumber host, const std::string& lease) {
    return start<void>(host, [=](LostCalls& calls, auto done) { calls.settle(lease, 0, done); });
  }

  // Returns once its leases can move.
  void bury(HostNumber host) {
    kill_host(host);
    wait(kFailover);
  }
  // From now on the host hears only the others, and has noticed.
  void lose_sight(HostNumber host, DiskNumber disk, Duration length = kForGood) {
    hide(host, {disk}, length);
    wait(10s);
  }

  // The host's requests are held back from just as that call of its writes the receipts.
  void stall_receipts(HostNumber host, Duration length, const Step& call) {
    hold_up(host, full_layout(host).wills());
    call();
    wait(100ms);
    cut({host}, world.all_disks(), Cut::kHoldRequests, length);
    wait(length);
    let_go(host);
    wait(1min);
  }

  // Only A, which the rival lacks, still has the dead host's will for `image_on(kB)`. No sweep
  // succeeds until three minutes after this returns.
  void hold_up_a_sweep() {
    wait(1min);
    hide(kHolder, {kC});
    lose_sight(kRival, kA);
    const Storage old = contents(kB);
    run_guest(kHolder, image_on(kB), "x");
    bury(kHolder);
    fail_sectors({kWitness}, {kB, kC}, full_layout(kWitness).wills(), 5min);
    swap_disk(kB, old);
    kill_daemon(kRival, 1s);
    wait(2min);
  }
};

}  // namespace tenure::sim
