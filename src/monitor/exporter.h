#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/time.h"

struct MHD_Daemon;

namespace tenure::monitor {

// Serves a page of metrics over HTTP. It runs in a process of its own, so whatever scrapers do, the
// daemon sees one small request a second at most.
class Exporter {
 public:
  static constexpr Duration kPageLasts = 1s;
  static constexpr unsigned kMostConnections = 256;
  static constexpr unsigned kMostFromOneAddress = 32;
  static constexpr unsigned kIdleSeconds = 10;

  // `address` is IP:PORT or [IPV6]:PORT. Port 0 picks a free one.
  static Result<std::unique_ptr<Exporter>> listen(const std::string& address,
                                                  std::function<std::string()> make_page);
  explicit Exporter(std::function<std::string()> make_page) : make_page_(std::move(make_page)) {}
  Exporter(const Exporter&) = delete;
  ~Exporter();

  uint16_t port() const { return port_; }
  // Returns only if serving fails, and says so.
  std::string run();
  const std::string& page();

 private:
  std::function<std::string()> make_page_;
  std::string page_;
  Time made_ = kLongAgo;
  uint16_t port_ = 0;
  MHD_Daemon* server_ = nullptr;
};

}  // namespace tenure::monitor
