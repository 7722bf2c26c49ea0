#pragma once

#include <algorithm>
#include <mutex>
#include <optional>

#include "monitor/http_server.h"
#include "platform/clock.h"

namespace tenure::monitor {

// One answer for everybody who asks within a second of it, however many they are.
class SharedPage {
 public:
  static constexpr Duration kLasts = 1s;

  explicit SharedPage(std::function<HttpServer::Response()> make) : make_(std::move(make)) {}

  HttpServer::Response get() {
    const std::scoped_lock lock(mutex_);
    if (!page_ || host_now() >= made_ + kLasts) {
      page_ = make_();
      made_ = host_now();
    }
    return *page_;
  }

 private:
  std::function<HttpServer::Response()> make_;
  std::mutex mutex_;
  std::optional<HttpServer::Response> page_;
  Time made_ = kLongAgo;
};

}  // namespace tenure::monitor
