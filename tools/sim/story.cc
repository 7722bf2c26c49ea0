#include "sim/story.h"

#include <algorithm>

#include "sim/world/audit.h"

namespace tenure::sim {
namespace {

constexpr Duration kLongestCall = 1h;
constexpr Duration kPoll = 1ms;

}  // namespace

void Story::when(HostNumber host, Moment moment, Traps::Action action, uint32_t nth) {
  world_.context().traps.set(host, moment, nth, std::move(action));
}

void Story::wait_for_renewal(HostNumber host) {
  auto renewed = std::make_shared<bool>(false);
  when(host, Moment::kExtend, [renewed](DiskNumber) { *renewed = true; });
  world_.run_until([&] { return *renewed || !up(host); }, kLongestCall, kPoll);
}

void Story::wait_for_claim(HostNumber host) {
  auto armed = std::make_shared<bool>(false);
  when(host, Moment::kArm, [armed](DiskNumber) { *armed = true; });
  world_.run_until([&] { return *armed || !up(host); }, kLongestCall, kPoll / 20);
}

bool Story::start_all(Duration limit) {
  for (const HostNumber host : world_.all_hosts()) {
    if (!up(host)) world_.start(host);
  }
  return world_.run_until([&] { return world_.members().size() == world_.setup().hosts; }, limit);
}

std::optional<HostId> Story::id_of(HostNumber host) {
  return up(host) ? world_.boot(host)->daemon().id() : std::nullopt;
}

HostId Story::unused_id() {
  HostId id = 1;
  const auto has_it = [&](HostNumber host) { return id_of(host) == id; };
  while (std::ranges::any_of(world_.all_hosts(), has_it)) ++id;
  return id;
}

std::optional<Instant> Story::reset_at(HostNumber host) {
  std::optional<Instant> last;
  for (const Boot& boot : world_.boots(host)) last = std::max(last, boot.reset_at());
  return last;
}

size_t Story::resets() {
  size_t resets = 0;
  for (const HostNumber host : world_.all_hosts()) {
    for (const Boot& boot : world_.boots(host)) resets += boot.reset_at() ? 1 : 0;
  }
  return resets;
}

const Story::Call& Story::ask(HostNumber host, Ask ask) {
  Call& call = calls_.emplace_back(Call{.host = host});
  ask.done = [this, &call](const AcquireResult& result) {
    call.result = result;
    call.returned = now();
  };
  call.id = world_.boots(host).back().clients().acquire(std::move(ask));
  return call;
}

const Story::Call& Story::ask(HostNumber host, const std::string& lease, Duration wait) {
  return ask(host, {.lease = lease, .wait = wait, .write_every = 500ms});
}

const Story::Call& Story::campaign(HostNumber host, const std::string& election) {
  return ask(host, {.lease = election, .wait = kLongestCall, .election = true});
}

AcquireResult Story::await(const Call& call) {
  world_.run_until([&] { return call.result || !up(call.host); }, kLongestCall, kPoll);
  return call.result.value_or(AcquireResult{.reason = "the call did not return"});
}

AcquireResult Story::acquire(HostNumber host, const std::string& lease, Duration wait) {
  return await(ask(host, lease, wait));
}

bool Story::release(HostNumber host, const std::string& lease, Duration limit) {
  Clients& clients = world_.boots(host).back().clients();
  clients.release(lease);
  return world_.run_until(
      [&] { return !clients.holdings().contains(lease) && !clients.releasing().contains(lease); },
      limit, kPoll);
}

std::optional<ClusterStatus> Story::status(HostNumber host, std::vector<std::string> leases) {
  auto answer = std::make_shared<std::optional<ClusterStatus>>();
  world_.boots(host).back().clients().status(
      std::move(leases), [this, answer, asked = now()](const ClusterStatus& status) {
        audit_status(world_, asked, status);
        *answer = status;
      });
  world_.run_until([&] { return answer->has_value() || !up(host); }, 10min, kPoll);
  return *answer;
}

std::vector<std::string> Story::failures() { return audit(world_, *this); }

}  // namespace tenure::sim
