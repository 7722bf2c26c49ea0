#include "protocol/trust/comparer.h"

#include "base/backoff.h"

namespace tenure {
namespace {

constexpr Duration kTimeToPost = 100ms;
constexpr int kLatenciesForAComparison = 20;
// Two such blocks keep the window of a slow disk full.
constexpr HostId kIdsPerBlock = 57;
constexpr int kBlocksAtOnce = 2;
constexpr uint32_t kLongestStep = 64;

// The disks whose board tells of those epochs and generations. `notices` begins with ID 1.
DiskSet boards_showing(const Reading& board, const Layout& layout,
                       const std::vector<Notice>& notices) {
  DiskSet disks = board.answered();
  for (HostId id = 1; id <= notices.size(); ++id) {
    const SectorNo page = layout.notice_page(id);
    disks &= board.intact(page);
    for (const size_t place : places_in(disks)) {
      const Notice shown =
          decode_notices(board.copy(place, page))[Layout::place_in_notice_page(id)];
      const Notice& known = notices[id - 1];
      disks[place] = shown.claimed >= known.claimed && shown.highest >= known.highest;
    }
  }
  return disks;
}

}  // namespace

Comparer::Comparer(Disks& disks, Roster& roster, Compare compare)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()), compare_(std::move(compare)) {
  tasks_.spawn(stand_by());
}

uint32_t Comparer::count(DiskSet reached) const {
  return roster_.board().marks().compared[reached.to_ulong()];
}

// A host that reaches every disk may put its own audit off, or give up on a slow disk.
bool Comparer::is_needed(DiskSet reached) const {
  if (disks_.answering() != reached || !disks_.is_majority(reached)) return false;
  return !disks_.has_all_in_use(reached) ||
         (roster_.board().has_joined() && disks_.audited(true) != reached);
}

bool Comparer::is_overdue(const Job& job) const {
  return job.comparing_since <
         scheduler_.now() - period() - kLatenciesForAComparison * disks_.latency();
}

Task<> Comparer::stand_by() {
  co_await scheduler_.sleep(scheduler_.random_up_to(period()));
  for (Marks marks;; marks = roster_.board().marks()) {
    const Duration patience = period() + std::min(3 * disks_.latency(), period());
    co_await scheduler_.sleep(patience);
    const DiskSet reached = disks_.answering();
    if (!is_needed(reached)) continue;
    const uint32_t before = marks.compared[reached.to_ulong()];
    if (co_await has_risen(reached, before, From::kOne)) continue;
    co_await scheduler_.sleep(stagger(scheduler_, roster_.live_ids().size(), patience));
    if (co_await has_risen(reached, before, From::kOne)) continue;
    // A host that cannot do the job must not keep the others from it.
    if (!co_await do_the_job(reached)) co_await scheduler_.sleep(3 * period());
  }
}

Task<bool> Comparer::has_risen(DiskSet reached, uint32_t before, From from) {
  if (count(reached) == before) co_await roster_.read({disks_.layout().marks()}, from);
  co_return count(reached) != before;
}

// Several hosts may start together. Each stops on seeing a count above its own, so the one that
// posted the highest goes on. Returns false if a comparison failed.
Task<bool> Comparer::do_the_job(DiskSet reached) {
  Job job;
  Tasks comparing;
  comparing.spawn(compare_until_it_fails(reached, job));
  for (;;) {
    // Another host may do better. This one goes on, or on crowded disks none would ever finish.
    while (is_overdue(job) && is_needed(reached)) co_await scheduler_.sleep(period() / 4);
    Marks marks = roster_.board().marks();
    // With equal steps, hosts that began together could tie for minutes.
    const uint32_t step = 1 + roster_.clock().at(scheduler_.now()) % kLongestStep;
    const uint32_t own = marks.compared[reached.to_ulong()] += step;
    roster_.board().post(marks);
    co_await scheduler_.sleep(period() / 4 + scheduler_.random_up_to(period() / 2));
    const bool has_company = co_await has_risen(reached, own, From::kSettled);
    if (job.failed || has_company || !is_needed(reached)) co_return !job.failed;
  }
}

Task<> Comparer::let_posts_land() { co_await scheduler_.sleep(kTimeToPost + 4 * disks_.latency()); }

// On a slow disk one comparison takes most of the time that blind trust waits. So the next follows
// at once, while the posts are checked.
Task<> Comparer::compare_until_it_fails(DiskSet reached, Job& job) {
  // The first count must not queue behind the reads, or many more hosts would begin.
  co_await let_posts_land();
  for (Tasks checks; !job.failed;) {
    const Time began = job.comparing_since = scheduler_.now();
    const DiskSet compared = co_await disks_.in_a_hurry(compare_every_block());
    job.comparing_since = kNever;
    if ((reached & ~compared).any()) job.failed = true;
    if (!std::exchange(job.checking, true)) checks.spawn(check_posts(job, {compared, began}));
    co_await scheduler_.sleep(std::max(began + period() - scheduler_.now(), 0us));
  }
}

Task<DiskSet> Comparer::compare_every_block() {
  HostId next = 1;
  DiskSet compared = disks_.all();
  int busy = kBlocksAtOnce;
  Signal ended(scheduler_);
  const auto take_blocks = [&]() -> Task<> {
    while (next <= roster_.size()) {
      const HostId first = std::exchange(next, next + kIdsPerBlock);
      const DiskSet read = co_await compare_(first, std::min<HostId>(next - 1, roster_.size()));
      compared &= read;
    }
    --busy;
    ended.notify();
  };
  Tasks readers;
  for (int i = 0; i < kBlocksAtOnce; ++i) readers.spawn(take_blocks());
  co_await ended.until([&] { return busy == 0; });
  co_return compared;
}

// What the next comparison posts meanwhile need not have landed.
Task<> Comparer::check_posts(Job& job, Posted comparison) {
  std::ignore = scheduler_.check(comparison.began >= last_posted_.began,
                                 "comparisons are posted in the order in which they began");
  std::vector<Notice> known;
  for (HostId id = 1; id <= roster_.size(); ++id) known.push_back(roster_.board()[id]);
  co_await let_posts_land();
  const Reading board = co_await roster_.read(disks_.layout().board(), {From::kAll, Lane::kUrgent});
  roster_.board().mend();
  if (!disks_.is_majority(boards_showing(board, disks_.layout(), known))) {
    job.failed = true;
  } else {
    last_posted_ = comparison;
  }
  job.checking = false;
}

}  // namespace tenure
