#pragma once

// The disks' routes, kept in the notebook. A daemon that takes over must reach its disks in time,
// whatever has become of the name servers.

#include <string>
#include <string_view>
#include <vector>

#include "platform/disks/open_disk.h"
#include "protocol/notebook.h"

namespace tenure {

struct Routes {
  std::vector<std::string> addresses;
  std::vector<Route> targets;  // Where each leads.
  std::vector<Route> former;   // Where it led before its last change, if it has had one.

  // A line for each address that had to be looked up.
  std::string as_text() const;
  // For a disk that has moved while this daemon runs.
  void keep(size_t place, const std::string& address, const Route& route, Notebook& notebook);
};

// After a reload, `vetted` has the routes that were vetted, as text. After a crash it is unset, and
// an address keeps the last daemon's route. Any other address is looked up. If that fails or is
// slow, the last daemon's address and route stand.
Result<Routes> find_and_keep_routes(EventLoop& loop, const std::vector<std::string>& addresses,
                                    Notebook& notebook, const std::optional<std::string>& vetted);

}  // namespace tenure
