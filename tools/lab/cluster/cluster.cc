#include "lab/cluster/cluster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tenure::lab {
namespace {

using judge::Action;
using judge::Event;
using judge::HostNumber;

std::string list(std::string_view noun, const std::vector<uint32_t>& numbers) {
  constexpr size_t kMostListed = 8;
  if (numbers.empty()) return "";
  if (numbers.size() > kMostListed) return fmt::format(", {} {}s", numbers.size(), noun);
  return fmt::format(", {}{} {}", noun, numbers.size() > 1 ? "s" : "", fmt::join(numbers, " "));
}

std::string summary_of(const Event& event) {
  return fmt::format("line {}: {}{}{}{}", event.line, name_of(event.action),
                     event.all_hosts ? ", all hosts" : list("host", event.hosts),
                     list("disk", event.disks),
                     event.length ? fmt::format(", for {} s", to_seconds(*event.length)) : "");
}

}  // namespace

Cluster::Cluster(Bench& bench, const judge::Cluster& description, Options options)
    : bench_(bench),
      description_(description),
      options_(std::move(options)),
      arrays_(bench, description,
              options_.placement.value_or(
                  Placement::all_here(description.disks + description.spare_disks)),
              options_.sync),
      boots_(description.hosts) {}

void Cluster::start(Done joined) {
  bench_.say("starting {} disks and {} hosts", description_.disks, description_.hosts);
  const Done begin = [this, joined] {
    bench_.time_zero = now();
    joined();
  };
  arrays_.set_up(judge::DiskState::kEmpty,
                 [=, this] { arrays_.format([=, this] { boot_hosts(begin); }); });
}

void Cluster::boot_hosts(Done joined) {
  for (HostNumber number = 0; number < description_.hosts && !shut_down_; ++number) {
    if (std::ranges::count(description_.down, number) == 0) boot({.number = number});
  }
  await_joins(0, now(), std::move(joined));
}

void Cluster::await_joins(size_t seen, Duration seen_at, Done joined) {
  if (shut_down_) return;
  size_t started = 0;
  bool all_vote = true;
  for (HostNumber number = 0; number < description_.hosts; ++number) {
    if (boots_[number].empty()) continue;
    if (host(number) == nullptr) {
      throw std::runtime_error(fmt::format("host {} was reset before time 0", number));
    }
    ++started;
    all_vote = all_vote && host(number)->votes();
  }
  const size_t count = hosts_joined();
  if (count == started && all_vote) {
    bench_.say("{} hosts have joined", count);
    return joined();
  }
  if (count > seen) seen_at = now();
  if (now() - seen_at > 2 * description_.timers.fence + 30s) {
    throw std::runtime_error(fmt::format("only {} of {} hosts joined: see the logs in {}", count,
                                         started, std::filesystem::current_path().string()));
  }
  run_at(bench_.io, now() + 10ms, [=, this] { await_joins(count, seen_at, joined); });
}

void Cluster::boot(Host::Options options) {
  auto& boots = boots_[options.number];
  Host* previous = boots.empty() ? nullptr : &boots.back();
  options.boot = boots.size() + 1;
  // More hosts than this would use up the 32,768 process IDs that Linux has by default.
  constexpr size_t kMostWithReserves = 1000;
  options.keeps_reserve_threads = description_.hosts <= kMostWithReserves;
  options.log_renewals = options_.watch_all || options_.watched.contains(options.number);
  options.on_order = [this](Order order) { handovers_.relay(std::move(order)); };
  boots.emplace_back(bench_, arrays_, options).start(previous);
}

void Cluster::shut_down(Done done) {
  shut_down_ = true;
  changes_.stop();
  std::vector<Host*> hosts;
  for (auto& boots : boots_) {
    if (!boots.empty()) hosts.push_back(&boots.back());
  }
  for_all(
      hosts, [](Host* host, Done down) { host->power_off(std::nullopt, down); },
      [this, done] { arrays_.shut_down(done); });
}

Host* Cluster::host(HostNumber number) {
  if (number >= boots_.size() || boots_[number].empty()) return nullptr;
  return boots_[number].back().up() ? &boots_[number].back() : nullptr;
}

size_t Cluster::hosts_joined() const {
  return std::ranges::count_if(boots_,
                               [](auto& all) { return !all.empty() && all.back().joined(); });
}

