// How a membership takes and obeys an order to reset its host: see admin/reset_orders.h.

#include "protocol/core/membership.h"

namespace tenure {

Task<> Membership::take_order(Generation limit) {
  constexpr Duration kLookAtTheClockEvery = 100ms;
  // A feeder that hangs could act on the order long after it had lapsed.
  co_await await_callback<bool>(scheduler_,
                                [this](auto done) { watchdog_.ping([done] { done(true); }); });
  // The clock can leap, and the pulses then tell the peers that the time is up.
  const auto is_late = [&] { return roster_.clock().at(scheduler_.now()) >= limit; };
  if (leaving_ || is_late()) co_return;
  ordered_ = true;
  const Mirror::Version version = mirror_.touch();
  mirror_.hurry();
  for (bool is_saved = false; !is_saved && !is_late();)
    is_saved = co_await mirror_.await_majority(version, scheduler_.now() + kLookAtTheClockEvery);
  obeys_ = ordered_ = !is_late();
  commit_progress();
  if (!obeys_) mirror_.touch();
}

Task<> Membership::hasten_reset() {
  if (hastened_) co_return;
  scheduler_.log(LogLevel::kError, "an operator has ordered this host to be reset");
  const Result<Time> deadline = co_await await_callback<Result<Time>>(
      scheduler_, [this](auto done) { watchdog_.hasten(done); });
  if (!deadline || *deadline <= scheduler_.now()) co_return;
  hastened_ = true;
  span_.cut_short(*deadline - date_, renewed_ - date_);
  commit_progress();
  mirror_.touch();
  roster_.changed().notify();
  disks_.changed().notify();
}

bool Membership::begin_to_leave() {
  leaving_ = !ordered_ && (last_ordered_ == 0 || saved() > last_ordered_);
  return leaving_;
}

}  // namespace tenure
