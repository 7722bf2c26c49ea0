#include "model/costs/trial.h"

namespace tenure::model::costs {

Trial::Trial(const Shape& shape, const Design& design) : design_(design), fleet_(shape) {
  double sum = 0;
  for (int rank = 1; rank <= shape.hosts; ++rank) weights_.push_back(sum += std::pow(rank, -0.8));
}

Host& Trial::busy_host() {
  const auto drawn = std::ranges::lower_bound(weights_, fleet_.time.uniform() * weights_.back());
  return fleet_.hosts[drawn - weights_.begin()];
}

Task<> Trial::acquire(Host& host, std::vector<Name> names) {
  const Time asked = fleet_.time.now();
  Signal granted(fleet_.time.scheduler());
  names.back().on_grant = [&] { granted.notify(); };
  std::ranges::move(names, std::back_inserter(host.wanted));
  if (!host.busy) fleet_.tasks.spawn(run_rounds(host));
  co_await granted.wait();
  waits_.push_back(fleet_.time.now() - asked);
}

Task<> Trial::run_rounds(Host& host) {
  for (host.busy = true; !host.wanted.empty();) {
    const std::vector<Name> names = std::exchange(host.wanted, {});
    size_t entries = 0;
    for (const Name& name : names) {
      fleet_.cell(name.row, host.group).hot |= name.hot;
      entries += name.reads_entry;
    }
    co_await design_.round(fleet_, host, names);
    if (entries > 0) co_await host.port.run(Requests(1, {area_sectors(entries)}));
    for (const Name& name : names) {
      if (name.on_grant) name.on_grant();
    }
    fleet_.array.submit({area_sectors(names.size())});  // The entries are marked as held.
    if (fleet_.shape.eager) fleet_.array.submit({});
  }
  host.busy = false;
}

Task<> Trial::acquire_and_release(Host& host, Name name) {
  co_await acquire(host, std::vector(1, name));
  co_await fleet_.time.sleep(10ms);
  fleet_.cell(name.row, host.group).hot &= ~name.hot;
  for (int writes = fleet_.shape.eager ? 3 : 1; writes > 0; --writes) fleet_.array.submit({});
}

Task<> Trial::churn(double rate, Duration length) {
  for (const Time end = fleet_.time.now() + length; fleet_.time.now() < end;) {
    co_await fleet_.time.sleep(fleet_.time.about(from_seconds(1 / rate)));
    Host& host = busy_host();
    start(acquire_and_release(host, new_name()));
  }
}

void Trial::start(Task<> work) { fleet_.tasks.spawn(count(std::move(work))); }

Task<> Trial::count(Task<> work) {
  ++unfinished_;
  co_await work;
  --unfinished_;
}

bool Trial::finish(Duration most) {
  return fleet_.time.run_until([this] { return unfinished_ == 0; }, most);
}

double Trial::wait_ms(double quantile) {
  if (waits_.empty()) return std::numeric_limits<double>::infinity();
  std::ranges::sort(waits_);
  return 1000 * to_seconds(waits_[quantile * (waits_.size() - 1)]);
}

}  // namespace tenure::model::costs
