#pragma once

#include <string>

#include "monitor/shared_page.h"

namespace tenure::cli {

monitor::SharedPage metrics_page(const std::string& socket);

// Returns an exit code only if it cannot listen. `what` is for the line that names the port.
int serve_http(const std::string& address, std::string_view what,
               monitor::HttpServer::Handler handler);

}  // namespace tenure::cli
