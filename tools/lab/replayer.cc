#include "lab/replayer.h"

namespace tenure::lab {
namespace {

// After this long on events, the watchdog devices get a turn.
constexpr Duration kSlice = 2ms;

}  // namespace

void Replayer::begin(Done finish) {
  finish_ = std::move(finish);
  issue_due_events();
  show_progress(std::max(*bench_.time_zero, now()));
}

void Replayer::issue_due_events() {
  if (ended_) return;
  const Duration zero = *bench_.time_zero;
  const Duration duration = workload_.cluster.duration;
  const Duration slice_end = now() + kSlice;
  for (; next_ < workload_.events.size() && workload_.events[next_].at <= duration; ++next_) {
    const judge::Event& event = workload_.events[next_];
    const Duration due = zero + event.at;
    const Duration t = now();
    if (due > t || t > slice_end) return resume_at(due);
    worst_lag_ = std::max(worst_lag_, t - due);
    cluster_.apply(event, due, [] {});
  }
  set_timer(timer_, zero + duration, [this] {
    bench_.say("the run is over; no event was issued more than {:.1f} ms late",
               to_seconds(worst_lag_) * 1000);
    finish_();
  });
}

// An idle processor is slow to wake, and that would count in a lone request's wait.
void Replayer::resume_at(Duration due) {
  const Duration head_start = due - now() > 2ms ? 200us : 0us;
  set_timer(timer_, due - head_start, [this, due] {
    while (now() < due) {
    }
    issue_due_events();
  });
}

void Replayer::show_progress(Duration last) {
  run_at(bench_.io, last + 10s, [this, last] {
    if (ended_) return;
    bench_.say("of {} s: {} of {} events issued, {} hosts joined",
               to_seconds(workload_.cluster.duration), next_, workload_.events.size(),
               cluster_.hosts_joined());
    show_progress(last + 10s);
  });
}

Cluster::Options needs_of(const judge::Workload& workload) {
  Cluster::Options options;
  for (const judge::Event& event : workload.events) {
    if (!event.after_renewal) continue;
    options.watched.insert(event.hosts.begin(), event.hosts.end());
    if (event.all_hosts) options.watch_all = true;
  }
  return options;
}

}  // namespace tenure::lab
