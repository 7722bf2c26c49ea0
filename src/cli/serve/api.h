#pragma once

#include <chrono>
#include <mutex>
#include <string>

#include "cli/json.h"
#include "monitor/shared_page.h"
#include "tenure/types.h"

namespace tenure::cli {

// The pages of `tenure serve`. Each JSON answer costs reads on disks that every host shares, so
// whole lists are shared among clients, and questions about names take turns.
class Api {
 public:
  using Request = monitor::HttpServer::Request;
  using Response = monitor::HttpServer::Response;

  explicit Api(const std::string& socket);

  Response answer(const Request& request);

 private:
  Expected<Json> in_turn(const std::function<Expected<Json>()>& ask);

  const std::string socket_;
  monitor::SharedPage metrics_;
  monitor::SharedPage hosts_;
  monitor::SharedPage leases_;
  monitor::SharedPage lost_;
  std::timed_mutex turn_;
  std::chrono::steady_clock::time_point next_turn_;
};

}  // namespace tenure::cli
