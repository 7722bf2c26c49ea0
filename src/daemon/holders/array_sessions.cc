#include "daemon/holders/array_sessions.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "daemon/holders/unsent_bytes.h"
#include "platform/disks/block_paths.h"
#include "platform/disks/nbd_address.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 1s;

bool has_dropped_paths(const std::string& path) {
  struct stat file{};
  return stat(path.c_str(), &file) == 0 && S_ISBLK(file.st_mode) &&
         has_dropped_every_path(
             fmt::format("/sys/dev/block/{}:{}", major(file.st_rdev), minor(file.st_rdev)));
}

}  // namespace

// A path that is "blocked" or "resetting" may yet resume, and one that is "offline" may still have
// its session. dm-multipath is left with no paths once a transport has removed them all.
bool has_dropped_every_path(const fs::path& device) {
  std::error_code missing;
  const auto is_dropped = [](const fs::path& path) {
    const std::string state = first_line(path / "device/state");
    return state == "transport-offline" || state == "connecting";
  };
  return exists(device, missing) &&
         std::ranges::all_of(stack_of(device), [&](const fs::path& layer) {
           if (is_multipath(layer) || !entries_of(layer / "slaves").empty()) return true;
           const std::vector<fs::path> paths = paths_of(layer);
           return !paths.empty() && std::ranges::all_of(paths, is_dropped);
         });
}

bool has_dropped_sessions(const std::string& address) {
  if (!address.starts_with("nbd://"))
    return has_dropped_paths(address) && unsent_bytes::delivered_within(kPatience, {});
  asio::io_context io;
  std::vector<unsent_bytes::Server> servers;
  for (const auto& endpoint : find_nbd_server(io, address).value_or(NbdEndpoints()))
    servers.push_back({endpoint.address().to_string(), endpoint.port()});
  return !servers.empty() && unsent_bytes::delivered_within(kPatience, servers);
}

void ArraySessions::check(const std::string& address, const Route& route,
                          std::function<void(bool)> done) {
  // The callback belongs to the loop, and the thread must not be the one to destroy it.
  waiting_.emplace(++checks_, std::move(done));
  threads_.run(IoThreads::Turn::kFirst, [this, number = checks_, address, route] {
    // If the server's name has moved, holders may be connected to where it led then, or leads now.
    const bool dropped =
        has_dropped_sessions(address) &&
        (find_route(address) == route || std::ranges::all_of(route, has_dropped_sessions));
    return [this, number, dropped] { waiting_.extract(number).mapped()(dropped); };
  });
}

}  // namespace tenure
