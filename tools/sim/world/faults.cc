#include "sim/world/faults.h"

#include <fmt/ranges.h>

#include <array>
#include <utility>

#include "sim/world/endurance.h"
#include "sim/world/instant_rival.h"

namespace tenure::sim {
namespace {

using judge::Action;

std::string_view name_of(Cut cut) {
  static constexpr std::array kNames{"requests held", "requests lost", "replies held",
                                     "replies lost",  "errors",        "errors, but writes land"};
  return kNames.at(static_cast<size_t>(cut));
}

std::string_view name_of(Part part) {
  static constexpr std::array kNames{"whole host", "daemon", "feeder", "clients"};
  return kNames.at(static_cast<size_t>(part));
}

std::string_view aside(Traffic traffic) { return traffic == Traffic::kAll ? "" : " (only writes)"; }

}  // namespace

Faults::Faults(World& world)
    : world_(world),
      context_(world.context()),
      killed_(world.setup().disks),
      doubted_(world.setup().disks) {}

void Faults::note(Trouble::Kind kind, const Hosts& hosts, const Disks& disks, Duration length) {
  troubles_.push_back({kind, hosts, disks, world_.now(), world_.now() + length});
  calm_at_ = std::max(calm_at_, troubles_.back().to);
}

void Faults::impose(Action action, std::optional<judge::Outage> outage, Duration length,
                    Step lift) {
  const judge::Line line = next_line();
  context_.history.add(judge::FaultRecord{world_.now(), line, true, std::move(outage), action});
  calm_at_ = std::max(calm_at_, world_.now() + length);
  context_.timeline.after(length, [this, line, action, lift = std::move(lift)] {
    context_.history.add(judge::FaultRecord{world_.now(), line, false, {}, action});
    lift();
  });
}

void Faults::cut(const Hosts& hosts, const Disks& disks, Cut cut, Duration length,
                 Traffic traffic) {
  if (hosts.empty() || disks.empty()) return;
  context_.trace("FAULT hosts {} are cut from disks {} for {} s{}: {}", hosts, disks,
                 to_seconds(length), aside(traffic), name_of(cut));
  const bool errors = cut == Cut::kErrors || cut == Cut::kErrorsThatLand;
  note(errors ? Trouble::Kind::kErrors : Trouble::Kind::kOtherDiskFault, hosts, disks, length);
  for (const DiskNumber disk : disks) {
    for (const HostNumber host : hosts) world_.array(disk).cut(host, cut, traffic);
  }
  const bool lands = cut == Cut::kHoldReplies;
  const judge::Outage outage{hosts, disks, world_.setup().disks, traffic, lands};
  impose(Action::kCut, outage, length, [=, this] {
    context_.trace("the cut of hosts {} from disks {} ends", hosts, disks);
    for (const DiskNumber disk : disks) {
      for (const HostNumber host : hosts) world_.array(disk).mend(host, cut, traffic);
    }
  });
}

void Faults::fail_sectors(const Hosts& hosts, const Disks& disks, Range sectors, Duration length,
                          Traffic traffic) {
  context_.trace("FAULT hosts {} get errors from sectors {}+{} of disks {} for {} s{}", hosts,
                 sectors.first, sectors.count, disks, to_seconds(length), aside(traffic));
  note(Trouble::Kind::kErrors, hosts, disks, length);
  for (const DiskNumber disk : disks) {
    for (const HostNumber host : hosts)
      world_.array(disk).fail_sectors(host, sectors, traffic, world_.now() + length);
  }
}

void Faults::hold_sectors(HostNumber host, const Disks& disks, Hold hold, Duration length) {
  context_.trace("FAULT host {}'s requests for sectors {}+{} of disks {} wait for {} s{}{}", host,
                 hold.sectors.first, hold.sectors.count, disks, to_seconds(length),
                 aside(hold.traffic), hold.refuses ? ", and writes fail first" : "");
  note(Trouble::Kind::kOtherDiskFault, {host}, disks, length);
  for (const DiskNumber disk : disks) world_.array(disk).hold_sectors(host, hold);
  context_.timeline.after(length, [=, this] {
    for (const DiskNumber disk : disks) world_.array(disk).hold_sectors(host, {});
  });
}

void Faults::stall(const Disks& disks, Duration length, Traffic traffic) {
  context_.trace("FAULT disks {} stall for {} s{}", disks, to_seconds(length), aside(traffic));
  note(Trouble::Kind::kStall, {}, disks, length);
  for (const DiskNumber disk : disks) world_.array(disk).stall(traffic);
  const judge::Outage outage{{}, disks, world_.setup().disks, traffic};
  impose(Action::kStall, outage, length, [=, this] {
    context_.trace("the stall of disks {} ends", disks);
    for (const DiskNumber disk : disks) world_.array(disk).resume(traffic);
  });
}

void Faults::slow(const Disks& disks, Speed speed, Duration length) {
  context_.trace(
      "FAULT disks {} are slow for {} s{}: latency {} s, and {:.0f}% up to {} s more; {} IOPS, {} "
      "MiB/s, a crowd of {}",
      disks, to_seconds(length), aside(speed.traffic), to_seconds(speed.latency),
      100 * speed.straggling, to_seconds(speed.straggle), speed.iops.value_or(0),
      speed.mib_s.value_or(0), speed.crowd);
  const bool mild = Endurance(world_.setup()).covers(speed);
  note(mild ? Trouble::Kind::kSlowdown : Trouble::Kind::kOtherDiskFault, {}, disks,
       length + speed.latency + speed.jitter + speed.straggle);
  std::vector<std::pair<Array*, Array::Slowdown>> slowed;
  for (const DiskNumber disk : disks) {
    slowed.emplace_back(&world_.array(disk), world_.array(disk).slow_down(speed));
  }
  impose(Action::kSlow, {}, length, [slowed] {
    for (const auto& [array, slowdown] : slowed) array->speed_up(slowdown);
  });
}

void Faults::delay_write(HostNumber host, const Disks& disks, Duration length) {
  context_.trace("FAULT host {}'s next writes to disks {} take {} s", host, disks,
                 to_seconds(length));
  const Duration window = std::min<Duration>(length, 1s);
  note(Trouble::Kind::kOtherDiskFault, {host}, disks, window + length);
  for (const DiskNumber disk : disks) world_.array(disk).delay_next_write(host, length);
  context_.timeline.after(window, [=, this] {
    for (const DiskNumber disk : disks) world_.array(disk).delay_next_write(host, {});
  });
}

void Faults::blip(const Hosts& hosts, const Disks& disks) {
  context_.trace("FAULT the connections from hosts {} to disks {} break", hosts, disks);
  note(Trouble::Kind::kBlip, hosts, disks, kReconnect);
  for (const HostNumber host : hosts) {
    if (Boot* boot = world_.boot(host)) {
      for (const DiskNumber disk : disks) boot->sever(disk, context_.random.up_to(10ms));
    }
  }
}

std::shared_ptr<const Storage> Faults::divert(Hosts hosts, DiskNumber disk, const Storage& other,
                                              Duration length) {
  auto shared = std::make_shared<Storage>(other);
  std::erase_if(hosts,
                [&](HostNumber host) { return world_.array(disk).diversion(host) != nullptr; });
  if (hosts.empty()) return shared;
  context_.trace("FAULT hosts {} have another disk in place {} for {} s", hosts, disk,
                 to_seconds(length));
  note(Trouble::Kind::kOtherDiskFault, hosts, {disk}, length);
  const auto lead_to = [this, hosts, disk](const std::shared_ptr<Storage>& storage) {
    for (const HostNumber host : hosts) world_.array(disk).divert(host, storage);
    blip(hosts, {disk});
  };
  lead_to(shared);
  impose(Action::kCut, {}, length, [lead_to] { lead_to(nullptr); });
  return shared;
}

void Faults::kill_disk(DiskNumber disk, Duration notice) {
  if (killed_[disk]) return;
  context_.trace("FAULT disk {} crashes", disk);
  note(Trouble::Kind::kDiskDown, {}, {disk}, notice + kReconnect);
  killed_[disk] = {troubles_.size(), next_line()};
  troubles_.push_back({Trouble::Kind::kDiskDown, {}, {disk}, world_.now(), kForever});
  context_.history.add(judge::FaultRecord{world_.now(), killed_[disk]->line, true,
                                          judge::Outage{{}, {disk}, world_.setup().disks},
                                          Action::kKillDisk});
  world_.array(disk).crash();
  for (const HostNumber host : world_.hosts_up()) {
    world_.boot(host)->sever(disk, context_.random.any_scale(10us, notice));
  }
}

void Faults::start_disk(DiskNumber disk) {
  const std::optional<Open> kill = std::exchange(killed_[disk], {});
  if (!kill) return;
  context_.trace("disk {} starts", disk);
  troubles_[kill->trouble].to = world_.now() + kReconnect;
  context_.history.add(judge::FaultRecord{world_.now(), kill->line, false,
                                          judge::Outage{{}, {disk}, world_.setup().disks},
                                          Action::kKillDisk});
  world_.array(disk).restart();
}

void Faults::crash_disk(DiskNumber disk, Duration notice, Duration length) {
  if (killed_[disk]) return;
  kill_disk(disk, notice);
  calm_at_ = std::max(calm_at_, world_.now() + length + kReconnect);
  context_.timeline.after(length, [this, disk] { start_disk(disk); });
}

void Faults::restore_disk(DiskNumber disk, const Storage& copy, const Notice& notice) {
  context_.trace("FAULT disk {} restarts at once, with older contents", disk);
  begin_doubt(disk);
  Array& array = world_.array(disk);
  array.crash();
  array.storage() = copy;
  array.restart();
  for (const HostNumber host : world_.hosts_up()) world_.boot(host)->sever(disk, notice(host));
}

void Faults::roll_back_unseen(DiskNumber disk, const Storage& copy) {
  context_.trace("FAULT disk {} is rolled back, and no connection breaks", disk);
  begin_doubt(disk);
  world_.array(disk).storage() = copy;
  if (context_.rival != nullptr) context_.rival->note_unseen_loss(disk);
}

void Faults::begin_doubt(DiskNumber disk) {
  context_.ledger.doubts_disks = true;
  if (doubted_[disk]) return;
  doubted_[disk] = troubles_.size();
  doubt_for_good(disk);
}

void Faults::doubt_for_good(DiskNumber disk) {
  troubles_.push_back({Trouble::Kind::kOtherDiskFault, {}, {disk}, world_.now(), kForever});
}

void Faults::note_no_vote(DiskNumber disk, Duration length) {
  if (!voteless_.contains(disk) || troubles_[voteless_[disk]].to < world_.now()) {
    voteless_[disk] = troubles_.size();
    doubt_for_good(disk);
  }
  troubles_[voteless_[disk]].to = world_.now() + length;
}

void Faults::end_doubt(DiskNumber disk) {
  if (const auto trouble = std::exchange(doubted_[disk], {})) troubles_[*trouble].to = world_.now();
}

void Faults::kill_host(HostNumber host) {
  if (Boot* boot = world_.boot(host)) boot->power_off(judge::Why::kKilled);
}

void Faults::freeze(HostNumber host, Part part, Duration length) {
  Boot* boot = world_.boot(host);
  if (boot == nullptr) return;
  context_.trace("FAULT host {} freezes for {} s: {}", host, to_seconds(length), name_of(part));
  const bool whole = part == Part::kWholeHost;
  if (part != Part::kClients) {
    note(whole ? Trouble::Kind::kHang : Trouble::Kind::kOtherHostFault, {host}, {}, length);
  }
  if (whole || part == Part::kDaemon) boot->daemon().process().freeze(length);
  if (whole || part == Part::kFeeder) boot->fence().feeder().freeze(length);
  if (whole || part == Part::kClients) boot->freeze_clients(length);
  impose(Action::kFreezeHost, {}, length, [] {});
}

void Faults::kill_daemon(HostNumber host, std::optional<Duration> restart_after) {
  Boot* boot = world_.boot(host);
  if (boot == nullptr) return;
  context_.trace("FAULT host {}'s daemon is killed", host);
  note(restart_after ? Trouble::Kind::kRestart : Trouble::Kind::kOtherHostFault, {host}, {},
       restart_after.value_or(0s));
  boot->daemon().kill();
  if (restart_after)
    impose(Action::kKillDaemon, {}, *restart_after, [boot] { boot->restart_daemon(); });
}

void Faults::kill_feeder(HostNumber host, std::optional<Duration> restart_after) {
  Boot* boot = world_.boot(host);
  if (boot == nullptr) return;
  context_.trace("FAULT host {}'s feeder is killed", host);
  note(Trouble::Kind::kOtherHostFault, {host}, {}, {});
  boot->fence().kill_feeder();
  if (!restart_after) return;
  calm_at_ = std::max(calm_at_, world_.now() + *restart_after);
  context_.timeline.after(*restart_after, [boot] { boot->fence().restart_feeder(); });
}

}  // namespace tenure::sim
