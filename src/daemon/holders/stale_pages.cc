#include "daemon/holders/stale_pages.h"

#include "daemon/holders/block_devices.h"
#include "daemon/holders/own_mounts.h"

namespace tenure {
namespace {

Result<> drop_unmounted(Mounts& mounts, const std::set<ledger::Id>& ledgers) try {
  own_mounts::take_stock(ledgers);
  const Mounts::Table mounted = mounts.read_table();
  return block_devices::drop_pages(
      block_devices::nodes_with_a_medium([&](dev_t one) { return mounted.contains(one); }));
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

}  // namespace

void StalePages::drop(ledger::Id ledger, std::function<void()> done) {
  next_.push_back({ledger, std::move(done)});
  if (running_.empty()) run_round();
}

void StalePages::run_round() {
  // A round that has begun may have passed a device before a later caller's grant.
  if (running_.empty()) running_.swap(next_);
  std::set<ledger::Id> ledgers;
  for (const Waiter& waiter : running_) ledgers.insert(waiter.ledger);
  thread_.run(IoThreads::Turn::kLater, [this, mounts = mounts_, ledgers] {
    return [this, result = drop_unmounted(*mounts, ledgers)] { end_round(result); };
  });
}

void StalePages::end_round(const Result<>& result) {
  if (!result) {
    if (!std::exchange(complained_, true))
      loop_.log(LogLevel::kWarning, "grants wait until stale pages are dropped: " + result.error());
    return next_round_.set(host_now() + 1s);
  }
  complained_ = false;
  const auto finished = std::exchange(running_, {});
  if (!next_.empty()) run_round();
  for (const Waiter& waiter : finished) waiter.done();
}

}  // namespace tenure
