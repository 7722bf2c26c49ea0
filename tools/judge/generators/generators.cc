// Each generator adds its events to the script, and returns the run's duration.

#include "judge/generators/generators.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <sstream>

#include "judge/files/json_text.h"
#include "judge/files/names.h"
#include "judge/generators/chaos.h"
#include "judge/generators/script.h"
#include "judge/generators/sick_arrays.h"
#include "judge/generators/troubles.h"
#include "protocol/types.h"

namespace tenure::judge {
namespace {

constexpr double kTail = 2;  // For the last answers to come in.

// A random `count` of the hosts, and the others.
std::pair<Hosts, Hosts> split_hosts(Script& script, size_t count) {
  Hosts others = script.sample(script.all_hosts(), script.hosts());
  Hosts chosen(others.end() - count, others.end());
  others.resize(others.size() - count);
  std::ranges::sort(chosen);
  std::ranges::sort(others);
  return {chosen, others};
}

void trouble_disks(Script& script, double at, double length) {
  const GeneratorOptions& options = script.options();
  add_trouble(script, at, length);
  if (options.pause_disk) {
    script.disk_event(at, Action::kStall, {*options.pause_disk}).length = from_seconds(length);
  }
  if (options.slow_disk) {
    Event& slow = script.disk_event(at, Action::kSlow, {*options.slow_disk});
    slow.length = from_seconds(length);
    slow.speed = {.latency_ms = 50, .jitter_ms = 50, .iops = 2000, .mib_s = 50};
  }
}

double stall(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double stall = options.stall.value_or(options.pause_disk ? 120 : 15);
  const double length = options.length.value_or(stall + 2 * script.refresh());
  const double stall_at = start + std::max(0.0, length - stall) / 2;
  if (!options.pause_disk) {
    script.disk_event(stall_at, Action::kStall, script.all_disks()).length = from_seconds(stall);
  }
  trouble_disks(script, stall_at, stall);

  // A lease moves at most once, so the giver is sure to hold it.
  std::vector<uint32_t> leases(script.usual_leases());
  std::iota(leases.begin(), leases.end(), 0);
  const auto times = script.arrivals(start, length, options.rate.value_or(script.hosts() / 8.0));
  leases = script.sample(std::move(leases), times.size());
  for (size_t i = 0; i < leases.size(); ++i) {
    const double at = times[i * times.size() / leases.size()];
    const HostNumber giver = leases[i] % script.hosts();
    const Names name{lease_name("vm", leases[i])};
    const char* tag = at < stall_at ? "before" : at < stall_at + stall ? "during" : "after";
    script.add(at, Action::kRelease, {giver}).leases = name;
    script.acquire(at, {script.other_host(giver)}, name, options.wait.value_or(stall + 30), tag);
  }
  // Long enough to see any reset that the stall causes.
  return std::max({start + length, stall_at + stall, stall_at + script.fence()}) + script.refresh();
}

double storm(Script& script) {
  const GeneratorOptions& options = script.options();
  const auto [victims, peers] = split_hosts(script, options.victims.value_or(1));
  const double death = script.hold_background(peers, script.usual_leases());
  const double wait = options.wait.value_or(options.length.value_or(2 * script.fence() + 10));

  // Hosts that die together cannot each wait for their own renewal.
  script.add(death, Action::kKillHost, victims).after_renewal = victims.size() == 1;
  const auto shares = deal("victim", options.victim_leases.value_or(150), victims.size());
  for (size_t i = 0; i < shares.size(); ++i) {
    script.acquire(0, {victims[i]}, shares[i], death, "victim").write_every = kWriteEvery;
    const Hosts racers = options.racers ? script.sample(peers, *options.racers) : peers;
    script.acquire(death, racers, shares[i], wait, "failover").write_every = kWriteEvery;
  }
  return death + wait + kTail;
}

double boot(Script& script) {
  const GeneratorOptions& options = script.options();
  const uint32_t leases = options.reacquire ? script.usual_leases() : options.leases.value_or(0);
  const double death = script.hold_background(script.all_hosts(), leases);
  const double length = options.length.value_or(2 * script.fence() + 10);
  const std::vector<Names> shares = script.share_out(leases, script.hosts());

  const Hosts victims =
      script.sample(script.all_hosts(), options.victims.value_or(script.hosts() * 5 / 8));
  const size_t clones = options.clones.value_or((victims.size() + 9) / 10);
  add_trouble(script, death, length);
  script.add(death, Action::kKillHost, victims);
  for (size_t i = 0; i < victims.size(); ++i) {
    const HostNumber host = victims[i];
    const double at = death + script.uniform(1, 2);
    Event& start = script.add(at, Action::kStartHost, {host});
    if (i < clones) {
      start.host_state = HostState::kClone;
      start.clone_of = script.other_host(host);
    }
    if (options.reacquire && host < shares.size()) {
      script.acquire(at, {host}, shares[host], options.wait.value_or(length), "reacquire");
    }
  }
  return death + 2 + length + kTail;
}

double cold_start(Script& script) {
  const uint32_t leases = script.usual_leases();
  const double length = script.options().length.value_or(script.settle_time(leases));
  std::vector<Names> shares = script.share_out(leases, script.hosts());
  for (HostNumber host = 0; host < shares.size(); ++host) {
    script.acquire(0, {host}, std::move(shares[host]), script.options().wait.value_or(length),
                   "cold-start");
  }
  return length + kTail;
}

double churn(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double length = options.length.value_or(30);
  trouble_disks(script, start, length);

  const std::vector<double> weights = zipf_weights(
      options.names.value_or(kLeasesPerHost * script.hosts()), options.skew.value_or(0.8));
  std::discrete_distribution<uint32_t> zipf(weights.begin(), weights.end());
  for (double at : script.arrivals(start, length, options.rate.value_or(1.25 * script.hosts()))) {
    const HostNumber host = script.below(script.hosts());
    script
        .acquire(at, {host}, {lease_name("job", zipf(script.random()))}, options.wait.value_or(0),
                 "churn")
        .hold = from_seconds(options.hold.value_or(0.01));
  }
  return start + length + options.wait.value_or(0) + kTail;
}

// Separate requests for new names. Some hosts start far more guests than others.
double starts(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double length = options.length.value_or(30);
  trouble_disks(script, start, length);

  const Hosts hosts = script.sample(script.all_hosts(), script.hosts());
  const std::vector<double> weights = zipf_weights(hosts.size(), options.skew.value_or(0.8));
  std::discrete_distribution<uint32_t> zipf(weights.begin(), weights.end());
  size_t named = 0;
  for (double at : script.arrivals(start, length, options.rate.value_or(script.hosts() / 2.0))) {
    Names names(options.names.value_or(1));
    for (std::string& name : names) name = lease_name("new", named++);
    script
        .acquire(at, {hosts[zipf(script.random())]}, std::move(names), options.wait.value_or(60),
                 "start")
        .hold = from_seconds(options.hold.value_or(0.01));
  }
  return start + length + kTail;
}

double hot(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double length = options.length.value_or(30);
  const double wait = options.wait.value_or(20);
  const uint32_t names = options.names.value_or(std::max(1U, script.hosts() / 4));
  const uint32_t racers = std::min(options.racers.value_or(10), script.hosts());
  trouble_disks(script, start, length);

  // Requests come in crowds, so that there are waiters although the load can be carried.
  for (double at : script.arrivals(start, length, options.rate.value_or(5.0 * names) / racers)) {
    const Hosts crowd = script.sample(script.all_hosts(), racers);
    script.acquire(at, crowd, {lease_name("hot", script.below(names))}, wait, "hot").hold =
        from_seconds(options.hold.value_or(0.01));
  }
  return start + length + wait + kTail;
}

double lone(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double length = options.length.value_or(30);
  const double rate = options.rate.value_or(10);
  trouble_disks(script, start, length);
  for (size_t i = 0; i < length * rate; ++i) {
    script
        .acquire(start + i / rate, {script.below(script.hosts())}, {lease_name("lone", i)},
                 options.wait.value_or(0), "lone")
        .hold = from_seconds(options.hold.value_or(0.5 / rate));
  }
  return start + length + kTail;
}

// Each lease keeps moving, as guests do, and other hosts poll it just as it moves.
double handover(Script& script) {
  const GeneratorOptions& options = script.options();
  const double start = script.hold_usual_background();
  const double length = options.length.value_or(30);
  const double rate = options.rate.value_or(script.hosts() / 16.0);
  trouble_disks(script, start, length);
  // They take turns, so that each has long arrived before it moves again.
  Hosts holders(options.names.value_or(10 * std::ceil(rate)));
  for (size_t i = 0; i < holders.size(); ++i) {
    holders[i] = script.below(script.hosts());
    script.acquire(0, {holders[i]}, {lease_name("guest", i)}, start, "guest").write_every =
        kWriteEvery;
  }
  for (size_t turn = 0; const double at : script.arrivals(start, length, rate)) {
    const size_t guest = turn++ % holders.size();
    Event& move = script.add(at, Action::kHandover);
    move.from = holders[guest];
    move.to = holders[guest] = script.other_host(move.from);
    move.leases = {lease_name("guest", guest)};
    move.wait = from_seconds(options.wait.value_or(30));
    move.tag = "handover";
    for (uint32_t left = options.racers.value_or(3); left > 0; --left) {
      const double asked = std::max(0.0, at + script.uniform(-0.005, 0.01));
      script.acquire(asked, {script.other_host(move.to)}, move.leases, 0, "poll").hold = 10ms;
    }
  }
  return start + length + kTail;
}

double idle(Script& script) {
  return script.hold_usual_background() + script.options().length.value_or(60);
}

// The first leaders stand alone, so that the workload knows whom to kill.
double election(Script& script) {
  const GeneratorOptions& options = script.options();
  const auto [leaders, peers] = split_hosts(script, options.victims.value_or(1));
  const double rivals_at = script.hold_background(peers, options.leases.value_or(0));
  const double death = rivals_at + script.refresh();
  for (uint32_t i = 0; i < options.names.value_or(leaders.size()); ++i) {
    Event& first = script.add(0, Action::kCampaign, {leaders[i % leaders.size()]});
    first.tag = "first";
    Event& next = script.add(rivals_at, Action::kCampaign,
                             options.racers ? script.sample(peers, *options.racers) : peers);
    next.tag = "successor";
    next.hold = from_seconds(options.hold.value_or(1));
    first.leases = next.leases = {lease_name("election", i)};
  }
  script.add(death, Action::kKillHost, leaders);
  return death + options.length.value_or(script.fence() + 20);
}

// Each daemon in turn is killed and started again, under churn. Then a rival asks for every lease.
double restart(Script& script) {
  const GeneratorOptions& options = script.options();
  const double end = churn(script);
  const double start = script.settle_time(script.usual_leases());
  const Hosts order = script.sample(script.all_hosts(), script.hosts());
  const std::vector<Names> shares = script.share_out(script.usual_leases(), script.hosts());
  const double checks = 1 + script.hosts() / 80.0;
  for (size_t i = 0; i < order.size(); ++i) {
    const HostNumber host = order[i];
    const double share = static_cast<double>(i) / order.size();
    script.add(start + options.length.value_or(30) * share, Action::kKillDaemon, {host}).length =
        100ms;
    if (host < shares.size())
      script.acquire(end + checks * share, {script.other_host(host)}, shares[host], 0, "rival");
  }
  // Long enough to see any reset that the last kill causes.
  return end + std::max(checks, script.fence());
}

// Most hosts share one lease while single requests are timed. Then a writer replaces the image.
double base_image(Script& script) {
  const GeneratorOptions& options = script.options();
  const auto [newcomers, sharers] = split_hosts(script, (script.hosts() + 9) / 10);
  const auto ask = [&](double at, Hosts hosts, bool shared, double wait,
                       const char* tag) -> Event& {
    Event& event = script.acquire(at, std::move(hosts), {"base"}, wait, tag);
    event.shared = shared;
    return event;
  };
  const auto any = [&](const Hosts& hosts) { return script.sample(hosts, 1); };
  const double first = script.hold_usual_background();
  ask(first, sharers, true, 60, "first");

  const double start = first + 3;
  const double end = start + options.length.value_or(30);
  const double step = 1 / options.rate.value_or(5);
  for (size_t i = 0; start + i * step < end; ++i) {
    const double at = start + i * step;
    ask(at, any(newcomers), true, 0, "reader").hold = 10ms;
    ask(at + step / 4, any(sharers), true, 0, "second-reader").hold = 10ms;
    ask(at + step / 2, any(newcomers), false, 0, "refused");
    script.acquire(at + 3 * step / 4, any(sharers), {lease_name("new", i)}, 0, "lone").hold = 10ms;
  }

  ask(end + 1, {newcomers[0]}, false, 60, "writer").hold = 1s;
  script.add(end + 2, Action::kRelease, sharers).leases = {"base"};
  ask(end + 2.5, sharers, true, 60, "again");
  return end + 10;
}

// One host waits for a lease from each of the others, and a few of those are released.
double standby(Script& script) {
  const double start = script.hold_usual_background();
  const double length = script.options().length.value_or(60);
  Names names;
  for (HostNumber host = 1; host < script.hosts(); ++host) {
    names.push_back(lease_name("primary", host));
    script.acquire(0, {host}, {names.back()}, start, "primary");
  }
  script.acquire(start, {0}, names, length + kTail, "standby");
  for (const HostNumber index : script.sample(script.all_hosts(), 10)) {
    if (index == 0) continue;
    const double at = start + script.uniform(length / 6, length);
    script.add(at, Action::kRelease, {index}).leases = {names[index - 1]};
  }
  return start + length + 2 * kTail;
}

struct Generator {
  std::string_view name;
  double (*write)(Script&);
  uint32_t least_hosts;
  bool takes_trouble = false;
};

constexpr std::array<Generator, 18> kGenerators = {{
    {"stall", stall, 2, true},
    {"storm", storm, 2},
    {"boot", boot, 2, true},
    {"cold-start", cold_start, 1},
    {"churn", churn, 1, true},
    {"starts", starts, 1, true},
    {"hot", hot, 1, true},
    {"lone", lone, 1, true},
    {"handover", handover, 2, true},
    {"idle", idle, 1},
    {"election", election, 2},
    {"restart", restart, 2, true},
    {"base-image", base_image, 2},
    {"standby", standby, 2},
    {"sick-failover", write_sick_failover, 2, true},
    {"steady", write_steady, 1, true},
    {"starved", write_starved, 1},
    {"chaos", write_chaos, 2},
}};

Result<> check_counts(const GeneratorOptions& options, const Generator& generator) {
  constexpr uint32_t kMostLeases = 20'000'000;
  if (options.hosts < generator.least_hosts || options.hosts > kMaxHostIds) {
    return failure("{} needs from {} to {} hosts", generator.name, generator.least_hosts,
                   kMaxHostIds);
  }
  const uint32_t most_victims = options.hosts - (generator.write == boot ? 0 : 1);
  if (options.victims && (*options.victims < 1 || *options.victims > most_victims)) {
    return failure("victims must be from 1 to {}", most_victims);
  }
  if (options.names == 0U || options.racers == 0U)
    return failure("names and racers must be above 0");
  if (std::max({options.leases, options.names, options.victim_leases}) > kMostLeases) {
    return failure("there can be at most {} leases", kMostLeases);
  }
  if (options.densest) {
    const uint32_t leases = options.leases.value_or(kLeasesPerHost * options.hosts);
    if (generator.write == stall || !options.trouble.empty())
      return failure("stall and troubles need leases that are spread evenly");
    // Beyond that, some host could be left with none.
    const uint32_t mean = leases / options.hosts;
    const uint32_t most = std::max(mean, leases / 10);
    if (*options.densest < mean || *options.densest > most || mean < 10)
      return failure("densest must be from {} to {}, with at least 10 leases a host", mean, most);
  }
  if (std::max(options.pause_disk, options.slow_disk) >= options.disks) {
    return failure("disks are numbered from 0 to {}", options.disks - 1);
  }
  for (const std::string& word : options.without) {
    if (word != "together" && word != "restart" && std::ranges::count(kNames<Action>, word) == 0) {
      return failure("cannot leave out {}: name a kind of event, together or restart", quote(word));
    }
  }
  return {};
}

Result<> check_trouble(const GeneratorOptions& options, const Generator& generator) {
  if (options.trouble.empty()) return {};
  if (std::ranges::count(trouble_names(), options.trouble) == 0) {
    return failure("unknown trouble {}: use one of {}", quote(options.trouble),
                   fmt::join(trouble_names(), ", "));
  }
  if (!generator.takes_trouble) return failure("{} takes no trouble", generator.name);
  if (options.disks < kLeastDisksForTrouble) {
    return failure("a trouble needs at least {} disks", kLeastDisksForTrouble);
  }
  return {};
}

Result<> check_amounts(const GeneratorOptions& options) {
  constexpr double kMost = 1e6;
  constexpr double kMostEvents = 2e7;
  const std::array<std::pair<const char*, std::optional<double>>, 10> amounts = {{
      {"renew", options.renew},
      {"fence", options.fence},
      {"settle", options.settle},
      {"length", options.length},
      {"rate", options.rate},
      {"hold", options.hold},
      {"wait", options.wait},
      {"skew", options.skew},
      {"stall", options.stall},
      {"starved-ms", options.starved_ms},
  }};
  for (auto [name, amount] : amounts) {
    if (amount && !(*amount >= 0 && *amount <= kMost)) {
      return failure("{} must be from 0 to {:.0f}", name, kMost);
    }
  }
  if (options.rate == 0.0) return failure("rate must be above 0");
  if (options.rate.value_or(options.hosts) * options.length.value_or(30) > kMostEvents) {
    return failure("rate times length must be at most {:.0f} requests", kMostEvents);
  }
  if (options.renew.has_value() != options.fence.has_value()) {
    return failure("give both renew and fence, or neither");
  }
  return {};
}

// Through the parser, so that the two cannot disagree on what a valid cluster is.
Result<Cluster> cluster_for(const GeneratorOptions& options) {
  Cluster cluster{.hosts = options.hosts,
                  .disks = options.disks,
                  .seed = options.seed,
                  .disk = options.disk,
                  .queue = options.queue,
                  .profile = options.renew ? "" : options.timers};
  cluster.timers.renew = from_seconds(options.renew.value_or(0));
  cluster.timers.fence = from_seconds(options.fence.value_or(0));
  std::ostringstream text;
  write_workload({.cluster = cluster}, text);
  auto parsed = parse_workload(text.str());
  if (!parsed) return failure("the cluster is not valid: {}", parsed.error());
  return parsed->cluster;
}

}  // namespace

std::vector<std::string> generator_names() {
  std::vector<std::string> names;
  names.reserve(kGenerators.size());
  for (const Generator& generator : kGenerators) names.emplace_back(generator.name);
  return names;
}

Result<Workload> generate(std::string_view name, const GeneratorOptions& options) {
  const auto* generator = std::ranges::find(kGenerators, name, &Generator::name);
  if (generator == kGenerators.end()) {
    return failure("unknown workload {}: use one of {}", quote(name),
                   fmt::join(generator_names(), ", "));
  }
  return check_amounts(options)
      .and_then([&] { return check_counts(options, *generator); })
      .and_then([&] { return check_trouble(options, *generator); })
      .and_then([&] { return cluster_for(options); })
      .map([&](const Cluster& cluster) {
        Script script(options, cluster);
        const double duration = generator->write(script);
        return std::move(script).finish(duration);
      });
}

}  // namespace tenure::judge
