#include "protocol/io/disks.h"

#include <algorithm>

#include "protocol/io/lag_limit.h"

namespace tenure {
namespace {

constexpr Duration kWritePatience = 500ms;
constexpr Duration kTimeToReach = 10s;
constexpr Duration kLatencyOfSlowDisks = 600ms;
constexpr Duration kPromptLatency = 10ms;
constexpr int kFarIfSlowerBy = 4;

// It never connects, so it is sent nothing.
class UnlistedDisk : public Disk {
 public:
  void read(SectorNo, uint32_t, std::function<void(Result<Buffer>)>) override {}
  void write(SectorNo, Buffer, std::function<void(Result<>)>) override {}
  void abort() override {}
  uint64_t connection() const override { return 0; }
  void on_connection_change(std::function<void()>) override {}
  SectorNo size() const override { return 0; }
  std::string address() const override { return ""; }
  std::string connection_error() const override { return "this host has no address for it"; }
};

}  // namespace

Disks::Disks(Scheduler& scheduler, const std::vector<Disk*>& disks, DiskAt disk_at)
    : scheduler_(scheduler), disk_at_(std::move(disk_at)), all_(first_places(disks.size())) {
  for (Disk* disk : disks) links_.emplace_back(scheduler, *disk, links_.size(), changed_);
}

void Disks::link_up(DiskSet places) {
  static UnlistedDisk unlisted;
  while ((places >> size()).any()) {
    const size_t place = size();
    Link& link =
        links_.emplace_back(scheduler_, disk_at_ ? disk_at_(place) : unlisted, place, changed_);
    if (demands_identities_) link.demand_identity();
    linked_.notify();
    if (!identified()) {
      all_.set(place);
      continue;
    }
    link.expect(cluster_);
    link.follow(step_);
    link.keep_pace_with(timers_);
    link.outlast(deepest_queue_);
    link.queue().set_hurried(hurries_ > 0);
    link.set_armed(links_.front().is_armed());
    link.standing().withhold_trust(withholds_trust_);
  }
}

void Disks::seat() {
  all_ = step_.all(cluster_.disks);
  link_up(all_);
  for (Link& link : links_) link.follow(step_);
}

void Disks::expect(const Cluster& cluster, const Step& step) {
  step_ = step;
  stepped_at_ = step.is_taken() ? scheduler_.now() : kLongAgo;
  cluster_ = cluster;
  timers_ = cluster.timers;
  header_limit_ = cluster.fence_limit();
  deepest_queue_ = cluster.queue_bound;
  for (Link& link : links_) link.expect(cluster_);
  seat();
}

void Disks::note_queue(uint32_t depth) {
  depth = std::min(depth, kMostQueueBound);
  if (depth <= deepest_queue_ || !scheduler_.defends("grown-queues-are-outlasted")) return;
  deepest_queue_ = depth;
  for (Link& link : links_) link.outlast(depth);
  scheduler_.log(LogLevel::kWarning,
                 "a host's queues have outgrown the bound of {}, so drain checks now outlast {} "
                 "writes",
                 cluster_.queue_bound, depth);
}

void Disks::adopt(const TimerSetting& setting) {
  setting_ = setting;
  timers_ = setting.applied_to(cluster_.timers);
  for (Link& link : links_) link.keep_pace_with(timers_);
}

void Disks::adopt(const Step& step) {
  if (!scheduler_.check(step.follows(step_) && step.fits(cluster_.disks),
                        "steps fit, and only go forward"))
    return;
  const DiskSet before = in_use();
  const DiskSet had_places = all();
  const Step last = std::exchange(step_, step);
  stepped_at_ = scheduler_.now();
  seat();
  for (const size_t place : places_in(all() | had_places)) {
    constexpr std::array kWords{"votes again", "is on standby, and does not vote", "is voted out"};
    const char* news = kWords[static_cast<size_t>(step.vote(place))];
    if (last.moving[place] && !last.leaving && step.voting(cluster_.disks)[place]) news = "votes";
    if (all()[place] != had_places[place]) {
      news = had_places[place] ? "has left the cluster" : "has joined the cluster";
    } else if (step.vote(place) == last.vote(place)) {
      continue;
    }
    scheduler_.log(LogLevel::kWarning, "disk {} {}", place, news);
  }
  if (step.is_joint() != last.is_joint() ||
      step.side(cluster_.disks) != last.side(cluster_.disks)) {
    reseated_at_ = scheduler_.now();
    ++reseatings_;
    // A voucher says that each host's pages are on a majority, and that is now another.
    for (Link& link : links_) link.standing().doubt_the_cache();
  }
  note_change_of_use(before);
}

void Disks::set_counted_by_peers(DiskSet disks) {
  const DiskSet before = in_use();
  counted_by_peers_ = disks;
  if (in_use() != before) note_change_of_use(before);
}

void Disks::note_change_of_use(DiskSet before) {
  if ((before & ~in_use()).any()) went_out_at_ = scheduler_.now();
  changed_.notify();
}

Span Disks::longest_span() const {
  const bool may_be_any = is_unvouched_ && scheduler_.defends("newcomers-outlast-the-limit");
  return at_least_a_claims(std::max<Duration>(setting_.awaited, may_be_any ? awaited_limit() : 0s));
}

Span Disks::at_least_a_claims(Duration fence) const {
  const Span claim = claim_span();
  return fence > claim.fence ? Span{fence - 2s, fence} : claim;
}

DiskSet Disks::usable() const {
  return where([this](size_t d) { return links_[d].session() != 0; });
}

DiskSet Disks::answering() const {
  return usable() & where([this](size_t d) { return !links_[d].trouble(); });
}

DiskSet Disks::taking_writes() const {
  return answering() &
         where([this](size_t d) { return !links_[d].fault().value_or(Fault()).disables; });
}

// One that is far slower than the rest is passed over as usual.
bool Disks::are_all_behind() const {
  const Time lately = scheduler_.now() - timers_.fence;
  const DiskSet behind = where([&](size_t d) {
    return links_[d].queue().was_slow_lately() || links_[d].queue().was_crowded_after(lately);
  });
  if (!is_majority(behind) || !scheduler_.defends("an-overload-is-no-missing-disk")) return false;
  // It was a stall, which is over. But while the fleet gives way, crowded disks are quick too.
  if (latency() < kPromptLatency && !links_[0].queue().is_takeover_announced()) return false;
  const Duration far = kFarIfSlowerBy * std::max(latency(), Link::kLongestLag / 2);
  return has_all_in_use(taking_writes() &
                        where([&](size_t d) { return links_[d].latency() < far; }));
}

DiskSet Disks::keeping_up() const {
  // A ballot that went without the new disks would have to run again if it met the joint step.
  const DiskSet soon = step_.waiting().any() ? step_.waiting() & trusted() : DiskSet();
  const DiskSet up = (are_all_behind() ? in_use() : DiskSet()) |
                     ((in_use() | soon) & where([this](size_t d) { return links_[d].keeps_up(); }));
  return leave() ? up & (leave_.needed | ~laggards_) : up;
}

std::optional<Disks::Leave> Disks::leave() const {
  if (scheduler_.now() < leave_.from || scheduler_.now() >= leave_.until) return std::nullopt;
  const DiskSet sound =
      where([this](size_t d) { return links_[d].keeps_up(); }) & trusted() & taking_writes();
  return (leave_.needed & ~sound).none() ? std::optional(leave_) : std::nullopt;
}

DiskSet Disks::soon_passed_over() const {
  const bool is_soon = scheduler_.now() < std::min(leave_.from, leave_.until);
  return is_soon ? in_use() & ~leave_.needed : DiskSet();
}

Task<> Disks::await_the_rest(std::function<bool()> done, Time since) {
  for (LagLimit limit(scheduler_, since, longest_lag()); !done();) {
    const Time now = scheduler_.now();
    const Time end = limit.end(now);
    if (now >= end) co_return;
    co_await changed_.wait(end);
  }
}

void Disks::set_leave(Leave leave) {
  const DiskSet before = keeping_up();
  leave_ = leave;
  if (keeping_up() == before) return;
  scheduler_.reached("disks: leave to pass over a laggard began or ended");
  changed_.notify();
}

DiskSet Disks::trusted() const {
  return later().any() ? DiskSet() : where([this](size_t d) { return links_[d].trusted(); });
}

// A blind audit may have missed a dead holder, for whom only a blind host drains.
bool Disks::takes(Voucher of_a_cache) const {
  if (of_a_cache != Voucher::kBlind) return of_a_cache == Voucher::kFull;
  return blind_since() != kLongAgo || !scheduler_.defends("blind-cache-is-for-the-blind");
}

DiskSet Disks::cached() const {
  if (!scheduler_.defends("cache-needs-voucher")) return trusted();
  return trusted() &
         where([this](size_t d) { return takes(links_[d].standing().cache_voucher().word); });
}

DiskSet Disks::vouched_for(bool fully) const {
  const auto least = fully ? Voucher::kFull : Voucher::kBlind;
  return where([&](size_t d) { return links_[d].standing().voucher() >= least; });
}

DiskSet Disks::audited(bool fully) const {
  return where([&](size_t d) {
    return links_[d].standing().audited() && !(fully && links_[d].standing().is_blind());
  });
}

void Disks::put_off_audit(bool puts_off) {
  puts_off_audit_ = puts_off;
  changed_.notify();
}

// A second connection may follow a restore, which only an audit looks into.
bool Disks::may_do_without_audit() const {
  const DiskSet unsound = where(
      [this](size_t d) { return links_[d].session() > 1 || links_[d].standing().in_doubt(); });
  return puts_off_audit_ && unsound.none() && later().none();
}

bool Disks::counts_without_audit() const {
  const DiskSet connected = where([this](size_t d) { return links_[d].session() != 0; });
  return may_do_without_audit() && is_everything(connected & answering());
}

// An audit would have to wait for that disk too, and a whole crowd's audits keep the others silent.
Task<bool> Disks::outwait_a_late_disk() {
  const auto is_over = [this] {
    return counts_without_audit() || !may_do_without_audit() || is_majority(trusted());
  };
  if (scheduler().defends("a-crowd-outwaits-a-late-disk"))
    co_await changed().until(is_over, scheduler().now() + timers().fence / 2);
  co_return counts_without_audit();
}

DiskSet Disks::later() const {
  return where([this](size_t d) { return links_[d].is_later(); });
}

Time Disks::blind_since() const {
  Time latest = kLongAgo;
  for (size_t place = 0; place < size(); ++place) {
    if (in_use()[place]) latest = std::max(latest, links_[place].standing().blind_since());
  }
  return latest;
}

DiskSet Disks::closed() const {
  return later() |
         where([this](size_t d) { return links_[d].label().state != Label::State::kOpen; });
}

DiskSet Disks::settled(Time time) const {
  const Time long_ago = time - longest_span().fence_with_drift();
  return where([&](size_t d) {
    return links_[d].session_began() <= long_ago && !links_[d].standing().in_doubt();
  });
}

DiskSet Disks::settled_for_peers(Time time) const {
  return where([&](size_t d) {
    const Standing& standing = links_[d].standing();
    return standing.settled_for_a_peer(longest_span().fence) <= time && !standing.in_doubt();
  });
}

DiskSet Disks::blank() const {
  return where([this](size_t d) { return links_[d].label().kind == Label::Kind::kBlank; });
}

// One restored disk is unshared too, but never a majority.
DiskSet Disks::deserted() const {
  const DiskSet unshared = where([this](size_t d) { return links_[d].unshared(); });
  const DiskSet known = disowned() | deserted_before_;
  if (!could_be_a_majority(unshared)) return known;
  return known |
         (unshared & where([this](size_t d) { return !links_[d].standing().split().has_company; }));
}

void Disks::set_deserted_before(DiskSet disks) {
  deserted_before_ = disks;
  changed_.notify();
}

DiskSet Disks::yielding() const {
  return where([this](size_t d) { return links_[d].queue().yields(); });
}

DiskSet Disks::slow() const {
  return where([this](size_t d) { return links_[d].queue().is_slow(); });
}

DiskSet Disks::slow_for_long() const {
  constexpr Duration kLongestBurst = 30s;
  const Time since = scheduler_.now() - kLongestBurst;
  // An array may serve reads from its cache.
  return where([&](size_t d) {
    return links_[d].queue().was_slow_lately() && links_[d].last_prompt_write() < since;
  });
}

DiskSet Disks::drain_since(Time time, DiskSet wanted, Lane lane) {
  const DiskSet undrained = wanted & all() & ~drained_since(time);
  for (size_t place = 0; place < size(); ++place) {
    if (undrained[place]) links_[place].drain_since(time, lane);
  }
  return undrained;
}

DiskSet Disks::checked_since(Time time) const {
  return where([&](size_t d) { return links_[d].drained_since(time); });
}

DiskSet Disks::reached() const {
  return where([this](size_t d) {
    return links_[d].label().kind != Label::Kind::kUnread && !links_[d].trouble();
  });
}

void Disks::set_gone(DiskSet gone) {
  if (std::exchange(gone_, gone) != gone) changed_.notify();
  for (const size_t place : places_in(gone & ~std::exchange(followed_, followed_ | gone)))
    tasks_.spawn(follow_gone_disk(place));
}

Task<> Disks::follow_gone_disk(size_t place) {
  const auto is_reached = [this, place] { return reached().test(place); };
  for (Time tried = began_;; tried = scheduler_.now()) {
    lately_reached_.set(place);
    if (!co_await changed_.until(is_reached, tried + kTimeToReach)) {
      lately_reached_.reset(place);
      changed_.notify();
      co_await changed_.until(is_reached);
      lately_reached_.set(place);
    }
    co_await changed_.until([&] { return !is_reached(); });
  }
}

void Disks::ping_all() {
  for (Link& link : links_) link.ping();
}

Duration Disks::latency() const {
  std::array<Duration, kMaxDisks> latencies{};
  for (size_t place = 0; place < kMaxDisks; ++place) {
    const bool counts = voting()[place] && links_[place].session() != 0;
    latencies[place] = counts ? links_[place].latency() : Duration::max();
  }
  std::ranges::sort(latencies);
  const Duration latency = latencies[majority() - 1];
  return latency != Duration::max() ? latency : 0us;
}

Duration Disks::latency_in_a_crowd() {
  const bool quick = is_majority(usable() & ~slow()) && !links_.front().queue().is_takeover_on();
  return quick ? latency() : std::max(latency(), kLatencyOfSlowDisks);
}

void Disks::count_hurries(int change) {
  hurries_ += change;
  for (Link& link : links_) link.queue().set_hurried(hurries_ > 0);
}

Task<> Disks::let_go_of_writes(Range spared) {
  // Healthy writes end by themselves, which spares the next writer a drain check.
  const Time patience = scheduler_.now() + kWritePatience;
  bool aborted = false;
  // A disk that has left the cluster may still have one.
  const auto is_awaited = [&](const Link& link) {
    return aborted ? link.is_writing(spared) : link.is_writing();
  };
  while (std::ranges::any_of(links_, is_awaited)) {
    for (Link& link : links_) {
      link.drop_queued_writes();
      if (!link.is_writing() || scheduler_.now() < patience) continue;
      link.abort();
      aborted = true;
    }
    co_await scheduler_.sleep(5ms);
  }
}

}  // namespace tenure
