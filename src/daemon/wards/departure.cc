#include "daemon/wards/departure.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kLookAtDrainEvery = 20ms;
// QEMU usually lets go within milliseconds, and never if it has only been paused.
constexpr Duration kQuickestLook = 250us;
constexpr Duration kSlowestLook = 20ms;
constexpr int kLooksInAWait = 64;

}  // namespace

Departure::Departure(EventLoop& loop, Host& host, IoThreads& threads, Peer& guest, Plan plan)
    : loop_(loop), host_(host), threads_(threads), guest_(guest), plan_(std::move(plan)) {
  auto begun = lifetime_.guard([this](const Result<WriteWatch>& watch) {
    if (!watch) return give_up(watch.error());
    watch_ = std::make_shared<WriteWatch>(*watch);
    if (watch_->needs_kernel_log() && guest_.last_failed_request() == kNever)
      return give_up("only the kernel's log shows NVMe's errors, and tenured may not read it");
    watched_ = host_now();
    await_drain();
  });
  threads_.run(IoThreads::Turn::kLater, [begun, pid = guest.pid(), images = plan_.images] {
    return std::bind_front(begun, WriteWatch::begin(pid, images));
  });
}

void Departure::await_drain() {
  if (has_drained()) return report_ready({});
  if (loop_.now() >= plan_.ready_by)
    return report_ready(failure("its image disks have not drained yet"));
  look_at_drain_.set(loop_.now() + kLookAtDrainEvery);
}

void Departure::report_ready(const Result<>& outcome) {
  look_at_drain_.set(kNever);
  if (plan_.ready) std::exchange(plan_.ready, {})(outcome);
}

void Departure::await_last_write() {
  stopped_ = loop_.now();
  look();
}

void Departure::look() {
  if (!watch_) return;
  auto looked = lifetime_.guard(std::bind_front(&Departure::on_look, this, loop_.now()));
  threads_.run(IoThreads::Turn::kFirst, [looked, watch = watch_] {
    return std::bind_front(looked, watch->have_writes_ended());
  });
}

void Departure::on_look(Time began, const Result<bool>& ended) {
  if (!watch_ || host_.expired()) return;
  if (!ended) return give_up(ended.error());
  look_again_.set(loop_.now() +
                  std::clamp((began - stopped_) / kLooksInAWait, kQuickestLook, kSlowestLook));
  if (*ended && has_drained()) std::function(plan_.clean)(began);
}

bool Departure::has_drained() {
  if (watch_->needs_kernel_log()) watched_ = std::max(watched_, guest_.last_failed_request());
  return watched_ <= host_now() && host_.drain_for_clean_offer(watched_, plan_.image_disks).none();
}

void Departure::give_up(const std::string& why) {
  watch_.reset();
  loop_.scheduler().log(LogLevel::kInfo, "the handover of process {} will wait for a drain: {}",
                        guest_.pid(), why);
  report_ready(failure("{}", why));
}

}  // namespace tenure
