#pragma once

#include <chrono>
#include <mutex>
#include <string>

#include "cli/guests/guest_report.h"
#include "cli/json.h"
#include "config/config.h"
#include "monitor/shared_page.h"
#include "tenure/types.h"

namespace tenure::cli {

// The pages of `tenure serve`. Each JSON answer costs reads on disks that every host shares, so
// whole lists are shared among clients, and questions about names take turns.
class Api {
 public:
  using Request = monitor::HttpServer::Request;
  using Response = monitor::HttpServer::Response;
  using Page = Expected<std::string>;  // JSON.

  explicit Api(const Config& config);

  Response answer(const Request& request);

 private:
  Page in_turn(const std::function<Page()>& ask);
  Response guests(const Request& request);

  const Config config_;
  const std::string& socket_ = config_.socket;
  monitor::SharedPage metrics_;
  monitor::SharedPage hosts_;
  monitor::SharedPage leases_;
  monitor::SharedPage lost_;
  std::mutex guests_mutex_;
  Expected<GuestReport> guests_;  // Every filter is served from it.
  Time guests_last_until_ = kLongAgo;
  std::timed_mutex turn_;
  std::chrono::steady_clock::time_point next_turn_;
};

}  // namespace tenure::cli
