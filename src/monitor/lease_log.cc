#include "monitor/lease_log.h"

#include <array>
#include <utility>

#include "base/in_quotes.h"

namespace tenure::monitor {
namespace {

std::string describe(const LeaseLog::Grant& grant) {
  return grant.shown_as.empty() ? in_quotes(grant.lease) : grant.shown_as;
}

}  // namespace

LeaseLog::LeaseLog(Scheduler& scheduler) : scheduler_(scheduler) { tasks_.spawn(catch_up()); }

void LeaseLog::began(Grant grant) {
  std::pair key(grant.lease, grant.pid);
  Holding& holding =
      holdings_.emplace(std::move(key), Holding{std::move(grant), scheduler_.now()})->second;
  if (unlogged_.empty() && allowance_.take(holding.since)) return log_grant(holding);
  holding.unlogged = unlogged_.insert(unlogged_.end(), &holding);
  behind_.notify();
}

void LeaseLog::ended(const std::string& lease, int pid, Ending ending) {
  const auto found = holdings_.find({lease, pid});
  if (found == holdings_.end()) return;
  const Holding& holding = found->second;
  if (holding.unlogged) {
    unlogged_.erase(*holding.unlogged);
    ++never_logged_;
  } else {
    constexpr std::array kVerbs{"released", "offered", "abandoned"};
    std::string line =
        fmt::format("{} {}, generation {}, by process {}, after {:.3f} s",
                    kVerbs.at(static_cast<size_t>(ending)), describe(holding.grant),
                    holding.grant.generation, pid, to_seconds(scheduler_.now() - holding.since));
    if (ending == Ending::kReleased) {
      releases_[lease] = std::move(line);
    } else {
      scheduler_.log(LogLevel::kInfo, "{}", line);
    }
  }
  holdings_.erase(found);
}

std::function<void()> LeaseLog::log_release_before(const std::string& lease,
                                                   std::function<void()> done) {
  auto release = releases_.extract(lease);
  if (!release) return done;
  return [this, line = std::move(release.mapped()), done = std::move(done)] {
    scheduler_.log(LogLevel::kInfo, "{}", line);
    done();
  };
}

void LeaseLog::log_grant(const Holding& holding) {
  const Grant& grant = holding.grant;
  const double ago = to_seconds(scheduler_.now() - holding.since);
  scheduler_.log(LogLevel::kInfo, "{} {}, generation {}, {} process {} of user {}{}{}",
                 grant.resumed ? "kept" : "granted", describe(grant), grant.generation,
                 grant.resumed ? "for" : "to", grant.pid, grant.uid, grant.shared ? ", shared" : "",
                 holding.unlogged ? fmt::format(", {:.3f} s ago", ago) : "");
}

Task<> LeaseLog::catch_up() {
  for (;;) {
    co_await behind_.until([this] { return !unlogged_.empty() || never_logged_ > 0; });
    co_await scheduler_.sleep(1s);
    for (; !unlogged_.empty() && allowance_.take(scheduler_.now()); unlogged_.pop_front()) {
      log_grant(*unlogged_.front());
      unlogged_.front()->unlogged.reset();
    }
    if (never_logged_ == 0) continue;
    scheduler_.log(LogLevel::kInfo, "skipped {} short holdings in a flood of grants",
                   std::exchange(never_logged_, 0));
  }
}

}  // namespace tenure::monitor
