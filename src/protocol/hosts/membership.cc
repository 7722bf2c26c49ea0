#include "protocol/hosts/membership.h"

namespace tenure {
namespace {

constexpr Duration kSignOffPatience = 2s;

}  // namespace

Membership::Membership(Disks& disks, Roster& roster, Watchdog& watchdog, HostId id, Epoch epoch,
                       std::string host_name, Time armed)
    : disks_(disks),
      roster_(roster),
      watchdog_(watchdog),
      scheduler_(disks.scheduler()),
      id_(id),
      record_{.stamp = {epoch, 0}, .host_name = std::move(host_name)},
      date_(armed),
      mirror_(disks, {[this](Mirror::Version version) { return compose(version); },
                      [this](size_t place) { return may_write(place); }}) {}

bool Membership::may_write(size_t place) const {
  return !signed_off_ && live() && roster_.drained(id_)[place];
}

Task<bool> Membership::establish(Time deadline) {
  roster_.drain_for(id_, disks_.all());
  co_return co_await mirror_.await_majority(mirror_.touch(), deadline) && live();
}

Task<> Membership::keep_renewing() {
  const Timers& timers = disks_.timers();
  // The first interval is cut short at random, to spread out hosts that booted together.
  Time due = date_ + scheduler_.random_up_to(timers.renew);
  for (;;) {
    co_await scheduler_.sleep_until(due);
    const Time sent = scheduler_.now();
    ++record_.renewal;
    // An answer that comes after the expiry revives nothing.
    if (!co_await mirror_.await_majority(mirror_.touch(), expiry()) || !live()) break;
    date_ = sent;
    watchdog_.extend(date_ + timers.fence);
    scheduler_.log(LogLevel::kDebug, "renewal {} acknowledged", record_.renewal);
    due = date_ + timers.renew;
  }
}

Task<> Membership::sign_off() {
  record_.left = true;
  co_await mirror_.await_majority(mirror_.touch(), scheduler_.now() + kSignOffPatience);
  signed_off_ = true;
}

std::vector<Extent> Membership::compose(Mirror::Version version) {
  record_.stamp.version = version;
  ExtentBuilder out(disks_.cluster().id, disks_.layout().record(id_));
  encode_record(record_, out);
  return {out.finish()};
}

}  // namespace tenure
