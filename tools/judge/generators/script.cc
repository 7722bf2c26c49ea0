#include "judge/generators/script.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tenure::judge {
namespace {

// Slow enough for ballots that read a sector per host for each lease.
constexpr double kSetupLeasesPerSecond = 500;
constexpr double kLeastSettle = 3;

}  // namespace

std::string lease_name(std::string_view prefix, size_t number) {
  return fmt::format("{}-{}", prefix, number);
}

std::vector<Names> deal(std::string_view prefix, size_t count, size_t hands) {
  std::vector<Names> dealt(std::min(hands, count));
  for (size_t i = 0; i < count && hands > 0; ++i) dealt[i % hands].push_back(lease_name(prefix, i));
  return dealt;
}

std::vector<double> zipf_weights(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t i = 0; i < count; ++i) weights[i] = std::pow(i + 1, -exponent);
  return weights;
}

Script::Script(const GeneratorOptions& options, Cluster cluster)
    : options_(options), cluster_(std::move(cluster)), random_(cluster_.seed) {}

double Script::uniform(double least, double most) {
  return std::uniform_real_distribution(least, most)(random_);
}

uint32_t Script::below(uint32_t count) {
  return std::uniform_int_distribution<uint32_t>(0, count - 1)(random_);
}

HostNumber Script::other_host(HostNumber host) { return (host + 1 + below(hosts() - 1)) % hosts(); }

Hosts Script::all_hosts() const {
  Hosts all(hosts());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

std::vector<DiskNumber> Script::all_disks() const {
  std::vector<DiskNumber> all(disks());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

Hosts Script::sample(Hosts from, size_t count) {
  count = std::min(count, from.size());
  for (size_t i = 0; i < count; ++i) std::swap(from[i], from[i + below(from.size() - i)]);
  return {from.begin(), from.begin() + count};
}

std::vector<double> Script::arrivals(double from, double length, double rate) {
  std::exponential_distribution gap(rate);
  std::vector<double> times;
  double at = from + gap(random_);
  while (at < from + length) {
    times.push_back(at);
    at += gap(random_);
  }
  return times;
}

Event& Script::add(double at, Action action, Hosts hosts) {
  return events_.emplace_back(Event{.line = static_cast<Line>(events_.size()),
                                    .at = from_seconds(at),
                                    .action = action,
                                    .hosts = std::move(hosts)});
}

Event& Script::acquire(double at, Hosts hosts, Names leases, double wait, std::string_view tag) {
  Event& event = add(at, Action::kAcquire, std::move(hosts));
  event.leases = std::move(leases);
  event.wait = from_seconds(wait);
  event.tag = tag;
  return event;
}

Event& Script::disk_event(double at, Action action, std::vector<DiskNumber> disks) {
  Event& event = add(at, action);
  event.disks = std::move(disks);
  return event;
}

void Script::errors(double at, double length, std::vector<DiskNumber> disks) {
  Event& cut = disk_event(at, Action::kCut, std::move(disks));
  cut.all_hosts = true;
  cut.mode = CutMode::kError;
  cut.length = from_seconds(length);
}

void Script::make_every_host_write(double at) {
  for (HostNumber host = 0; host < hosts(); ++host) {
    add(at, Action::kRelease, {host}).leases = {lease_name("vm", released_++)};
  }
}

double Script::settle_time(uint32_t leases) const {
  return options_.settle.value_or(std::max(kLeastSettle, leases / kSetupLeasesPerSecond));
}

std::vector<Names> Script::share_out(size_t count, size_t hands) const {
  if (!options_.densest || count == 0) return deal("vm", count, hands);
  // Bisects for the exponent that gives the first hand its share.
  std::vector<double> sums(hands);
  for (double low = 0, high = 64; high - low > 1e-9;) {
    const double middle = (low + high) / 2;
    const std::vector<double> weights = zipf_weights(hands, middle);
    std::partial_sum(weights.begin(), weights.end(), sums.begin());
    (count / sums.back() < *options_.densest ? low : high) = middle;
  }
  std::vector<Names> shares(hands);
  for (size_t hand = 0, dealt = 0; hand < hands; ++hand) {
    while (dealt < std::round(count * sums[hand] / sums.back()))
      shares[hand].push_back(lease_name("vm", dealt++));
  }
  std::ranges::shuffle(shares, std::mt19937_64(cluster_.seed));
  return shares;
}

double Script::hold_background(const Hosts& holders, uint32_t leases) {
  const double settle = settle_time(leases);
  std::vector<Names> shares = share_out(leases, holders.size());
  for (size_t i = 0; i < shares.size(); ++i) {
    // Spread over the first half, so that setting up is no overload test.
    const double at = settle / 2 * i / shares.size();
    acquire(at, {holders[i]}, std::move(shares[i]), settle, "setup");
  }
  return settle;
}

Workload Script::finish(double duration) && {
  Workload workload{.cluster = std::move(cluster_)};
  workload.cluster.duration = from_seconds(duration);
  workload.events.assign(std::move_iterator(events_.begin()), std::move_iterator(events_.end()));
  // Until now `line` is the order of adding, which breaks ties.
  std::ranges::sort(workload.events, {},
                    [](const Event& event) { return std::pair(event.at, event.line); });
  Line line = 1;
  for (Event& event : workload.events) event.line = ++line;
  return workload;
}

}  // namespace tenure::judge
