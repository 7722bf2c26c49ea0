#include "daemon/holders/kernel_writes.h"

#include <algorithm>
#include <bit>

namespace tenure {
namespace {

constexpr Duration kTellEvery = 250ms;

void add_to(std::vector<uint64_t>& all, const std::vector<uint64_t>& more) {
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
}

void widen(LateWrites::Scope& scope, const LateWrites::Scope& other) {
  wire::Written& written = scope.written;
  scope.may_run = scope.runs() || other.runs();
  scope.holder = std::max(scope.holder, other.holder);
  scope.image_disks |= other.image_disks;
  scope.ledger = std::max(scope.ledger, other.ledger);  // A holder that has one shares no queue.
  scope.granted = std::min(scope.granted, other.granted);
  written.since_us = std::min(written.since_us, other.written.since_us);
  if (written.device_folder != other.written.device_folder) written.device_folder = 0;
  add_to(written.devices, other.written.devices);
  add_to(written.file_systems, other.written.file_systems);
  written.asynchronous |= other.written.asynchronous;
  written.same_mounts &= other.written.same_mounts;
  // The lists come from clients, and must not grow with each request.
  if (written.devices.size() + written.file_systems.size() > wire::kMaxLeasesPerCall) written = {};
}

}  // namespace

void KernelWrites::await(const LateWrites::Scope& scope, std::weak_ptr<void> owner, Ended ended,
                         Delay delay) {
  // Only as the list doubles, since thousands can come at once.
  if (std::has_single_bit(next_.waiters.size()))
    std::erase_if(next_.waiters, [](const Waiter& waiter) { return waiter.owner.expired(); });
  next_.waiters.empty() ? void(next_.scope = scope) : widen(next_.scope, scope);
  next_.waiters.push_back({std::move(owner), std::move(ended), std::move(delay)});
  if (running_.waiters.empty()) next_round_.set(kLongAgo);
}

void KernelWrites::run_round() {
  // A round that has begun may have passed a later waiter's writes.
  if (running_.waiters.empty()) {
    running_ = std::exchange(next_, {});
    cause_->set("a search for its writes");
    next_telling_.set(host_now() + kTellEvery);
  }
  overdue_.set(host_now() + 5s);
  const auto end = lifetime_.guard([this](const Result<bool>& result) { end_round(result); });
  threads_.run(IoThreads::Turn::kLater,
               [end, writes = late_writes_, scope = running_.scope, cause = cause_] {
                 const Result<bool> result =
                     writes->await(scope, [&](const std::string& text) { cause->set(text); });
                 return [end = end, result]() mutable { end(result); };
               });
}

void KernelWrites::end_round(const Result<bool>& result) {
  overdue_.set(kNever);
  if (!result) {
    if (std::exchange(last_failure_, result.error()) != result.error())
      loop_.log(LogLevel::kWarning, "ended holders' leases stay held for now: " + result.error());
    cause_->set("proof that its writes have ended: " + result.error());
    return next_round_.set(host_now() + 1s);
  }
  last_failure_.clear();
  next_telling_.set(kNever);
  if (!next_.waiters.empty()) next_round_.set(kLongAgo);
  for (const Waiter& waiter : std::exchange(running_.waiters, {})) {
    if (!waiter.owner.expired()) waiter.ended(*result);
  }
}

void KernelWrites::tell_waiters() {
  const std::string cause = cause_->get();
  for (Round* round : {&running_, &next_}) {
    for (Waiter& waiter : round->waiters) {
      if (!waiter.owner.expired() && waiter.told != cause) waiter.delay(waiter.told = cause);
    }
  }
  next_telling_.set(host_now() + kTellEvery);
}

void KernelWrites::report_delay() {
  loop_.scheduler().log(LogLevel::kWarning,
                        "ended holders' leases stay held, waiting for {}: is a device stalled?",
                        cause_->get());
  overdue_.set(host_now() + 60s);
}

void KernelWrites::Cause::set(std::string text) {
  const std::scoped_lock lock(mutex_);
  text_ = std::move(text);
}

std::string KernelWrites::Cause::get() const {
  const std::scoped_lock lock(mutex_);
  return text_;
}

}  // namespace tenure
