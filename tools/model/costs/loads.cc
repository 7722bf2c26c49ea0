#include "model/costs/loads.h"

#include <array>

#include "model/costs/trial.h"

namespace tenure::model::costs {
namespace {

constexpr double kEndless = std::numeric_limits<double>::infinity();
constexpr Duration kPatience = 300s;
constexpr double kTolerableMs = 50;

double seconds_to_finish(Trial& trial) {
  return trial.finish(kPatience) ? to_seconds(trial.fleet().time.now().time_since_epoch())
                                 : kEndless;
}

double wait_ms(Trial& trial, double quantile) {
  return trial.finish(kPatience) ? trial.wait_ms(quantile) : kEndless;
}

std::vector<Name> new_names(Trial& trial, int count) {
  std::vector<Name> names(count);
  std::ranges::generate(names, [&] { return trial.new_name(); });
  return names;
}

// Each is still in the pages of one of the first `dead` hosts.
std::vector<Name> lost_names(Trial& trial, int count, int dead) {
  std::vector<Name> names = new_names(trial, count);
  Fleet& fleet = trial.fleet();
  for (Name& name : names) name.shown_in.set(fleet.hosts[fleet.time.below(dead)].group);
  return names;
}

double lone_wait(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  trial.start(trial.churn(5, 40s));
  return wait_ms(trial, 0.5);
}

// Without the pulses.
template <double (Array::*kCounter)() const>
double lone_cost(const Shape& shape, const Design& design) {
  constexpr int kAcquires = 500;
  Trial trial(shape, design);
  trial.fleet().tasks.cancel();
  for (int done = 0; done < kAcquires; ++done) {
    Host& host = trial.busy_host();
    trial.start(trial.acquire_and_release(host, trial.new_name()));
    trial.finish(kPatience);
  }
  return (trial.fleet().array.*kCounter)() / kAcquires;
}

double highest_rate(const Shape& shape, const Design& design) {
  constexpr Duration kLength = 4s;
  double low = 1;
  for (double high = 30'000; high > 1.03 * low;) {
    const double rate = std::sqrt(low * high);
    Trial trial(shape, design);
    trial.start(trial.churn(rate, kLength));
    (trial.finish(kLength + 1s) && trial.wait_ms(0.99) < kTolerableMs ? low : high) = rate;
  }
  return low;
}

double churn_wait(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  trial.start(trial.churn(shape.rate, 10s));
  return wait_ms(trial, 0.99);
}

double churn_kib(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  trial.start(trial.churn(shape.rate, 10s));
  return trial.finish(kPatience) ? trial.fleet().array.kib() / (10 * shape.rate) : kEndless;
}

// So many other hosts stand in line for it.
Task<> pass_around(Trial& trial, int index, int waiters) {
  Fleet& fleet = trial.fleet();
  Name name = trial.new_name();
  name.hot = uint64_t{1} << index;
  name.reads_entry = waiters > 0;
  for (int waiter = 0; waiter < waiters; ++waiter)
    name.shown_in.set(fleet.hosts[fleet.time.below(fleet.shape.hosts)].group);
  for (int turn = 0; turn < 200; ++turn)
    co_await trial.acquire_and_release(trial.busy_host(), name);
}

template <int kWaiters>
double hot_wait(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  for (int index = 0; index < 20; ++index) trial.start(pass_around(trial, index, kWaiters));
  return wait_ms(trial, 0.5);
}

double batch_wait(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  for (int batch = 0; batch < 20; ++batch) {
    Host& host = trial.busy_host();
    trial.start(trial.acquire(host, new_names(trial, 150)));
    trial.finish(kPatience);
  }
  return trial.wait_ms(0.5);
}

// The first hosts have died, and each one's leases go to another.
double failover(const Shape& shape, const Design& design, int dead) {
  Trial trial(shape, design);
  std::vector<Host>& hosts = trial.fleet().hosts;
  for (int index = 0; index < dead; ++index) {
    std::vector<Name> names = new_names(trial, hosts[index].leases);
    for (Name& name : names) {
      name.shown_in.set(hosts[index].group);
      name.reads_entry = true;
    }
    trial.start(trial.acquire(hosts[dead + index], std::move(names)));
  }
  return seconds_to_finish(trial);
}

Task<> acquire_later(Trial& trial, Duration delay, Host& host, std::vector<Name> names) {
  co_await trial.fleet().time.sleep(delay);
  co_await trial.acquire(host, std::move(names));
}

template <int kSpreadMs, bool kLost>
double cold_start(const Shape& shape, const Design& design) {
  Trial trial(shape, design);
  for (Host& host : trial.fleet().hosts) {
    const Duration delay = trial.fleet().time.scheduler().random_up_to(kSpreadMs * 1ms);
    trial.start(acquire_later(
        trial, delay, host,
        kLost ? lost_names(trial, host.leases, shape.hosts) : new_names(trial, host.leases)));
  }
  return seconds_to_finish(trial);
}

// Goes on at the usual rate, until the waits of a whole second are tolerable.
Task<> recover(Trial& trial, Duration trouble, double rate) {
  co_await trial.churn(rate, trouble);
  do {
    trial.forget_waits();
    co_await trial.churn(trial.fleet().shape.rate, 1s);
  } while (trial.wait_ms(0.99) > kTolerableMs);
}

template <bool kStalls>
double recovery(const Shape& shape, const Design& design) {
  const Duration trouble = kStalls ? 30s : 10s;
  Trial trial(shape, design);
  if (kStalls) trial.fleet().array.stall(trouble);
  trial.start(recover(trial, trouble, kStalls ? shape.rate : 3 * highest_rate(shape, design)));
  if (!trial.finish(trouble + 60s)) return kEndless;
  return to_seconds(trial.fleet().time.now().time_since_epoch() - trouble - 1s);
}

constexpr std::array kLoads{
    Load{"lone", "ms, p50", lone_wait},
    Load{"lone-requests", "with the release", lone_cost<&Array::requests>},
    Load{"lone-kib", "read and written", lone_cost<&Array::kib>},
    Load{"rate", "a second, p99 < 50 ms", highest_rate},
    Load{"churn", "ms, p99 at the rate", churn_wait},
    Load{"churn-kib", "each, at the rate", churn_kib},
    Load{"hot", "ms, p50", hot_wait<0>},
    Load{"hot-line", "ms, p50, 20 waiters", hot_wait<20>},
    Load{"batch", "ms for 150", batch_wait},
    Load{"one-dead", "s", [](const Shape& s, const Design& d) { return failover(s, d, 1); }},
    Load{"40-dead", "s", [](const Shape& s, const Design& d) { return failover(s, d, 40); }},
    Load{"half-dead", "s",
         [](const Shape& s, const Design& d) { return failover(s, d, s.hosts / 2); }},
    Load{"cold", "s", cold_start<0, false>},
    Load{"cold-spread", "s, asked over 1 s", cold_start<1000, false>},
    Load{"cold-lost", "s, from dead holders", cold_start<0, true>},
    Load{"overload", "s to recover", recovery<false>},
    Load{"stall", "s to recover", recovery<true>}};

}  // namespace

std::span<const Load> loads() { return kLoads; }

}  // namespace tenure::model::costs
