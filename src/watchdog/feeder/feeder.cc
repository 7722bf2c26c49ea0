#include "watchdog/feeder/feeder.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace tenure {
namespace {

constexpr Seconds kMostTimeout = 60s;
// It learns of timeouts up to this, in case the timers are lengthened later.
constexpr Seconds kSurveyedTimeouts = 21s;
constexpr Duration kMostFence = 1h;
// Longer timeouts are left to mark a device that nobody has armed.
constexpr Duration kMostReset = 100s;
constexpr std::string_view kStillArmed =
    "the watchdog is still armed for an earlier daemon, and will reset this host";

Result<> check_deadline(Time deadline, Duration fence, Time now) {
  if (deadline <= now) return failure("the deadline has passed");
  if (deadline > now + fence) return failure("the deadline is more than a fence time away");
  return {};
}

Result<> check_timers(const Arming& arming) {
  if (arming.least < 1s || arming.most < arming.least || arming.most > kMostTimeout) {
    return failure("the watchdog timeouts must be from 1 to {} s", kMostTimeout.count());
  }
  if (arming.fence <= 0s || arming.fence > kMostFence) {
    return failure("the fence time must be positive, and at most an hour");
  }
  return {};
}

Result<> check_arming(const Arming& arming, Time now) {
  if (auto valid = check_timers(arming); !valid) return valid;
  if (arming.renew < 0s || arming.renew > arming.fence) {
    return failure("the renewal interval must be within the fence time");
  }
  return check_deadline(arming.deadline, arming.fence, now);
}

}  // namespace

void Feeder::arm(Client client, const Arming& arming, Time now, Done done) {
  if (owner_) return done(failure("{}", kStillArmed));
  if (auto valid = check_arming(arming, now); !valid) return done(valid);
  owner_ = client;
  arming_ = arming;
  hastened_ = false;
  on_hastened_ = {};
  done_ = std::move(done);
  go_to(Step::kInspect);
}

Result<> Feeder::extend(Client client, Time deadline, Time now) {
  if (owner_ != client || !promised_) return failure("this connection has not armed the watchdog");
  if (hastened_) return failure("this host has been ordered to reset");
  // Peers may by now have taken over, so a device that is late to fire must not be fed again.
  if (now >= arming_.deadline) return failure("the last deadline has passed");
  return check_deadline(deadline, arming_.fence, now).map([&] {
    arming_.deadline = std::max(arming_.deadline, deadline);
    if (step_ == Step::kCheck) due_ = kLongAgo;
  });
}

Result<> Feeder::retime(Client client, Duration fence, Seconds most) {
  if (owner_ != client || !promised_) return failure("this connection has not armed the watchdog");
  Arming next = arming_;
  next.fence = fence;
  next.most = std::max(most, arming_.least);
  return check_timers(next).map([&] { arming_ = next; });
}

// A long timeout may be running. So the feeder first sets the shortest, under the old deadline.
void Feeder::hasten(Client client, Done done) {
  if (owner_ != client || !promised_) {
    return done(failure("this connection has not armed the watchdog"));
  }
  hastened_ = true;
  on_hastened_ = std::move(done);
  if (step_ == Step::kCheck) due_ = kLongAgo;
}

void Feeder::disarm(Client client, Done done) {
  if (!owner_) return done({});
  if (owner_ != client || !promised_) {
    return done(failure("this connection has not armed the watchdog"));
  }
  if (hastened_) return done(failure("this host has been ordered to reset"));
  promised_ = false;
  done_ = std::move(done);
  outcome_ = {};
  go_to(Step::kStop);
}

Result<> Feeder::pass_on(Client successor) {
  if (!promised_) return failure("the watchdog is being armed or disarmed");
  owner_ = successor;
  return {};
}

void Feeder::step(Time now) {
  if (now < due_) return;
  switch (step_) {
    case Step::kInspect:
      return inspect();
    case Step::kOpen:
      return open();
    case Step::kSurvey:
      return survey();
    case Step::kCheck:
      return check(now);
    case Step::kFeed:
      return feed();
    case Step::kRecord:
      return record(now);
    case Step::kStop:
      return stop();
  }
}

// A running device holds a dead feeder's promise, and even opening it would postpone the reset.
void Feeder::inspect() {
  const Result<bool> running = device_.running();
  if (!running) return finish(failure("{}", running.error()));
  if (*running) {
    return finish(failure(
        "the watchdog device is already running: another program is using it, or an earlier feeder "
        "left it to reset this host. Stop that program, or wait for the reset"));
  }
  go_to(Step::kOpen);
}

void Feeder::open() {
  const Result<Seconds> timeout = device_.open();
  if (!timeout) return finish(failure("{}", timeout.error()));
  timeout_ = *timeout;
  requests_.clear();
  surveyed_ = arming_.least;
  go_to(Step::kSurvey);
}

