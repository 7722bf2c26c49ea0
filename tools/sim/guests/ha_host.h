#pragma once

#include "ha/service.h"
#include "sim/stories/lost_stage.h"
#include "wire/translate.h"

namespace tenure::sim {

// The real tenure-ha, inside a simulated daemon. Its guests are only leases, and take 1 s to start.
// Destroy it before that daemon dies.
class HaHost final : ha::LocalDaemon, ha::Hypervisor {
 public:
  HaHost(Daemon& daemon, std::string name, std::function<void(const std::string&)> on_start)
      : scheduler_(daemon.scheduler()),
        node_(daemon.node()),
        name_(std::move(name)),
        on_start_(std::move(on_start)) {
    daemon.process().run([this] {
      service_.emplace(scheduler_, static_cast<LocalDaemon&>(*this),
                       static_cast<Hypervisor&>(*this), config_);
    });
  }

 private:
  template <typename T, typename... Words>
  Task<Expected<T>> call(auto function, Words... words) {
    Answered<T> answer = co_await await_callback<Answered<T>>(
        scheduler_, [&](auto done) { (node_.lost().*function)(words..., done); });
    co_return std::move(answer).map_error(
        [](AcquireResult why) { return to_error(std::move(why)); });
  }
  Task<Expected<uint64_t>> acquire(AcquireRequest asked) {
    const AcquireResult result = co_await await_callback<AcquireResult>(
        scheduler_, [&](auto done) { node_.acquire(asked, done); });
    if (result.outcome == Outcome::kGranted) co_return result.generation;
    co_return tl::make_unexpected(to_error(result));
  }

  Task<Expected<Estates>> watch_estates(uint64_t seen) override {
    co_return (co_await node_.lost().await_change(seen)).value();
  }
  Task<Expected<LostList>> lost(LostQuery query) override {
    return call<LostList>(&LostCalls::list, std::move(query));
  }
  Task<Expected<Status>> status() override { return report({}); }
  Task<Expected<Status>> own_status() override { return report({.only_holders = true}); }
  Task<Expected<Status>> report(StatusScope scope) {
    Status status = to_client(co_await await_callback<ClusterStatus>(
        scheduler_, [&](auto done) { node_.status({"tenure: ha"}, done, scope); }));
    status.host_name = name_;
    co_return status;
  }
  Task<Expected<std::vector<LostLease>>> guests_here() override {
    co_await scheduler_.sleep(100us);
    co_return node_.lost().guests();
  }
  Task<Expected<uint64_t>> rescue(LostLease lease, Duration wait) override {
    return acquire({.lease = lease.name,
                    .wait = wait,
                    .image_disks = ha::arrays_of(lease),
                    .if_lost = lease.generation,
                    .reserves = true,
                    .power_cuts = lease.power_cuts});
  }
  Task<Expected<Definition>> definition(std::string lease, uint64_t generation) override {
    return call<Definition>(&LostCalls::definition, std::move(lease), generation);
  }
  Task<Expected<>> settle(std::string lease, uint64_t generation, ha::Success /*start*/) override {
    return call<void>(&LostCalls::settle, std::move(lease), generation);
  }
  Task<Expected<>> give_back(std::string lease, uint64_t generation, std::string /*why*/) override {
    return call<void>(&LostCalls::give_back, std::move(lease), generation);
  }
  Task<Expected<std::vector<OpenRescue>>> open_rescues() override {
    co_return node_.lost().rescues();
  }

  Task<Expected<>> record_rescue(LostLease /*guest*/, bool /*runs*/) override { co_return {}; }
  Task<Expected<>> offer_room(HostFacts facts) override {
    EXPECT_TRUE(node_.lost().offer_room(std::move(facts)));
    co_return {};
  }

  bool can_start(const std::string& /*kind*/) const override { return true; }
  uint64_t room(uint64_t /*promised*/, uint64_t /*unclaimed*/) const override { return 0; }
  Task<Result<>> start(std::string lease, uint64_t generation, Definition definition,
                       bool /*is_at_home*/) override {
    const AcquireRequest asked{.lease = lease,
                               .image_disks = ha::set_of(definition.guest.image_disks),
                               .presents = generation};
    if (!co_await acquire(asked)) co_return failure("it was refused");
    co_await scheduler_.sleep(1s + scheduler_.random_up_to(50ms));
    on_start_(lease);
    co_return {};
  }

  Scheduler& scheduler_;
  Node& node_;
  const std::string name_;
  std::function<void(const std::string&)> on_start_;
  HaConfig config_;
  std::optional<ha::Service> service_;
};

}  // namespace tenure::sim