nlohmann::ordered_json Cluster::describe() const {
  nlohmann::ordered_json disks, hosts;
  for (const Array& array : arrays_.each()) disks.push_back(array.describe());
  for (const auto& boots : boots_) {
    const nlohmann::ordered_json never{{"host", hosts.size()}, {"up", false}, {"boot", 0}};
    hosts.push_back(boots.empty() ? never : boots.back().describe());
  }
  return {{"disks", disks}, {"hosts", hosts}};
}

Cluster::Numbers Cluster::hosts_of(const Event& event) {
  if (!event.all_hosts) return event.hosts;
  Numbers numbers;
  for (HostNumber number = 0; number < description_.hosts; ++number) {
    if (host(number) != nullptr) numbers.push_back(number);
  }
  return numbers;
}

// The event's other hosts are skipped, and counted.
std::vector<Host*> Cluster::those_up(const Event& event) {
  std::vector<Host*> hosts;
  for (const HostNumber number : hosts_of(event)) {
    if (Host* up = host(number)) {
      hosts.push_back(up);
    } else {
      bench_.records.write(judge::SkippedRecord{now(), event.line, number});
    }
  }
  return hosts;
}

// Of a burst, only the first few are shown.
void Cluster::announce(const Event& event) {
  constexpr size_t kMostASecond = 5;
  const auto second = std::chrono::floor<std::chrono::seconds>(event.at);
  if (std::exchange(announced_second_, second) != second) announced_ = 0;
  if (++announced_ <= kMostASecond) bench_.say("{}", summary_of(event));
  if (announced_ == kMostASecond + 1) bench_.say("and more");
}

void Cluster::apply(const Event& event, Duration due, Done done) {
  if (event.leases.empty()) announce(event);
  switch (event.action) {
    case Action::kAcquire:
    case Action::kRelease:
    case Action::kCampaign:
      request(event, due);
      return done();
    case Action::kStartHost:
      start_hosts(event);
      return done();
    case Action::kKillHost:
      return kill_hosts(event, done);
    case Action::kStopHost:
      for (Host* host : those_up(event)) host->stop();
      return done();
    case Action::kFreezeHost:
      freeze_hosts(event, due);
      return done();
    case Action::kKillDaemon:
      kill_daemons(event, due);
      return done();
    case Action::kUpgradeHost:
      for (Host* host : those_up(event)) upgrade(event, *host);
      return done();
    case Action::kCut:
      if (hosts_of(event).empty()) return done();
      [[fallthrough]];
    case Action::kStall:
    case Action::kSlow:
      return arrays_.impose(event, hosts_of(event), due + *event.length, done);
    case Action::kSnapshotDisk:
    case Action::kKillDisk:
    case Action::kStartDisk:
    case Action::kCorrupt:
      return arrays_.change(event, done);
    case Action::kRepairDisk:
    case Action::kRemoveDisk:
    case Action::kAddDisk:
      return arrays_.in_turn([this, &event, done](Done next) {
        for_all(event.disks, [&](auto disk, Done over) { give_command(event, disk, over); }, done);
        next();
      });
    case Action::kReplaceDisk:
    case Action::kGrow:
    case Action::kShrink:
    case Action::kRaiseLevel:
      return changes_.add(event, std::move(done));
    case Action::kHandover:
      hand_over(event, due);
      return done();
  }
}

void Cluster::request(const Event& event, Duration due) {
  const Order order = order_for(event, due);
  const std::string line = encode(order);
  if (order.kind == Order::Kind::kRelease) {
    for (Host* host : those_up(event)) host->send(order, line);
    return;
  }
  for (const HostNumber number : hosts_of(event)) {
    if (Host* up = host(number)) {
      up->send(order, line);
    } else {
      bench_.records.refuse(
          result_of(order, number, boots_[number].size(), judge::Outcome::kSkipped), order.leases);
    }
  }
}

void Cluster::hand_over(const Event& event, Duration due) {
  if (host(event.to) != nullptr) return handovers_.start(event, due);
  bench_.records.refuse(
      result_of(order_for(event, due), event.to, boots_[event.to].size(), judge::Outcome::kSkipped),
      event.leases);
}

void Cluster::start_hosts(const Event& event) {
  for (const HostNumber number : hosts_of(event)) {
    if (host(number) != nullptr && !host(number)->bound_to_go_down()) {
      bench_.records.write(judge::SkippedRecord{now(), event.line, number});
      continue;
    }
    const auto count = static_cast<judge::Boot>(boots_[number].size() + 1);
    bench_.records.write(judge::StartedRecord{now(), number, count, event.line});
    boot({.number = number,
          .host_id = event.host_id,
          .state = event.host_state,
          .clone_of = event.clone_of,
          .clock_rate = event.clock_rate});
  }
}

