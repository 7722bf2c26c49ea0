#include "protocol/io/io_queue.h"

#include <algorithm>

#include "base/on_exit.h"

namespace tenure {
namespace {

using Cost = IoQueue::Cost;

// A sliver of a large request would cost the disk as much as this.
constexpr Cost kLeastWindow = 32;
constexpr Cost kMostWindow = 576;
// Four writes, the head, and the notes of 4,000 hosts.
constexpr Cost kWindowForAClaim = 160;
// An array that serves hosts by turns may answer a large request at once, and then serve that host
// nothing until the others have had as much. The quick answer brings on a second such request. A
// pulse must wait out both, and leave the next time to get past what has queued up meanwhile.
constexpr Cost kMostWindowForLargeRequests = 384;
static_assert(IoQueue::time_at_a_share(2 * kMostWindowForLargeRequests) == 24s);
// At a tenth of that delay, it is ten times as large.
constexpr Cost kWindowAtASecond = 128;
constexpr Cost kUrgentWindowAtASecond = 512;
constexpr Cost kLeastUrgentWindow = 256;
// An array that serves hosts by turns puts a pulse behind all that its host has in flight. So after
// a longer delay than this, even urgent work has only the common window for a while.
constexpr Duration kOverloaded = 3300ms;
constexpr Duration kLongCalm = 2min;

constexpr Duration kCrowded = 1200ms;
constexpr Duration kLull = 3500ms;
constexpr Duration kLullEvery = 14s;
// Those delays are for the default timers, and shrink with shorter ones.
constexpr Duration kDefaultTimeToRenew = 28s;

// Few hosts can get so quick an answer at one moment, so those may fill a window at once.
// After a slower one the window must first grow, or the whole fleet could fill the queue together.
constexpr Duration kQuick = 10ms;
constexpr Cost kRampIfQuick = 8192;
constexpr Duration kRampLasts = 200ms;
// A large answer needs this long to cross a gigabit link that it shares with another.
constexpr Duration kTransferPerSector = 8us;

// More is a stall, which says nothing of the disk afterwards.
constexpr Duration kLongestDelay = 5s;
// A disk counts as slow for a while after such a delay, or until it gives a quick answer.
constexpr Duration kSlow = 150ms;
constexpr Duration kSlownessRemembered = 15s;
constexpr Duration kPrompt = 50ms;
constexpr int kAnswersToGetUsed = 16;
// Work that gives way sends a request this often, as only an answer can show that the disk is well.
constexpr Duration kRest = 3500ms;
constexpr Duration kQueueEmpties = 1500ms;

}  // namespace

bool IoQueue::is_slow() const { return scheduler_.now() < slow_until_; }

bool IoQueue::could_give_way() const { return is_slow() && in_flight() > 0; }

bool IoQueue::is_urgent(Lane lane) const {
  return lane <= Lane::kUrgent || (hurried_ && lane == Lane::kBallot);
}

bool IoQueue::gives_way(Lane lane) const {
  return !hurried_ && !is_urgent(lane) && is_takeover_on() && is_slow() &&
         (has_a_queue() || !test_.ended);
}

// A delay that stays the same while the fleet pauses is only distance, and nobody gains by a pause.
bool IoQueue::has_a_queue() const {
  return test_.most / 2 > test_.least || test_.most > scaled(kCrowded);
}

// The narrowest arrays have little more room than the pulses need, and their queues must empty too.
Time IoQueue::end_of_a_rest() const {
  return std::min(scheduler_.now() + scaled(is_crowded() ? 2 * kRest : kRest), gives_way_until_);
}

bool IoQueue::is_takeover_on() const {
  return scheduler_.now() >= gives_way_from_ && scheduler_.now() < gives_way_until_;
}

void IoQueue::give_way(Time from, Time until) {
  if (!is_takeover_announced()) {
    const Time now = scheduler_.now();
    test_ = {.emptied = std::max(from, now) + kQueueEmpties, .most = delay_};
    if (now < last_prompt_ + kSlownessRemembered) test_.least = kPrompt;
  }
  gives_way_from_ = is_takeover_announced() ? std::min(gives_way_from_, from) : from;
  gives_way_until_ = until;
}

Duration IoQueue::backlog(Lane lane) const {
  if (is_urgent(lane)) return 0us;
  const Time rested =
      gives_way(lane) ? std::min(state(lane).rests_until, gives_way_until_) : kLongAgo;
  return std::max(std::max(rested, scheduler_.now()) - scheduler_.now(), rest_of_lull());
}

// An array that serves hosts by turns may answer one host's whole table at once, and then nothing
// more of that host's until the others have had as much, or want nothing. That can take longer than
// a renewal has. So the hosts of a crowded array all pause together now and then.
Duration IoQueue::rest_of_lull() const {
  if (scheduler_.now() >= crowded_until_) return 0us;
  const Duration phase = (scheduler_.now() - fleet_epoch_) % scaled(kLullEvery);
  return std::max(scaled(kLull) - phase, 0us);
}

Duration IoQueue::scaled(Duration time) const {
  return std::chrono::duration_cast<Duration>(time / haste_);
}

Cost IoQueue::in_flight() const {
  return state(Lane::kUrgent).in_flight + state(Lane::kBallot).in_flight +
         state(Lane::kHint).in_flight;
}

Cost IoQueue::urgent_in_flight() const {
  return state(Lane::kUrgent).in_flight + (hurried_ ? state(Lane::kBallot).in_flight : 0);
}

Cost IoQueue::window(Lane lane) const {
  // The quick answers after a lull must not bring on another round of whole tables.
  const Duration delay = std::max(std::chrono::duration_cast<Duration>(delay_ * haste_),
                                  scheduler_.now() < wary_until_ ? kCrowded : 0us);
  const bool wide = is_urgent(lane) && delay < kOverloaded && scheduler_.now() >= overloaded_until_;
  const Cost least = wide ? kLeastUrgentWindow : kLeastWindow;
  if (scheduler_.now() >= ramp_ends_ || gives_way(lane)) return least;
  const Cost at_a_second = wide ? kUrgentWindowAtASecond : kWindowAtASecond;
  const auto most = static_cast<uint64_t>(at_a_second * 1s / std::max(delay, 1us));
  return std::max<Cost>(least, std::min<uint64_t>(most, ramp_));
}

// The lanes share their window. Each has a little room of its own too, so that none can
// starve another, or hold it up with a request that is slow to come back.
uint32_t IoQueue::room(Lane lane, uint32_t sectors) const {
  if (backlog(lane) > 0us) return 0;
  const auto left = [](Cost most, Cost used) { return most - std::min(used, most); };
  const Cost shared = is_urgent(lane) ? urgent_in_flight() : in_flight();
  const Cost most =
      std::min(window(lane), sectors > kLeastWindow ? kMostWindowForLargeRequests : kMostWindow);
  const Cost free = std::max(left(kLeastWindow, state(lane).in_flight), left(most, shared));
  return free >= std::min(cost_of(sectors), kLeastWindow) ? std::min(sectors, free) : 0;
}

bool IoQueue::admits_a_page(Lane lane, uint32_t sectors) const {
  return delay_ < kQuick && !is_slow() &&
         state(lane).in_flight + cost_of(sectors) <= kWindowForAClaim;
}

Task<uint32_t> IoQueue::admit(Lane lane, uint32_t sectors) {
  if (lane == Lane::kPulse) co_return sectors;
  std::list<Signal*>& line = state(lane).line;
  if (const Cost free = line.empty() ? room(lane, sectors) : 0; free > 0) co_return free;

  Signal turn(scheduler_);
  const OnExit leave([this, &line, place = line.insert(line.end(), &turn)] {
    line.erase(place);
    wake();
  });
  for (;;) {
    const bool first = line.front() == &turn;
    if (const Cost free = first ? room(lane, sectors) : 0; free > 0) co_return free;
    const Duration rest = first ? backlog(lane) : 0us;
    if (rest > 0us) scheduler_.reached("queue: held back from a slow disk");
    co_await turn.wait(rest > 0us ? scheduler_.now() + rest : kNever);
  }
}

void IoQueue::sent(Lane lane, Cost cost) {
  state(lane).in_flight += cost;
  if (!gives_way(lane)) return;
  const bool testing = !has_a_queue() && scheduler_.now() < test_.emptied;
  state(lane).rests_until = testing ? test_.emptied : end_of_a_rest();
}

void IoQueue::ended(Lane lane, Cost cost) {
  state(lane).in_flight -= cost;
  wake();
}

void IoQueue::note_delay(uint32_t sectors, Duration took) {
  const Time sent = scheduler_.now() - took;
  const Duration delay =
      std::clamp<Duration>(took - sectors * kTransferPerSector, 0us, kLongestDelay);
  estimate(delay, sent);
  test_ = {test_.emptied, std::min(test_.least, delay), std::max(test_.most, delay),
           test_.ended || sent >= test_.emptied};
  was_quick_ = is_quick(delay);
  look_for_slowness(delay);
  look_for_a_crowd(delay, sent);
  grow_ramp(took);
}

void IoQueue::note_silence(Duration silence) {
  estimate(std::min(silence, kLongestDelay), scheduler_.now() - silence);
}

void IoQueue::estimate(Duration delay, Time sent) {
  const Time now = scheduler_.now();
  // However busy it is, an array that is not served in order gives a few answers at once. So the
  // estimate falls by only a third in each round trip.
  if (delay > delay_ || sent >= delay_changed_) {
    delay_ = std::max(delay, (2 * delay_ + delay) / 3);
    delay_changed_ = now;
  }
}

// A far array is never quicker than its distance allows, though it has no queue.
bool IoQueue::is_quick(Duration delay) const {
  return delay < std::clamp<Duration>(2 * usual_delay_, kQuick, kSlow);
}

// A disk that is silent or stalled is not slow: giving way would not help it.
void IoQueue::look_for_slowness(Duration delay) {
  if (delay > kSlow && delay < kLongestDelay)
    slow_until_ = was_slow_until_ = scheduler_.now() + kSlownessRemembered;
  if (delay <= kPrompt) last_prompt_ = scheduler_.now();
  if (!is_slow() && delay <= kSlow)
    usual_delay_ = std::min(delay, usual_delay_ + (delay - usual_delay_) / kAnswersToGetUsed);
  if (!was_quick_) return;
  // While the fleet gives way, a quick answer shows only that there is room for another request.
  if (!is_takeover_on()) slow_until_ = kLongAgo;
  for (State& lane : lanes_) lane.rests_until = kLongAgo;
}

// One long round trip may be a stall, so it takes two in a row.
void IoQueue::look_for_a_crowd(Duration delay, Time sent) {
  const Time now = scheduler_.now();
  if (delay < scaled(kSlow)) crowded_until_ = behind_until_ = kLongAgo;
  if (delay_ < kSlow) overloaded_until_ = kLongAgo;
  long_delays_since_ = delay > scaled(kCrowded) ? std::min(long_delays_since_, now) : kNever;
  if (sent < long_delays_since_) return;
  crowding_seen_ = now;
  wary_until_ = now + scaled(kDefaultTimeToRenew);
  crowded_until_ = now + scaled(kLullEvery);
  if (delay > kCrowded || !scheduler_.defends("short-timers-pass-over-no-disk"))
    behind_until_ = crowded_until_;
  if (delay > scaled(kOverloaded)) overloaded_until_ = now + scaled(kDefaultTimeToRenew);
  if (delay > scaled(kOverloaded) || is_in_an_overload()) overload_ends_ = now + scaled(kLongCalm);
}

// A window that is in use grows with each answer.
void IoQueue::grow_ramp(Duration took) {
  const Time now = scheduler_.now();
  const Cost used = in_flight();
  const Cost kept = now < ramp_ends_ ? std::min(ramp_, 4 * used) : 0;
  const double quickness = to_seconds(kQuick) / to_seconds(std::max(delay_, kQuick));
  ramp_ = std::max({kept, 2 * used, static_cast<Cost>(kRampIfQuick * quickness * quickness)});
  ramp_ = std::min(ramp_, kMostWindow);
  ramp_ends_ = now + std::max(kRampLasts, 2 * took);
}

void IoQueue::set_time_to_renew(Duration time) {
  haste_ = std::max(1.0, to_seconds(kDefaultTimeToRenew) / to_seconds(time));
}

void IoQueue::be_wary() { delay_ = std::max<Duration>(delay_, kOverloaded); }

void IoQueue::set_hurried(bool hurried) {
  hurried_ = hurried;
  wake();
}

// In this order, so that hints get only what ballots leave.
void IoQueue::wake() {
  for (const State& lane : lanes_) {
    if (!lane.line.empty()) lane.line.front()->notify();
  }
}

}  // namespace tenure
