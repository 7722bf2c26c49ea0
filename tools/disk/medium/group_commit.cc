#include "disk/medium/group_commit.h"

#include <utility>

#include "disk/fatal.h"

namespace tenure::disk {

GroupCommit::GroupCommit(const Store& store, std::function<void()> sync,
                         std::function<void()> on_synced)
    : store_(store), sync_(std::move(sync)), on_synced_(std::move(on_synced)) {
  if (!sync_) return;
  thread_ = std::jthread([this](std::stop_token stop) { run_or_exit([&] { run(stop); }); });
}

void GroupCommit::wake() {
  if (!sync_) return;
  const std::scoped_lock lock(mutex_);
  written_.notify_one();
}

void GroupCommit::run(std::stop_token stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!written_.wait(lock, stop, [this] { return store_.last_write() > synced_; })) return;
    lock.unlock();
    const WriteNo covered = store_.last_write();
    sync_();
    synced_ = covered;
    on_synced_();
  }
}

}  // namespace tenure::disk
