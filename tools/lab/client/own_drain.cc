#include "lab/client/own_drain.h"

#include <algorithm>

#include "lab/os/clock.h"
#include "protocol/layout/layout.h"

namespace tenure::lab {
namespace {

constexpr Duration kRetryAfter = 100ms;
// On an array that serves hosts by turns, this host's renewals wait behind a round, even one that
// was given up. So rounds start small, and grow only while they are quick.
constexpr Duration kQuickRound = 500ms;

}  // namespace

void OwnDrain::await(std::function<void()> drained) {
  waiting_.emplace(Time(now()), std::move(drained));
  if (waiting_.size() == 1) wake_at(now(), &OwnDrain::probe);
}

void OwnDrain::probe() {
  if (waiting_.empty()) return;
  wake_at(now() + patience_, &OwnDrain::on_failure);
  if (link_) return send_round();
  link_ = std::make_unique<NbdLink>(
      io_, pool_, uri_,
      NbdLink::Events{[this] { send_round(); }, [this](const std::string&) { on_failure(); }});
}

void OwnDrain::send_round() {
  const auto done = [this, sent = Time(now())](const Result<Buffer>& answer) {
    if (!answer) return on_failure();
    if (--unanswered_ == 0) on_round_answered(sent);
  };
  unanswered_ = round_size_;
  for (size_t probe = 0; probe < unanswered_; ++probe) {
    link_->send({.first = Layout::scratch().first + 2 * probe,
                 .data = std::make_shared<Bytes>(kSectorBytes, 1),
                 .done = done});
  }
}

void OwnDrain::on_round_answered(Time sent) {
  check_.passed(round_size_, sent, Time(now()));
  const bool quick = Time(now()) - sent < kQuickRound;
  round_size_ =
      std::clamp(quick ? 2 * round_size_ : round_size_ / 2, kFirstRound, check_.round_size());
  while (!waiting_.empty() && check_.drained_since(waiting_.begin()->first)) {
    waiting_.extract(waiting_.begin()).mapped()();
  }
  const Time next = waiting_.empty() ? kLongAgo : check_.next_round(waiting_.begin()->first);
  wake_at(std::max(next.time_since_epoch(), now()), &OwnDrain::probe);
}

void OwnDrain::on_failure() {
  link_.reset();
  round_size_ = kFirstRound;
  check_.restart();
  wake_at(now() + kRetryAfter, &OwnDrain::probe);
}

// Replaces the last setting, even if that is already due.
void OwnDrain::wake_at(Duration when, void (OwnDrain::*step)()) {
  set_timer(timer_, when, [this, step, setting = ++timer_settings_] {
    if (setting == timer_settings_) (this->*step)();
  });
}

}  // namespace tenure::lab