// Setting a timeout is a feed, so we learn how the driver rounds before we promise anything.
void Feeder::survey() {
  if (const Result<Seconds> timeout = device_.set_timeout(surveyed_)) {
    timeout_ = *timeout;
    requests_.emplace(timeout_, surveyed_);
  }
  if (++surveyed_ <= std::max(arming_.most, kSurveyedTimeouts)) return;
  // Otherwise the feeding would stop between renewals, and a healthy host would be reset.
  const Duration shortest = shortest_reset();
  if (shortest <= kMostReset && arming_.renew + 3 * shortest <= arming_.fence)
    return go_to(Step::kCheck);
  give_up(fmt::format(
      "the watchdog device's shortest timeout is {:.3g} s, which is too long: use another device{}",
      to_seconds(shortest),
      shortest > kMostReset ? ""
                            : fmt::format(", or timers with a fence time of at least {:.0f} s",
                                          std::ceil(to_seconds(arming_.renew + 3 * shortest)))));
}

void Feeder::check(Time now) {
  if (const std::optional<Seconds> timeout = longest_timeout(now)) {
    chosen_ = *timeout;
    return go_to(Step::kFeed);
  }
  if (!promised_) return give_up("arming the watchdog took too long");
  trouble_ = kNoRenewal;
  go_to(Step::kCheck, kNever);
  if (on_hastened_) std::exchange(on_hastened_, {})({});
}

void Feeder::feed() {
  const Result<Seconds> timeout = chosen_ == timeout_ ? device_.ping().map([&] { return timeout_; })
                                                      : device_.set_timeout(requests_.at(chosen_));
  if (!timeout && !promised_) return give_up(timeout.error());
  trouble_ = timeout ? "" : timeout.error();
  // A failed call may or may not have taken effect.
  timeout_ = timeout.value_or(std::max(timeout_, chosen_));
  go_to(Step::kRecord);
}

void Feeder::record(Time now) {
  fires_by_ = now + device_.resets_within(timeout_);
  go_to(Step::kCheck, next_check(now));
  if (on_hastened_) confirm_haste();
  if (promised_) return;
  // Our death would ping once more.
  if (fires_by_ + device_.resets_within(timeout_) > arming_.deadline) {
    return give_up("arming the watchdog took too long");
  }
  promised_ = true;
  std::exchange(done_, {})({});
}

// The new deadline obeys the rule, and leaves the daemon time to tell its peers.
void Feeder::confirm_haste() {
  const bool chose_before = !requests_.empty() && chosen_ != requests_.begin()->first;
  if (chose_before) return go_to(Step::kCheck);
  const Time soonest = fires_by_ + 2 * device_.resets_within(timeout_) + kInterval;
  arming_.deadline = std::min(arming_.deadline, soonest);
  std::exchange(on_hastened_, {})({});
}

void Feeder::stop() {
  const Result<> stopped = device_.stop();
  finish(outcome_ ? stopped : outcome_);
}

// The rule. The feed may be held up until just before the timer fires, and our death may ping
// just before it fires again, so two more timeouts must fit.
std::optional<Seconds> Feeder::longest_timeout(Time now) const {
  const auto fits = [&](Seconds offered) {
    const Duration timeout = device_.resets_within(offered);
    if (timeout > kMostReset) return false;
    const Time fires_by = promised_ ? std::max(fires_by_, now) : now + timeout;
    return fires_by + 2 * timeout <= arming_.deadline;
  };
  for (const auto& [timeout, request] : requests_ | std::views::reverse) {
    const bool is_wanted =
        (request <= arming_.most && !hastened_) || timeout == requests_.begin()->first;
    if (is_wanted && fits(timeout)) return timeout;
  }
  if (requests_.empty() && fits(timeout_)) return timeout_;
  return std::nullopt;
}

Duration Feeder::shortest_reset() const {
  return device_.resets_within(requests_.empty() ? timeout_ : requests_.begin()->first);
}

// Checks fall midway between whole intervals before the deadline. The last feed then carries the
// host half an interval past deadline - 2 * least, where a free phase might carry it no further.
Time Feeder::next_check(Time now) const {
  const Duration phase = (arming_.deadline - kInterval / 2 - now) % kInterval;
  return now + (phase > 0s ? phase : phase + kInterval);
}

void Feeder::go_to(Step step, Time when) {
  step_ = step;
  due_ = when;
}

// Nothing has been promised, and the timer was not running when we came, so we may stop it.
void Feeder::give_up(std::string reason) {
  outcome_ = tl::make_unexpected(std::move(reason));
  go_to(Step::kStop);
}

void Feeder::finish(Result<> result) {
  owner_.reset();
  trouble_.clear();
  due_ = kNever;
  std::exchange(done_, {})(std::move(result));
}

}  // namespace tenure
