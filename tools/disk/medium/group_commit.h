#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "disk/medium/store.h"

namespace tenure::disk {

// Makes a store's writes durable. One sync covers all the writes made before it began.
class GroupCommit {
 public:
  // Both functions run on a thread of this object's. Without `sync`, every write counts as durable.
  GroupCommit(const Store& store, std::function<void()> sync, std::function<void()> on_synced);

  // Call after writing.
  void wake();
  bool syncs() const { return static_cast<bool>(sync_); }
  bool is_durable(WriteNo write) const { return !syncs() || write <= synced_; }

 private:
  void run(std::stop_token stop);

  const Store& store_;
  std::function<void()> sync_;
  std::function<void()> on_synced_;
  std::atomic<WriteNo> synced_ = 0;
  std::mutex mutex_;
  std::condition_variable_any written_;
  std::jthread thread_;
};

}  // namespace tenure::disk
