#include "sim/world/world.h"

namespace tenure::sim {
namespace {

constexpr HostId kRoomToGrow = 10;  // In hosts.

Task<> store_result(Task<Result<>> task, std::optional<Result<>>& result) {
  result = co_await std::move(task);
}

}  // namespace

World::World(const Setup& setup)
    : setup_(setup),
      context_(setup.seed, setup.hosts, setup.hostility, setup.tracing),
      hosts_(setup.hosts) {
  context_.image_arrays = places_in(setup.kept.any() ? setup.kept : first_places(setup.disks));
  if (setup.kept.any()) context_.sides = {first_places(setup.formatted()), setup.kept};
  const SectorNo size =
      layout_for(
          {.hosts = setup.hosts + kRoomToGrow, .ids = 2 * setup.ids, .grouping = setup.grouping})
          .sectors();
  for (DiskNumber disk = 0; disk < setup.disks; ++disk) {
    arrays_.emplace_back(context_, disk, setup.hosts, size, setup.speed,
                         disk::Queue(setup.queue, setup.seed * kMaxDisks + disk));
  }
  format();
  for (Array& array : arrays_) foreign_.push_back(std::exchange(array.storage(), blank_disk()));
  format();
}

FormatOptions World::format_options() {
  return {.timers = setup_.timers,
          .hosts = setup_.hosts,
          .allows_no_wwid = setup_.allows_no_wwid,
          .queue_bound = setup_.queue_bound,
          .ids = setup_.ids,
          .grouping = setup_.grouping,
          .fence_limit = setup_.fence_limit,
          .give_head_start = [this](ClusterId id) {
            if (setup_.head_start) context_.head_starts[id] = now();
          }};
}

Runtime& World::start_tool(HostNumber host) {
  return tools_.emplace_back(context_, host, Clock(Time(1h), 1), arrays_);
}

void World::format() {
  Runtime& formatter = start_tool(0);
  run_for(5ms);
  std::optional<Result<>> result;
  std::vector<Disk*> disks = formatter.disks();
  disks.resize(setup_.formatted());
  Task<> task = store_result(format_disks(formatter.scheduler(), disks, format_options()), result);
  task.start();
  if (!run_until([&] { return result.has_value(); }, 1h)) {
    context_.fail("formatting did not end");
  } else if (!*result) {
    context_.fail("formatting failed: {}", result->error());
  }
  formatter.kill();
}

Hosts World::all_hosts() const { return numbers_below(setup_.hosts); }

Disks World::all_disks() const { return numbers_below(setup_.disks); }

Boot* World::boot(HostNumber host) {
  std::deque<Boot>& all = boots(host);
  return !all.empty() && all.back().up() ? &all.back() : nullptr;
}

Hosts World::hosts_up() {
  Hosts up;
  for (HostNumber host = 0; host < hosts_.size(); ++host) {
    if (boot(host) != nullptr) up.push_back(host);
  }
  return up;
}

Hosts World::members() {
  Hosts members = hosts_up();
  std::erase_if(members, [this](HostNumber host) { return !boot(host)->member(); });
  return members;
}

Boot& World::start(HostNumber host, BootOptions options) {
  const BootName name{host, static_cast<judge::Boot>(boots(host).size() + 1)};
  if (options.name.empty()) options.name = fmt::format("{}{}.{}", kOwnName, host, name.boot);
  context_.trace("host {} starts as {}{}", host, options.name,
                 options.host_id ? fmt::format(", asking for ID {}", *options.host_id) : "");
  options.vote_out_after = setup_.vote_out_after;
  if (options.line != 0) {
    context_.history.add(judge::StartedRecord{now(), host, name.boot, options.line});
  }
  return boots(host).emplace_back(context_, name, arrays_, std::move(options));
}

void World::run_until(Instant end) {
  while (!halted() && context_.timeline.run_next(end)) {
  }
}

bool World::run_until(const std::function<bool()>& condition, Duration limit, Duration period) {
  const Instant end = now() + limit;
  while (!condition()) {
    if (halted() || now() >= end) return false;
    run_until(std::min(end, now() + period));
  }
  return true;
}

}  // namespace tenure::sim