void Cluster::kill_hosts(const Event& event, Done done) {
  std::vector<Host*> hosts;
  for (const HostNumber number : hosts_of(event)) {
    // Not only those that are up: one that is shutting down can lose power too.
    if (!boots_[number].empty() && boots_[number].back().has_power()) {
      hosts.push_back(&boots_[number].back());
    } else {
      bench_.records.write(judge::SkippedRecord{now(), event.line, number});
    }
  }
  if (hosts.empty()) return done();
  const auto kill = [&](Host* host, Done down) {
    event.after_renewal ? host->kill_after_renewal(down)
                        : host->power_off(judge::Why::kKilled, down);
  };
  for_all(hosts, kill, [this, &event, done] {
    if (!shut_down_) bench_.record_fault(event, true);
    done();
  });
}

void Cluster::kill_daemons(const Event& event, Duration due) {
  const std::vector<Host*> hosts = those_up(event);
  if (hosts.empty()) return;
  for (Host* host : hosts) host->kill_daemon();
  bench_.record_fault(event, true);
  if (!event.length) return;
  run_at(bench_.io, due + *event.length, [this, &event, hosts] {
    bench_.record_fault(event, false);
    for (Host* host : hosts) host->restart_daemon();
  });
}

void Cluster::upgrade(const Event& event, Host& host) {
  host.upgrade([this, &event, &host](int code) {
    if (code == 0 || shut_down_) return;
    bench_.records.write(judge::SkippedRecord{now(), event.line, host.number()});
    bench_.say("{}", exit_error("tenure restart", code, host.file("tenure.log")).what());
  });
}

void Cluster::freeze_hosts(const Event& event, Duration due) {
  const std::vector<Host*> hosts = those_up(event);
  if (hosts.empty()) return;
  for (Host* host : hosts) host->freeze(event.only);
  bench_.record_fault(event, true);
  run_at(bench_.io, due + *event.length, [this, &event, hosts] {
    bench_.record_fault(event, false);
    for (Host* host : hosts) host->thaw(event.only);
  });
}

// A removal that is still being tried would undo a later addition, and keep its disk out for good.
void Cluster::give_command(const Event& event, judge::DiskNumber disk, Done done) {
  if (event.action == Action::kRepairDisk) return run_command(event, disk, std::move(done));
  const auto vote = [=, this, &event] {
    run_command(event, disk, [=, this] {
      votes_.pop_front();
      if (!votes_.empty()) Done(votes_.front())();
      done();
    });
  };
  votes_.emplace_back(vote);
  if (votes_.size() == 1) vote();
}

// As an operator would, it tries the next host if this one is cut off or dies meanwhile.
// The array stays the same, which a daemon that has only just started must be told.
void Cluster::run_command(const Event& event, judge::DiskNumber disk, Done done, HostNumber first,
                          bool vacated) {
  constexpr int kRefused = 2;
  const bool repairs = event.action == Action::kRepairDisk;
  const std::string verb = repairs ? "repair" : event.action == Action::kAddDisk ? "add" : "remove";
  for (HostNumber number = first; number < description_.hosts && !shut_down_; ++number) {
    Host* at = host(number);
    if (at == nullptr || !at->joined() || at->frozen()) continue;
    std::vector<std::string> words{"disk", verb, std::to_string(disk)};
    if (vacated) words.emplace_back("--vacated");
    return at->run_tool(words, [=, this, &event](int code) {
      if (code == 0) {
        const char* did = repairs ? "repaired" : verb == "add" ? "voted in" : "voted out";
        bench_.say("line {} has {} disk {}", event.line, did, disk);
        return done();
      }
      if (code == kRefused && repairs && !vacated)
        return run_command(event, disk, done, number, true);
      bench_.say("{}", exit_error("tenure disk " + verb, code, at->file("tenure.log")).what());
      const bool is_overtaken = !repairs && votes_.size() > 1;
      run_command(event, disk, done, is_overtaken ? description_.hosts : number + 1, vacated);
    });
  }
  bench_.records.write(judge::SkippedRecord{now(), event.line});
  bench_.say("line {} had no effect: no host could {} disk {}", event.line, verb, disk);
  done();
}

}  // namespace tenure::lab
