#include "daemon/holders/stale_pages.h"

#include "daemon/holders/block_devices.h"

namespace tenure {
namespace {

Result<> drop_unmounted(Mounts& mounts) try {
  const Mounts::Table mounted = mounts.read_table();
  std::vector<block_devices::Node> nodes = block_devices::nodes();
  std::erase_if(nodes, [&](const auto& node) { return mounted.contains(node.number); });
  return block_devices::drop_pages(nodes);
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

}  // namespace

void StalePages::drop(std::function<void()> done) {
  next_.push_back(std::move(done));
  if (running_.empty()) run_round();
}

void StalePages::run_round() {
  // A round that has begun may have passed a device before a later caller's grant.
  if (running_.empty()) running_.swap(next_);
  thread_.run(IoThreads::Turn::kLater, [this, mounts = mounts_] {
    return [this, result = drop_unmounted(*mounts)] { end_round(result); };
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
  for (const auto& done : finished) done();
}

}  // namespace tenure
