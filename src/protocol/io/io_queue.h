#pragma once

#include <array>
#include <list>

#include "base/scheduler.h"

namespace tenure {

// What a request is for, which decides how soon it gives way on a busy disk.
enum class Lane : uint8_t {
  kPulse,   // Renewals and the like. They never wait, so there must be only a few.
  kUrgent,  // Verdicts and their drain checks. Only a few hosts may have such work at once.
  kBallot,  // Acquires, releases, and watching for deaths.
  kHint,    // Polls and audits.
};

// Decides when this host may send a request to one disk, and how large it may be. Nothing here
// matters for safety.
//
// An array has one queue for the whole fleet, in which a renewal waits behind everybody's reads. So
// work that can wait must wait here instead. One window bounds what the host has in flight, and
// shrinks as the disk's delay grows. Every host feels that delay, so the array's queue stays within
// about two seconds, and yet is never empty while there is work.
//
// That is short enough for renewals, but not for a takeover, which takes some twenty round trips.
// So urgent work has a wider window of its own, and other work on a slow disk gives way to it.
class IoQueue {
 public:
  // In sectors. The least that an array must offer each host, its *share*, is 2 requests or 16 KiB
  // a second. So a small request costs as much as 16 sectors.
  using Cost = uint32_t;
  static constexpr Cost cost_of(uint32_t sectors) { return std::max<Cost>(sectors, 16); }
  static constexpr Duration time_at_a_share(Cost cost) { return cost * 31250us; }

  explicit IoQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Waits for a turn, and returns how many of the sectors may be sent. Send them before the next
  // co_await.
  Task<uint32_t> admit(Lane lane, uint32_t sectors = 1);
  // An idle host has room for two writes. On a quick disk, a claim's page need not wait for those,
  // nor its flag and its row's notes.
  bool admits_a_page(Lane lane, uint32_t sectors = 1) const;
  void sent(Lane lane, Cost cost);
  void ended(Lane lane, Cost cost);
  // Call it before `ended`, for a request that the disk has answered or that was given up.
  void note_delay(uint32_t sectors, Duration took);
  void note_silence(Duration silence);
  // How long a renewal has to get through.
  void set_time_to_renew(Duration time);
  // Takes the disk for a slow one until several answers have shown otherwise.
  void be_wary();

  // While it is set, this host's ballots are urgent, and its polls do not give way.
  void set_hurried(bool hurried);
  // Some host's takeover will be under way between these times.
  void give_way(Time from, Time until);
  bool is_takeover_on() const;
  bool is_takeover_announced() const { return scheduler_.now() < gives_way_until_; }
  // Whether one is on, and giving way to it is known to help on this disk.
  bool yields() const { return is_takeover_on() && is_slow() && has_a_queue(); }
  // The same, and the last answer was not quick.
  bool is_resting() const { return yields() && !was_quick_; }
  Time end_of_a_rest() const;
  // When the clock that all hosts roughly share read 0.
  void set_fleet_epoch(Time epoch) { fleet_epoch_ = epoch; }
  // Whether the disk is slow, and whether this host has work there that could give way.
  bool is_slow() const;
  // The same, but a quick answer does not end it.
  bool was_slow_lately() const { return scheduler_.now() < was_slow_until_; }
  // When it last answered so soon that waiting for it costs a ballot little.
  Time last_prompt() const { return last_prompt_; }
  bool could_give_way() const;
  // Whether its queue has lately stayed over a second long.
  bool is_crowded() const { return scheduler_.now() < crowded_until_; }
  // The same, but by the default timers' measure. A ballot waits as long for a disk with any
  // timers.
  bool is_far_behind() const { return scheduler_.now() < behind_until_; }
  bool was_crowded_after(Time time) const { return time < crowding_seen_; }
  // Whether it has been much longer than that, with no long calm since.
  bool is_in_an_overload() const { return scheduler_.now() < overload_ends_; }
  // How long a new request would be held back, for a takeover or a lull.
  Duration backlog(Lane lane) const;
  // How long the slower requests have lately taken.
  Duration delay() const { return delay_; }

 private:
  struct State {
    std::list<Signal*> line;
    Cost in_flight = 0;
    Time rests_until = kLongAgo;  // After the last that it sent while giving way.
  };

  State& state(Lane lane) { return lanes_[static_cast<size_t>(lane)]; }
  const State& state(Lane lane) const { return lanes_[static_cast<size_t>(lane)]; }
  bool is_urgent(Lane lane) const;
  bool gives_way(Lane lane) const;
  bool has_a_queue() const;
  Duration rest_of_lull() const;
  Duration scaled(Duration time) const;
  Cost in_flight() const;
  Cost urgent_in_flight() const;
  Cost window(Lane lane) const;
  uint32_t room(Lane lane, uint32_t sectors) const;
  void estimate(Duration delay, Time sent);
  bool is_quick(Duration delay) const;
  void look_for_slowness(Duration delay);
  void look_for_a_crowd(Duration delay, Time sent);
  void grow_ramp(Duration took);
  void wake();

  Scheduler& scheduler_;
  std::array<State, 4> lanes_;
  double haste_ = 1;
  bool hurried_ = false;
  bool was_quick_ = false;
  Time gives_way_from_ = kLongAgo;
  Time gives_way_until_ = kLongAgo;
  // The delays since that was announced, which show whether the disk has a queue.
  struct Test {
    Time emptied = kLongAgo;  // By when the fleet's pause would have shortened it.
    Duration least = Duration::max();
    Duration most{};
    bool ended = false;  // A request that was sent since then has been answered.
  } test_;
  Duration delay_{};  // An average that rises at once.
  Time delay_changed_ = kLongAgo;
  Duration usual_delay_{};  // Of the times when it is not slow. It falls at once.
  Time slow_until_ = kLongAgo;
  Time was_slow_until_ = kLongAgo;
  Time last_prompt_ = scheduler_.now();
  Time long_delays_since_ = kNever;
  Time wary_until_ = kLongAgo;
  Time crowded_until_ = kLongAgo;
  Time behind_until_ = kLongAgo;
  Time crowding_seen_ = kLongAgo;
  Time fleet_epoch_{};
  Time overloaded_until_ = kLongAgo;
  Time overload_ends_ = kLongAgo;
  Cost ramp_ = 0;  // The window that slow start has reached.
  Time ramp_ends_ = kLongAgo;
};

}  // namespace tenure
