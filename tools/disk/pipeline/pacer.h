#pragma once

#include <asio/io_context.hpp>
#include <mutex>

#include "disk/pipeline/budget.h"
#include "disk/wakeup.h"

namespace tenure::disk {

// The one Budget that all workers share. Any thread may call. Grants run on the thread of `io`.
class Pacer {
 public:
  explicit Pacer(asio::io_context& io) : io_(io), wakeup_(io, [this] { grant_due(); }) {}

  void set_rates(const Speed& speed);
  bool try_pay(uint32_t bytes, Instant now);
  void enqueue(Budget::Flow flow, uint32_t bytes, Budget::Grant grant);
  void forget(Budget::Flow flow);

 private:
  void grant_due();

  asio::io_context& io_;
  Wakeup wakeup_;
  std::mutex mutex_;
  Budget budget_;
  bool awake_ = false;  // grant_due() is going to run.
};

}  // namespace tenure::disk
