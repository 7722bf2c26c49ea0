#include "lab/replay.h"

#include "judge/commands.h"
#include "lab/session.h"

namespace tenure::lab {
namespace {

// Issues each event at its time, whatever became of the earlier ones.
class Replayer final : public Driver {
 public:
  Replayer(Bench& bench, Cluster& cluster, const judge::Workload& workload)
      : bench_(bench), cluster_(cluster), workload_(workload) {}

  void begin(Done finish) override {
    finish_ = std::move(finish);
    issue_due_events();
    show_progress(*bench_.time_zero);
  }

  void end() override { ended_ = true; }

 private:
  // After this long on events, the watchdog devices get a turn.
  static constexpr Duration kSlice = 2ms;

  void issue_due_events() {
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
  void resume_at(Duration due) {
    const Duration head_start = due - now() > 2ms ? 200us : 0us;
    set_timer(timer_, due - head_start, [this, due] {
      while (now() < due) {
      }
      issue_due_events();
    });
  }

  void show_progress(Duration last) {
    run_at(bench_.io, last + 10s, [this, last] {
      if (ended_) return;
      bench_.say("of {} s: {} of {} events issued, {} hosts joined",
                 to_seconds(workload_.cluster.duration), next_, workload_.events.size(),
                 cluster_.hosts_joined());
      show_progress(last + 10s);
    });
  }

  Bench& bench_;
  Cluster& cluster_;
  const judge::Workload& workload_;
  asio::steady_timer timer_{bench_.io};
  Done finish_;
  size_t next_ = 0;
  Duration worst_lag_{};
  bool ended_ = false;
};

Cluster::Options needs_of(const judge::Workload& workload) {
  Cluster::Options options;

  for (const judge::Event& event : workload.events) {
    if (!event.after_renewal) continue;
    options.watched.insert(event.hosts.begin(), event.hosts.end());
    if (event.all_hosts) options.watch_all = true;
  }

  return options;
}

}  // namespace

int replay(const std::filesystem::path& workload_file, const std::filesystem::path& out,
           Storage storage, bool sync) {
  const auto workload = judge::read_workload(workload_file);
  if (!workload) throw std::runtime_error(workload.error());
  for (const judge::Event& event : workload->events) {
    const auto supported = check_playable(event, storage);
    if (!supported) {
      throw std::runtime_error(
          fmt::format("{}: line {}: {}", workload_file.string(), event.line, supported.error()));
    }
  }
  const std::filesystem::path folder = absolute(out);
  Session session{.out = folder, .storage = storage, .options = needs_of(*workload)};
  session.options.sync = sync;
  session.make_driver = [&](Bench& bench, Cluster& cluster) {
    return std::make_unique<Replayer>(bench, cluster, *workload);
  };
  run_session(workload->cluster, std::move(session));
  return judge::judge_run(*workload, folder);
}

}  // namespace tenure::lab
